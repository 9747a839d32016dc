/**
 * A ledger's accounts, the checks on them, and the hashes that replicas compare.
 *
 * <p>The hashes depend only on the log's prefix. One thread at a time uses a ledger's state.
 */
package com.hexmoor.server.ledger.engine.state;
