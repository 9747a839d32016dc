package com.hexmoor.server.gateway.read;

import java.util.function.BooleanSupplier;

/**
 * Who waits for a query, and for how long.
 *
 * @param principal the principal whose share of the replicas' queues the query takes
 * @param isCancelled polled; once it holds, the replicas drop the query
 */
public record QueryCaller(long principal, long deadlineNanos, BooleanSupplier isCancelled) {}
