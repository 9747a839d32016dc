/**
 * Decides operations from the replicas' reads and chains.
 *
 * <ul>
 *   <li>A verdict counts only if it comes from this zone's replica, or from two other computations.
 *   <li>A replica gets an outcome only once two roots have it, or an isolated root has each of its verdicts from two computations.
 *   <li>A timeout or a memory limit drops votes. It never confirms one.
 * </ul>
 *
 * <p>The slicer's thread fills a {@code SlicedBatch}. Everything else runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.relay.evaluation;

import org.jspecify.annotations.NullMarked;
