/**
 * A relay's subscription to the log, and its recent batches, which have no gap. It runs on the node thread, except that the
 * slicer's thread copies a batch into the window.
 */
@NullMarked
package com.hexmoor.server.relay.log;

import org.jspecify.annotations.NullMarked;
