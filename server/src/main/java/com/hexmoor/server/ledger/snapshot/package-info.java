/**
 * Copies a replica's files from its siblings, so that a recovery takes a time that does not grow with the history.
 *
 * <p>Invariant: a snapshot's checkpoint is certified, and the copy verifies the records and outcomes after it before it uses them.
 * Sessions belong to the node thread; background queues read, write and verify the files.
 */
package com.hexmoor.server.ledger.snapshot;
