/**
 * Automatic repair: it gives the work of a failed, drained or displaced node to another.
 *
 * <p>{@link com.hexmoor.server.sequencer.repair.RepairPlanner} is a pure function from a layout and the nodes' health to the next
 * layout. Each step is committed through the log, and needs a majority of the sequencers to have lost contact with the node.
 * A replica leaves a node only through a move, whose target is durable first. Everything runs on the node thread.
 */
package com.hexmoor.server.sequencer.repair;
