package com.hexmoor.cli.cluster;

import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses lines of the form {@code HOST [ROLE [ZONE]] [region=NAME] [cores=N] [ledgers=CODE,...] [id=ID]}; # starts a comment. */
final class HostsFile {
    private static final Pattern FIELD = Pattern.compile("[^\\s,;\uFEFF]+");

    /** One line, which describes one node if it has a role. */
    record Entry(
            String host,
            @Nullable Role role,
            @Nullable Integer zone,
            @Nullable String region,
            int coreCount,
            List<String> ledgers,
            @Nullable String id) {
        Entry withZone(int newZone) {
            return new Entry(host, role, newZone, region, coreCount, ledgers, id);
        }
    }

    private HostsFile() {}

    static List<Entry> read(Path file) throws IOException {
        List<Entry> entries = new ArrayList<>();
        List<String> lines;
        try (Reader reader = TextFiles.openReader(file)) {
            lines = reader.readAllLines();
        }
        for (int index = 0; index < lines.size(); index++) {
            List<String> fields = FIELD.matcher(
                            lines.get(index).replaceFirst("#.*", "").replaceAll("\\s+=\\s*", "="))
                    .results()
                    .map(MatchResult::group)
                    .toList();
            try {
                boolean isHeader =
                        entries.isEmpty() && fields.size() > 1 && fields.get(1).equalsIgnoreCase("role");
                if (!fields.isEmpty() && !isHeader) {
                    entries.add(parseEntry(fields));
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(file + " line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        return entries.stream().anyMatch(entry -> entry.region() != null) ? assignZones(file, entries) : entries;
    }

    /** Returns the settings that follow from entries. */
    static Map<String, String> deriveSettings(List<Entry> entries) {
        return entries.stream().anyMatch(entry -> entry.region() != null)
                ? Map.of(SettingKeys.ZONE_SCOPE.name(), "region")
                : Map.of();
    }

    /** Makes each region a zone, in the order of their first lines. */
    private static List<Entry> assignZones(Path file, List<Entry> entries) {
        Map<String, String> regionsByHost = new LinkedHashMap<>();
        for (Entry entry : entries) {
            if (entry.region() == null || entry.zone() != null) {
                throw new IllegalArgumentException(
                        file + ": host " + entry.host() + " needs region=NAME in place of a zone, like the others");
            }
            String previous = regionsByHost.putIfAbsent(entry.host(), entry.region());
            if (previous != null && !previous.equals(entry.region())) {
                throw new IllegalArgumentException(
                        file + ": host " + entry.host() + " is in both " + previous + " and " + entry.region());
            }
        }
        List<String> regions = regionsByHost.values().stream().distinct().toList();
        if (regions.size() != ClusterConfig.ZONE_COUNT) {
            throw new IllegalArgumentException(file + " names the regions " + regions
                    + ", but a cluster needs exactly 3, so that the loss of any one leaves a majority");
        }
        return entries.stream()
                .map(entry -> entry.withZone(regions.indexOf(entry.region())))
                .toList();
    }

    private static Entry parseEntry(List<String> fields) {
        Role role = null;
        Integer zone = null;
        String region = null;
        int coreCount = 1;
        String id = null;
        List<String> ledgers = new ArrayList<>();
        String key = "";
        for (String field : fields.subList(1, fields.size())) {
            int separator = field.indexOf('=');
            String value = field.substring(separator + 1);
            if (separator >= 0) {
                key = field.substring(0, separator).toLowerCase(Locale.ROOT);
            } else if (!key.equals("ledgers")) {
                key = role == null ? "role" : zone == null ? "zone" : "";
            }
            switch (key) {
                case "role" -> role = Role.parse(value);
                case "zone" -> zone = parseInteger(key, value, 0, ClusterConfig.ZONE_COUNT - 1);
                case "region" -> region = value.isEmpty() ? null : value.toLowerCase(Locale.ROOT);
                case "cores" -> coreCount = parseInteger(key, value, 1, 4096);
                case "ledgers" -> ledgers.add(value);
                case "id" -> id = value;
                default ->
                    throw new IllegalArgumentException("unexpected \"" + field
                            + "\"; expected HOST [ROLE [ZONE]] [region=NAME] [cores=N] [ledgers=CODE,...] [id=ID]");
            }
        }
        if (role == null && (zone != null || id != null || !ledgers.isEmpty())) {
            throw new IllegalArgumentException("a line with other options than region and cores needs a role");
        }
        return new Entry(
                fields.getFirst(),
                role,
                zone,
                region,
                coreCount,
                ledgers.isEmpty() ? List.of() : LedgerLists.normalize(ledgers),
                id);
    }

    private static int parseInteger(String name, String text, int min, int max) {
        int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + " is \"" + text + "\" but must be " + min + " to " + max);
        }
        return value;
    }
}
