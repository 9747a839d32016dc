/**
 * A ledger's deterministic core. Other packages use it through {@link com.hexmoor.server.ledger.engine.LedgerEngine}.
 *
 * <p>Invariant: outcomes and decided balances depend only on the input, not on how it is cut or on the order of results. One thread
 * at a time calls an engine: the node thread, or a worker for which it waits.
 */
package com.hexmoor.server.ledger.engine;
