/**
 * How a replica obtains the history and the outcomes that it lacks, and compares its state with its siblings'.
 *
 * <p>Invariant: no outcome and no state is taken from one sibling alone, so every copy is an independent computation. All state
 * belongs to the node thread; scans of the history run in the background and return values.
 */
package com.hexmoor.server.ledger.recovery;
