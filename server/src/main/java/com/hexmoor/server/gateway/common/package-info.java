/** The settings, metrics and timers that a gateway's packages share. */
@NullMarked
package com.hexmoor.server.gateway.common;

import org.jspecify.annotations.NullMarked;
