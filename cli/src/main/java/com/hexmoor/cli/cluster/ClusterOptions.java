package com.hexmoor.cli.cluster;

import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.Settings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster, local or not. */
final class ClusterOptions {
    @Option(names = "--ledgers", split = ",", paramLabel = "CODE", description = "Ledger codes, the busiest first.")
    List<String> ledgers = new ArrayList<>();

    @Option(
            names = "--ledger-count",
            paramLabel = "N",
            description = "Use N default codes: USD, EUR, GBP, JPY and so on.")
    @Nullable
    Integer ledgerCount;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Worker threads of a ledger node, 1 to 8 (default: by its cores).")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--sequencers",
            paramLabel = "3|5",
            description = "Five survive two failures at once (default: 3, or 5 if init has four hosts in each zone).")
    @Nullable
    Integer sequencerCount;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Override a setting on every node; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    /** Returns the codes that the options name, if they name any. */
    Optional<List<String>> findLedgers() {
        if (ledgerCount != null && !ledgers.isEmpty()) {
            throw new IllegalArgumentException("give --ledgers or --ledger-count, not both");
        }
        if (ledgerCount != null) {
            return Optional.of(LedgerLists.createDefaults(ledgerCount));
        }
        return ledgers.isEmpty() ? Optional.empty() : Optional.of(LedgerLists.normalize(ledgers));
    }

    Settings createSettings() {
        Map<String, String> values = new TreeMap<>(settings);
        if (workerCount != null) {
            values.put("workers", workerCount.toString());
        }
        return new Settings(values);
    }
}
