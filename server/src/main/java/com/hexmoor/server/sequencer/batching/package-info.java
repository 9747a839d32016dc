/**
 * Creates the leader's log entries.
 *
 * <p>A chunk enters the log at most once, and in its gateway's order. Everything runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.sequencer.batching;

import org.jspecify.annotations.NullMarked;
