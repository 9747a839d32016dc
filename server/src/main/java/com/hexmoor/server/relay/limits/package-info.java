/**
 * A relay's memory budget. Its values never change after the start, so any thread may read them.
 */
@NullMarked
package com.hexmoor.server.relay.limits;

import org.jspecify.annotations.NullMarked;
