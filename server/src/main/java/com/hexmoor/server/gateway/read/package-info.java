/**
 * Balance reads, queries and administrative requests.
 *
 * <p>Invariants: an answer reflects a committed position, and two computations have produced it unless the request names a
 * node. The text of a replica's retryable failure never reaches a client.
 *
 * <p>Threads: everything runs on the node thread, except that a background task merges immutable log pages.
 */
@NullMarked
package com.hexmoor.server.gateway.read;

import org.jspecify.annotations.NullMarked;
