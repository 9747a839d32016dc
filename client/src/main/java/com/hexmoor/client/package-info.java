/**
 * The Java client: {@link com.hexmoor.client.HexmoorClient}.
 *
 * <p>A retry reuses the operation's id, and an operation that may have been sequenced is never reported as refused.
 * Any thread may call the client. The session's state belongs to its one I/O thread, which also completes the
 * futures.
 */
package com.hexmoor.client;
