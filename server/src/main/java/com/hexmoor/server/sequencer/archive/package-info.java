/**
 * Makes the log the archive's catalog.
 *
 * <ul>
 *   <li>A ledger's root enters a manifest only after two zones have reported it.
 *   <li>A manifest is published only after its commit, by create-if-absent, to a store that is empty or whose head is in the log's
 *       lineage. The next one is committed only after that.
 *   <li>A log that is fenced, or behind its archive, admits nothing.
 *   <li>Only the leader deletes objects, and only those that no manifest has referenced for a grace period.
 * </ul>
 *
 * <p>All mutable state belongs to the node thread. Background tasks take and return immutable values.
 */
@NullMarked
package com.hexmoor.server.sequencer.archive;

import org.jspecify.annotations.NullMarked;
