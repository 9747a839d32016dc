/** A ledger's deterministic core. Other packages use it through {@link com.hexmoor.server.ledger.engine.LedgerEngine}. */
package com.hexmoor.server.ledger.engine;
