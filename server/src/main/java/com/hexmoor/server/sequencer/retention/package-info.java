/** Decides which log segments stay. */
@NullMarked
package com.hexmoor.server.sequencer.retention;

import org.jspecify.annotations.NullMarked;
