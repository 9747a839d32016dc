/**
 * The HTTP server of every node.
 *
 * <p>Requests and responses are bounded in bytes. A connection belongs to one I/O thread, and work that blocks runs
 * on other threads.
 */
@NullMarked
package com.hexmoor.server.process.http;

import org.jspecify.annotations.NullMarked;
