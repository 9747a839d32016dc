/** Creates the leader's log entries. */
@NullMarked
package com.hexmoor.server.sequencer.batching;

import org.jspecify.annotations.NullMarked;
