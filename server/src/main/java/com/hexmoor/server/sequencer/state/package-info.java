/**
 * The replicated state machine of the sequencers.
 *
 * <p>The state is a function of the log's prefix, and each segment starts with a copy of it. The node thread owns it.
 */
@NullMarked
package com.hexmoor.server.sequencer.state;

import org.jspecify.annotations.NullMarked;
