/** Slices the log for the replicas. */
@NullMarked
package com.hexmoor.server.relay.feed;

import org.jspecify.annotations.NullMarked;
