/**
 * The relays, which keep no durable state and decide nothing that the replicas would not. Every relay slices the log for
 * its ledgers ({@code FeedServer}) and returns their outcomes to the gateways ({@code Exchange}). A leaf merges its
 * ledgers' reads for the root of its zone ({@code ReadMerger}), and the root decides ({@code Evaluator}).
 */
package com.hexmoor.server.relay;
