/**
 * The relay node and its two roles. Every relay slices the log for its ledgers ({@code FeedServer}) and returns their outcomes
 * to the gateways. A leaf merges its ledgers' reads for the root of its zone, and the root decides.
 *
 * <p>A relay keeps no durable state, and may forget anything. Only the slicing of a batch leaves the node thread. Each subpackage
 * imports only earlier ones: limits, log, gateways, evaluation, timing, peers, health.
 */
@NullMarked
package com.hexmoor.server.relay;

import org.jspecify.annotations.NullMarked;
