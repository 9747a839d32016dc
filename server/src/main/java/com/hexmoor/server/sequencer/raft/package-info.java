/**
 * Raft's election and replication, for members that may return with an old or empty disk.
 *
 * <p>A message is sent only after its term is durable, and an entry is acknowledged only after it is. A restarted
 * member counts toward no majority until it has caught up. Everything runs on the node thread.
 */
package com.hexmoor.server.sequencer.raft;
