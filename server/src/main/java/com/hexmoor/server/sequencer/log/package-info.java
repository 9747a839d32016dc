/**
 * The files of the replicated log.
 *
 * <p>An entry counts as durable only after its sync has returned. The node thread owns the index, and background
 * threads write and read the files.
 */
@NullMarked
package com.hexmoor.server.sequencer.log;

import org.jspecify.annotations.NullMarked;
