package com.hexmoor.server.gateway.events;

import com.hexmoor.server.runtime.NodeRuntime;

/** The counters of a gateway's events. */
final class EventMetrics {
    long eventCount;
    long pageCount;
    long historyQueryCount;

    EventMetrics(NodeRuntime runtime) {
        runtime.registerMetric("hexmoor_gateway_events_total", "Events sent to readers", () -> eventCount);
        runtime.registerMetric("hexmoor_gateway_event_pages_total", "Answered reads of events", () -> pageCount);
        runtime.registerMetric(
                "hexmoor_gateway_event_history_queries_total",
                "Queries to replicas for readers that are behind the ring",
                () -> historyQueryCount);
    }
}
