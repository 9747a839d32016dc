/** The sequencers' use of the archive. */
@NullMarked
package com.hexmoor.server.sequencer.archive;

import org.jspecify.annotations.NullMarked;
