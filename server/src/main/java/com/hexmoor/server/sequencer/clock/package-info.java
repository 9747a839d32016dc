/**
 * The time of batches.
 *
 * <p>A batch's time never decreases, and no single clock determines it. Everything runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.sequencer.clock;

import org.jspecify.annotations.NullMarked;
