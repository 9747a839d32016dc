/**
 * What every role needs to call other nodes and to share a resource among principals.
 *
 * <p>Invariants: {@code Quorum} alone decides how many computations must agree, and has no clock. {@code ReplicaClient} and
 * {@code ReplicaCall} use timeouts only to choose whom to ask.
 *
 * <p>Threads: no class is thread-safe. Each instance belongs to the node thread, or to its owner's lock.
 */
@NullMarked
package com.hexmoor.server.rpc;

import org.jspecify.annotations.NullMarked;
