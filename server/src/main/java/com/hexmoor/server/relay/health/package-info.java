/** Monitors the replicas through their reports. */
@NullMarked
package com.hexmoor.server.relay.health;

import org.jspecify.annotations.NullMarked;
