package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MICROSECOND;

import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/** Draws a topology, settings and machine speeds. Sizes are tiny, so that a short run crosses many boundaries. */
final class ClusterGenerator {
    static final String ADMIN_TOKEN = "simulated-admin-token";

    private static final List<String> LEDGER_CODES =
            List.of("USD EUR GBP JPY CHF CAD AUD NZD SEK NOK DKK PLN CZK HUF SGD HKD MXN ZAR".split(" ", -1));
    private static final int TYPICAL_MAX_LEDGER_COUNT = 5;

    /** With this value, the regression seeds up to 5008617 draw no scale-out feature, as when they failed. */
    private static final long SCALE_OUT_SALT = 17L << 40;

    /** With this value, no regression seed up to 7080477 draws a small message limit. */
    private static final long MESSAGE_LIMIT_SALT = 64L << 40;

    /** With this value, no regression seed up to 92039191 draws a second standby. */
    private static final long STANDBY_SALT = 149L << 40;

    private static final long RECOVERY_SALT = 41L << 40;
    private static final long GATEWAY_LIMIT_SALT = 83L << 40;
    private static final double SMALL_MESSAGE_LIMIT_PROBABILITY = 0.3;

    /** An override that only the simulator has: the size limit of a message between nodes. */
    private static final String MAX_MESSAGE_BYTES = "max_message_bytes";

    /** An override that only the simulator has: 3 or 5. */
    static final String SEQUENCER_COUNT = "sequencers";

    /** Another such override. */
    static final String SPARES_PER_ZONE = "spares_per_zone";

    private final RandomChoices gatewayLimitRandom;
    private final RandomChoices messageLimitRandom;
    private final RandomChoices recoveryRandom;
    private final RandomChoices standbyRandom;
    private final RandomChoices random;

    /** A separate source, so that a seed without scale-out features has the same draws as if they did not exist. */
    private final RandomChoices scaleOutRandom;

    private final Map<String, String> settings = new TreeMap<>();

    ClusterGenerator(RandomChoices random, long seed) {
        this.random = random;
        IdGenerator.drawSettings(seed, settings);
        standbyRandom = new RandomChoices(new SplittableRandom(seed ^ STANDBY_SALT).split());
        recoveryRandom = new RandomChoices(new SplittableRandom(seed ^ RECOVERY_SALT).split());
        gatewayLimitRandom = new RandomChoices(new SplittableRandom(seed ^ GATEWAY_LIMIT_SALT).split());
        messageLimitRandom = new RandomChoices(new SplittableRandom(seed ^ MESSAGE_LIMIT_SALT).split());
        scaleOutRandom = new RandomChoices(new SplittableRandom(seed ^ SCALE_OUT_SALT).split());
    }

    /** overrides replace drawn settings. */
    SimulatedCluster createCluster(Scenario scenario, Map<String, String> overrides) {
        int ledgerCount = !scenario.isOutage() && random.drawChance(0.02)
                ? LEDGER_CODES.size()
                : random.drawInt(scenario.isOutage() ? 3 : 1, TYPICAL_MAX_LEDGER_COUNT);
        boolean needsStandby = scenario == Scenario.THREE_REPLICAS_LOST;
        int leafRelaysPerZone = scaleOutRandom.drawChance(1 / 3.0) ? drawScaleOutFeatures() : 0;
        var topology = new Topology(
                LEDGER_CODES.subList(0, ledgerCount),
                scenario.isOutage() ? ledgerCount : random.drawInt(1, Math.min(ledgerCount, TYPICAL_MAX_LEDGER_COUNT)),
                random.drawInt(1, 3),
                random.drawInt(needsStandby ? 1 : 0, 2),
                leafRelaysPerZone,
                standbyRandom.drawChance(0.25) ? 2 : 1);
        drawSettings(scenario);
        drawRecoverySettings();
        if (scenario == Scenario.RANDOM_FAULTS && gatewayLimitRandom.drawChance(0.3)) {
            drawGatewayMemoryLimits();
        }
        if (scenario == Scenario.LEDGER_LOST && recoveryRandom.drawChance(0.7)) {
            drawSetting(recoveryRandom, "max_undecided_operations", 8, 40);
        }
        settings.putAll(overrides);
        int maxMessageBytes = drawMessageLimit();
        topology = topology.withSparesPerZone(
                Integer.parseInt(Objects.requireNonNullElse(settings.remove(SPARES_PER_ZONE), "0")));
        int sequencerCount = Integer.parseInt(Objects.requireNonNullElse(settings.remove(SEQUENCER_COUNT), "3"));
        var cluster = new SimulatedCluster(
                random.source().nextLong(),
                topology.withSequencerCount(sequencerCount)
                        .createCluster(new UUID(0, 1), TokenSecrets.hashSecret(ADMIN_TOKEN), new Settings(settings)));
        cluster.getNetwork().setMaxMessageBytes(maxMessageBytes);
        cluster.getNetwork().setMeanLatencyNanos(random.drawLogUniform(50, 5000) * MICROSECOND);
        cluster.getNetwork().setSocketBufferBytes(random.drawLogUniform(64, 1 << 16));
        for (SimulatedMachine machine : cluster.getMachines()) {
            machine.setMemoryBytes(random.drawLogUniform(64 << 10, 4 << 20));
            machine.setTaskDelayNanos(random.drawLogUniform(20, 5000) * MICROSECOND);
        }
        return cluster;
    }

    /** Returns the message size limit, and lowers the settings whose valid ranges depend on it. */
    private int drawMessageLimit() {
        String override = settings.remove(MAX_MESSAGE_BYTES);
        if (override == null && !messageLimitRandom.drawChance(SMALL_MESSAGE_LIMIT_PROBABILITY)) {
            return Link.MAX_MESSAGE_BYTES;
        }
        long limit = override == null ? messageLimitRandom.drawLogUniform(8 << 10, 32 << 10) : Long.parseLong(override);
        for (String name :
                List.of("batch_max_bytes", "slice_max_bytes", "gateway_chunk_bytes", "history_fetch_bytes")) {
            settings.computeIfPresent(name, (_, value) -> Long.toString(Math.min(Long.parseLong(value), limit / 8)));
        }
        return Math.toIntExact(limit);
    }

    /** Enables leaf relays, copies of small chunks, or both. Returns the leaf relay count of a zone. */
    private int drawScaleOutFeatures() {
        boolean hasLeaves = scaleOutRandom.drawChance(0.75);
        if (!hasLeaves || scaleOutRandom.drawChance(0.5)) {
            settings.put("chunk_copy_min_bytes", Long.toString(scaleOutRandom.drawLogUniform(1, 500)));
        }
        if (!hasLeaves) {
            return 0;
        }
        settings.put("relay_direct_nodes", Integer.toString(scaleOutRandom.drawInt(0, 2)));
        return scaleOutRandom.drawInt(1, 2);
    }

    private void drawSettings(Scenario scenario) {
        settings.put("scheduling", random.pickElement(List.of("locks", "bounds", "deferred", "deferred", "deferred")));
        settings.put("parallel_threshold", random.pickElement(List.of("1", "1", "8", "2048")));
        drawSetting("checkpoint_interval_millis", 20, 3000);
        drawPowerOfTwo("relay_window_positions", 5, 12);
        drawPowerOfTwo("history_segment_bytes", 10, 15);
        drawPowerOfTwo("history_page_bytes", 8, 12);
        drawSetting("id_buffer_entries", 4, 256);
        drawSetting("hash_range_bits", 3, 8);
        drawSetting("history_fetch_bytes", 200, 50_000);
        drawSetting("history_scrub_pause_millis", 200, 10_000);
        drawSetting("scan_step_slots", 4, 4096);
        // This takes no draw, which would change the later settings of every recorded seed.
        settings.put("account_scrub_per_second", settings.get("scan_step_slots"));
        drawSetting("max_inbox_bytes", 2000, 1 << 20);
        drawSetting("relay_message_interval_micros", 10, 2000);
        drawPowerOfTwo("log_segment_bytes", 9, 15);
        drawSetting("log_cache_bytes", 100, 1 << 18);
        drawSetting("log_lagging_bytes", 1000, 1 << 20);
        drawSetting("batch_interval_micros", 50, 10_000);
        drawSetting("batch_max_bytes", 200, 1 << 16);
        drawSetting("slice_max_bytes", 200, 1 << 16);
        drawSetting("gateway_chunk_bytes", 100, 1 << 16);
        drawSetting("gateway_tick_micros", 50, 5000);
        drawSetting("gateway_outcome_fetch_millis", 5, 500);
        drawSetting("gateway_read_hedge_millis", 1, 30);
        if (random.drawChance(0.3)) {
            drawSetting("max_unsettled_per_account", 4, 100);
        }
        if (scenario == Scenario.RANDOM_FAULTS) {
            drawStressSettings();
        }
        if (random.drawChance(0.5)) {
            // Without a reserve, a full disk fails a write instead of causing refusals.
            settings.put("replica_disk_reserve_bytes", "0");
            settings.put("log_minimum_free_bytes", "0");
        }
    }

    private void drawRecoverySettings() {
        if (recoveryRandom.drawChance(0.7)) {
            settings.put("snapshot_min_lag_bytes", Long.toString(recoveryRandom.drawLogUniform(1, 3000)));
        }
    }

    /** A gateway sizes these limits for a heap of at least 64 MiB, so a small simulated heap does not lower them. */
    private void drawGatewayMemoryLimits() {
        drawSetting(gatewayLimitRandom, "gateway_max_queries", 128, 512);
        drawSetting(gatewayLimitRandom, "gateway_max_balance_items", 200, 2000);
        drawSetting(gatewayLimitRandom, "gateway_grace_operations", 20, 2000);
        drawSetting(gatewayLimitRandom, "gateway_max_client_queued_bytes", 16 << 10, 256 << 10);
        drawSetting(gatewayLimitRandom, "gateway_max_buffered_bytes", 64 << 10, 1 << 20);
        drawSetting(gatewayLimitRandom, "gateway_target_latency_millis", 1, 100);
    }

    /** Draws limits and timeouts so tight that they delay or refuse work even when nothing fails. */
    private void drawStressSettings() {
        if (random.drawChance(0.5)) {
            drawSetting("election_timeout_millis", 20, 150);
        }
        if (random.drawChance(0.2)) {
            drawSetting("max_undecided_operations", 4, 200);
        }
        if (random.drawChance(0.2)) {
            drawSetting("gateway_outage_hold_millis", 150, 2000);
            drawSetting("gateway_max_operations_in_flight", 40, 1000);
            drawSetting("gateway_max_unplaced_bytes", 2000, 100_000);
            drawSetting("gateway_min_operations_in_flight", 5, 200);
            drawSetting("gateway_overload_grace_millis", 10, 1000);
        }
    }

    private void drawSetting(String name, long minimum, long maximum) {
        drawSetting(random, name, minimum, maximum);
    }

    private void drawSetting(RandomChoices source, String name, long minimum, long maximum) {
        settings.put(name, Long.toString(source.drawLogUniform(minimum, maximum)));
    }

    private void drawPowerOfTwo(String name, int minimumExponent, int maximumExponent) {
        settings.put(name, Long.toString(1L << random.drawInt(minimumExponent, maximumExponent)));
    }
}
