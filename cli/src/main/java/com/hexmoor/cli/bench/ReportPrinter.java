package com.hexmoor.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints the report of a run, as JSON or as a summary. */
final class ReportPrinter {
    private final PrintWriter out;

    private ReportPrinter(PrintWriter out) {
        this.out = out;
    }

    /** Prints the report, and then throws IllegalStateException if verification found a mismatch. */
    static void printReport(RunResult result, boolean asJson, PrintWriter out) {
        JsonNode report = new JsonReport(result).buildReport();
        if (asJson) {
            out.println(report);
        } else {
            new ReportPrinter(out).printSummary(report);
        }
        out.flush();
        if (result.check().mismatchCount() > 0) {
            throw new IllegalStateException(
                    "the run is not verified: " + result.check().mismatches().getFirst());
        }
    }

    /** Formats milliseconds, which may be infinite. */
    static String formatMillis(double millis) {
        return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, "%.1f", millis);
    }

    private void printSummary(JsonNode report) {
        out.printf(
                Locale.ROOT,
                "%s: %d ledgers, %,d accounts, rate %s, %.1f s after %.1f s of warm-up%n",
                report.path("workload").asText(),
                report.path("ledgers").asInt(),
                report.path("accounts").asLong(),
                report.path("rate").asText(),
                report.path("duration_seconds").asDouble(),
                report.path("warm_up_seconds").asDouble());
        printThroughput("all transfers", report);
        out.printf(
                Locale.ROOT,
                "committed %,d, rejected %,d, refused %,d, unknown %,d, repeated %,d%s%n",
                report.path("committed").asLong(),
                report.path("rejected").asLong(),
                report.path("refused").asLong(),
                report.path("unknown").asLong(),
                report.path("repeated").asLong(),
                report.path("failures").isEmpty() ? "" : " " + report.path("failures"));
        JsonNode split = report.path("split");
        String ledger = split.path("ledger").asText();
        if (!split.isMissingNode()) {
            printThroughput("touching " + ledger, split.path("touching"));
            printThroughput("avoiding " + ledger, split.path("avoiding"));
        }
        out.printf("%-22s %13s %9s %9s %9s %9s%n", "latency, ms", "count", "p50", "p99", "p99.9", "max");
        report.path("latency_ms").properties().forEach(entry -> printLatency(entry.getKey(), entry.getValue()));
        printLatency("touching " + ledger, split.at("/touching/latency_ms"));
        printLatency("avoiding " + ledger, split.at("/avoiding/latency_ms"));
        printLatency("reads", report.at("/reads/latency_ms"));
        printProfile(report.path("cluster"));
        out.println("bottleneck: " + report.path("bottleneck").asText());
        out.println("verified: " + describeVerification(report));
    }

    private void printProfile(JsonNode cluster) {
        cluster.path("stages")
                .properties()
                .forEach(stage -> out.printf(
                        "%-36s %9s %9s%n",
                        "stage " + stage.getKey(),
                        formatMillis(stage.getValue().path("p50_millis").asDouble()),
                        formatMillis(stage.getValue().path("p99_millis").asDouble())));
        for (JsonNode node : cluster.path("busiest_nodes")) {
            out.printf(
                    Locale.ROOT,
                    "%s: node thread %.0f%% busy, %.1f cores, sends %.0f MB/s%n",
                    node.path("node").asText(),
                    100 * node.path("thread_utilization").asDouble(),
                    node.path("cpu_cores").asDouble(),
                    node.path("sent_bytes_per_second").asDouble() / 1e6);
        }
        if (!cluster.path("refusals_by_cause").isEmpty()) {
            out.println("refusals by cause: " + cluster.path("refusals_by_cause"));
        }
    }

    private void printThroughput(String name, JsonNode figures) {
        out.printf(
                Locale.ROOT,
                "%s: %,.0f acknowledged/s, longest gap %d ms%n",
                name,
                figures.path("acknowledged_per_second").asDouble(),
                figures.path("longest_gap_ms").asLong());
    }

    private void printLatency(String name, JsonNode latency) {
        if (latency.path("count").asLong() > 0) {
            out.printf(
                    Locale.ROOT,
                    "%-22s %,13d %9s %9s %9s %9s%n",
                    name,
                    latency.path("count").asLong(),
                    formatMillis(latency.path("p50").asDouble()),
                    formatMillis(latency.path("p99").asDouble()),
                    formatMillis(latency.path("p999").asDouble()),
                    formatMillis(latency.path("max").asDouble()));
        }
    }

    private static String describeVerification(JsonNode report) {
        if (report.path("verified").asBoolean()) {
            return "yes";
        }
        if (report.at("/verification/mismatch_count").asLong() > 0) {
            return "NO " + report.at("/verification/mismatches");
        }
        return report.at("/verification/results_compared").asBoolean()
                ? "no (the results match the published order, but no replay covers them all)"
                : "no (not checked)";
    }
}
