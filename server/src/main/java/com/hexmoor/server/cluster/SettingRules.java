package com.hexmoor.server.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Every setting's name and valid values. {@link Settings} can neither hold nor be asked for any other name. */
final class SettingRules {
    private static final long MAX_INT = 1 << 30;
    private static final long MAX_LONG = 1L << 50;

    private record Rule(String expectation, Predicate<String> isValid) {}

    private static final Map<String, Rule> RULES = new TreeMap<>();

    static {
        addChoice("adaptive_workers", "on", "off");
        addChoice("log_level", "debug", "info", "warning", "error");
        addChoice("relay_evaluation", "on", "off");
        addChoice("scheduling", "deferred", "bounds", "locks");
        addChoice("tls_provider", "boringssl", "jdk");
        // ClusterValidator compares the ids with the cluster's sequencers.
        RULES.put("trusted_sequencers", new Rule("a list of node ids", _ -> true));

        // ArchiveUrl throws a message of its own, which does not repeat a credential.
        RULES.put("archive_url", new Rule(ArchiveUrl.SYNTAX, url -> url.isEmpty() || ArchiveUrl.parse(url) != null));

        addRange("heap_mebibytes", 16, MAX_INT);
        addRange("workers", 1, 8);
        addRange("io_threads", 0, 64);
        addRange("link_timeout_millis", 3000, MAX_INT);
        addRange("max_client_connections", 1, MAX_INT);
        addRange("max_http_body_bytes", 1, MAX_INT);
        addRange("client_buffer_bytes", 1, MAX_INT);
        addRange("inbound_buffer_bytes", 1, MAX_LONG);

        addRange("gateway_tick_micros", 0, MAX_INT);
        addRange("gateway_chunk_bytes", 1, 256 << 10);
        addRange("gateway_outage_hold_millis", 0, MAX_INT);
        addRange("gateway_outcome_fetch_millis", 1, MAX_INT);
        addRange("gateway_token_lease_millis", 2000, MAX_INT);
        addRange("gateway_read_hedge_millis", 1, MAX_INT);
        addRange("gateway_target_delay_millis", 1, MAX_INT);
        addRange("gateway_target_latency_millis", 1, MAX_INT);
        addRange("gateway_overload_grace_millis", 0, MAX_INT);
        addRange("gateway_grace_operations", 0, MAX_INT);
        addRange("gateway_min_operations_in_flight", 0, MAX_INT);
        addRange("gateway_max_operations_in_flight", 2, MAX_LONG);
        addRange("gateway_max_unplaced_bytes", 1, MAX_LONG);
        addRange("gateway_max_balance_items", 2, MAX_LONG);
        addRange("gateway_max_queries", 2, MAX_INT);
        addRange("gateway_max_client_queued_bytes", 1, MAX_LONG);
        addRange("gateway_max_buffered_bytes", 1, MAX_LONG);

        addRange("restored_position", 0, MAX_LONG);
        addRange("election_timeout_millis", 5, MAX_INT);
        addRange("chunk_copy_min_bytes", 1, MAX_INT);
        addRange("batch_interval_micros", 0, MAX_INT);
        addRange("batch_max_bytes", 1, 16 << 20);
        addRange("slice_max_bytes", 1, 16 << 20);
        addRange("log_segment_bytes", 256, 32 << 20);
        addRange("log_cache_bytes", 0, MAX_LONG);
        addRange("log_index_bytes", 1, MAX_LONG);
        addRange("log_lagging_bytes", 0, MAX_LONG);
        addRange("log_minimum_free_bytes", 0, MAX_LONG);

        addRange("relay_direct_nodes", 0, MAX_INT);
        addRange("relay_message_interval_micros", 0, MAX_INT);
        addRange("relay_window_positions", 1, MAX_INT);

        addRange("parallel_threshold", 1, MAX_INT);
        addRange("max_undecided_operations", 1, MAX_INT);
        addRange("max_unsettled_per_account", 1, MAX_INT);
        addRange("max_inbox_bytes", 1, MAX_LONG);
        addRange("replica_disk_reserve_bytes", 0, MAX_LONG);
        addRange("checkpoint_interval_millis", 1, MAX_INT);
        addRange("scan_step_slots", 1, MAX_INT);
        addRange("hash_range_bits", 1, 40);
        addRange("snapshot_min_lag_bytes", 0, MAX_LONG);
        addRange("common_checkpoint_positions", 1, MAX_LONG);
        addRange("history_fetch_bytes", 1, 16 << 20);
        addRange("history_local_bytes", 0, MAX_LONG);
        addRange("archive_interval_millis", 16, 20_000);
        addRange("history_page_bytes", 1, 256 << 10);
        addRange("history_scrub_bytes_per_second", 0, MAX_LONG);
        addRange("history_scrub_pause_millis", 1, MAX_INT);
        addRange("history_segment_bytes", 1, 1 << 30);
        RULES.put("hash_secret", new Rule("64 hexadecimal digits", value -> value.matches("\\p{XDigit}{64}")));
        addRange("id_buffer_entries", 1, 1 << 26);
        addRange("id_interval_limit", 1, 1 << 20);
        addRange("id_memory_percent", 1, 80);
        addRange("gateway_lookup_retries", 0, 4096);
        addRange("id_partition_positions", 16, 1 << 26);
    }

    private SettingRules() {}

    static Set<String> getNames() {
        return Collections.unmodifiableSet(RULES.keySet());
    }

    /** Throws IllegalArgumentException unless name is a setting and value is valid for it. */
    static void validateSetting(String name, String value) {
        Rule rule = RULES.get(name);
        if (rule == null) {
            throw new IllegalArgumentException(
                    "unknown setting \"" + name + "\"; the closest name is " + findClosestName(name));
        }
        if (!rule.isValid().test(value)) {
            throw new IllegalArgumentException(
                    "setting " + name + " is \"" + value + "\" but must be " + rule.expectation());
        }
    }

    /** Returns the name that shares the longest prefix and suffix with unknownName. */
    private static String findClosestName(String unknownName) {
        return Collections.max(
                getNames(),
                Comparator.<String>comparingLong(name -> Stream.iterate(1, length -> length + 1)
                                .limit(name.length())
                                .filter(length -> unknownName.startsWith(name.substring(0, length))
                                        || unknownName.endsWith(name.substring(name.length() - length)))
                                .count())
                        .thenComparingInt(name -> -name.length()));
    }

    private static void addChoice(String name, String... choices) {
        RULES.put(name, new Rule("one of " + String.join(", ", choices), List.of(choices)::contains));
    }

    private static void addRange(String name, long minimum, long maximum) {
        RULES.put(
                name,
                new Rule(
                        "an integer from " + minimum + " to " + maximum,
                        value -> value.matches("[0-9]{1,18}")
                                && Long.parseLong(value) >= minimum
                                && Long.parseLong(value) <= maximum));
    }
}
