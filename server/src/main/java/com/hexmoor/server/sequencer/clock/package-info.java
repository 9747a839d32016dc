/** The time of batches. */
@NullMarked
package com.hexmoor.server.sequencer.clock;

import org.jspecify.annotations.NullMarked;
