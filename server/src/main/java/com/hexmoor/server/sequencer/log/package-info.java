/** The files of the replicated log. */
@NullMarked
package com.hexmoor.server.sequencer.log;

import org.jspecify.annotations.NullMarked;
