/** The replicated state machine of the sequencers. */
@NullMarked
package com.hexmoor.server.sequencer.state;

import org.jspecify.annotations.NullMarked;
