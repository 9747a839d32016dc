package com.hexmoor.server.process.metrics;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** Metrics in the Prometheus text format. Node thread only. */
public final class MetricRegistry {
    private static final String PREFIX = "hexmoor_";

    private record Family(String help, Map<String, DoubleSupplier> valuesByLabels) {}

    private final Map<String, Family> families = new TreeMap<>();

    /** Follows {@link NodeRuntime#registerMetric}; the exported name starts with "hexmoor_". */
    public void register(String name, String help, DoubleSupplier value, String... labels) {
        StringJoiner formattedLabels = new StringJoiner(",", "{", "}").setEmptyValue("");
        for (int index = 0; index < labels.length; index += 2) {
            formattedLabels.add(formatLabel(labels[index], labels[index + 1]));
        }
        families.computeIfAbsent(
                        name.startsWith(PREFIX) ? name : PREFIX + name, _ -> new Family(help, new LinkedHashMap<>()))
                .valuesByLabels()
                .put(formattedLabels.toString(), value);
    }

    /** Follows {@link NodeRuntime#removeMetrics}. */
    public void remove(String label, String value) {
        String removed = formatLabel(label, value);
        families.values()
                .forEach(family -> family.valuesByLabels()
                        .keySet()
                        .removeIf(labels -> labels.contains("{" + removed) || labels.contains("," + removed)));
    }

    public String formatAll() {
        StringBuilder text = new StringBuilder();
        families.forEach((name, family) -> {
            text.append(formatHeader(name, family.help()));
            family.valuesByLabels()
                    .forEach((labels, value) -> text.append(name)
                            .append(labels)
                            .append(' ')
                            .append(formatValue(value.getAsDouble()))
                            .append('\n'));
        });
        return text.toString();
    }

    /** NAME_bucket, NAME_count and NAME_sum form one histogram, whose header precedes the first of them. */
    private String formatHeader(String name, String help) {
        String baseName = name.replaceFirst("_(bucket|count|sum)$", "");
        boolean isHistogram = families.containsKey(baseName + "_bucket");
        if (isHistogram && !name.endsWith("_bucket")) {
            return "";
        }
        String type = isHistogram ? "histogram" : name.endsWith("_total") ? "counter" : "gauge";
        return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n".formatted(isHistogram ? baseName : name, escape(help), type);
    }

    private static String formatLabel(String label, String value) {
        return label + "=\"" + escape(value).replace("\"", "\\\"") + "\"";
    }

    private static String formatValue(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        return value == Math.rint(value) && Math.abs(value) < 0x1p62
                ? Long.toString((long) value)
                : Double.toString(value);
    }

    private static String escape(String text) {
        return text.replace("\\", "\\\\").replace("\n", "\\n");
    }
}
