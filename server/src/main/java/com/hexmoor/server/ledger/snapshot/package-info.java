/** Copies a replica's files from its siblings, so that a recovery takes a time that does not grow with the history. */
package com.hexmoor.server.ledger.snapshot;
