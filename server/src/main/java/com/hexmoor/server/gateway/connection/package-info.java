/**
 * Client connections, their queued input, their use of shared resources, and their output.
 *
 * <p>Invariants: a call is passed on only after the connection's token and history mark are checked. Deferred input and
 * unread output are bounded in bytes.
 *
 * <p>Threads: only the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.connection;

import org.jspecify.annotations.NullMarked;
