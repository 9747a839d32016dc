/** A ledger's deterministic core. Other packages use it through {@link com.hexmoor.server.engine.LedgerEngine}. */
package com.hexmoor.server.engine;
