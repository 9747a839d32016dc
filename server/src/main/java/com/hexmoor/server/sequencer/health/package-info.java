/**
 * Measures round trips, to move the leadership to the sequencer that serves clients best and to name slow nodes.
 *
 * <p>Nothing here affects safety: a wrong measurement costs at most a leadership transfer or a warning. Everything runs on
 * the node thread.
 */
package com.hexmoor.server.sequencer.health;
