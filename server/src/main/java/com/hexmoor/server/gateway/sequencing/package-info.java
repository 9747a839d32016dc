/**
 * A gateway's connection to the sequencers.
 *
 * <p>Invariants: chunks are placed once, in the order of their sequence numbers. The gateway knows a leader's log branches
 * before it sends that leader a chunk.
 *
 * <p>Threads: only the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.sequencing;

import org.jspecify.annotations.NullMarked;
