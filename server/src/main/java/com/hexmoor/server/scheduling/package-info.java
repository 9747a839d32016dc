/**
 * The dependency graph. Legs that have passed their checks are summed by account in {@link
 * com.hexmoor.server.scheduling.PendingSums}; an account on which something waits also has a queue of entries. Undecided
 * operations are in a log, and one that needs more than the relay's merged read has a {@link
 * com.hexmoor.server.scheduling.Decision} that collects what its checks read.
 *
 * <p>A result depends only on the order of the operations, never on when outcomes arrive. One thread at a time uses a
 * graph.
 */
package com.hexmoor.server.scheduling;
