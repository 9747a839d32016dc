/**
 * A replica's received input, and the loop that executes it.
 *
 * <p>Invariants: the inbox has no gap, and holds only records that match the sequencers' input hash, whatever their source. Input
 * is added on the node thread. A worker may execute it while that thread waits.
 */
package com.hexmoor.server.ledger.input;
