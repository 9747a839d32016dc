/**
 * The settings, metrics and timers that a gateway's packages share.
 *
 * <p>Only the node thread uses them.
 */
@NullMarked
package com.hexmoor.server.gateway.common;

import org.jspecify.annotations.NullMarked;
