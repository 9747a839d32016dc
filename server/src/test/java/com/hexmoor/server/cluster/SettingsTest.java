package com.hexmoor.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    private static final Path CHECKOUT = Path.of(System.getProperty("hexmoor.checkout"));

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "checkpoint_interval_ms | 5   | the closest name is checkpoint_interval_millis",
                "shceduling             | locks | the closest name is scheduling",
                "wrokers                | 2    | the closest name is workers",
                "scheduling             | lock | must be one of deferred, bounds, locks",
                "adaptive_workers       | false | must be one of on, off",
                "workers                | 0    | must be an integer from 1 to 8",
                "workers                | 9    | must be an integer from 1 to 8",
                "log_cache_bytes        | 64MB | must be an integer",
                "log_cache_bytes        | 99999999999999999999 | must be an integer"
            })
    void invalidSettingIsRefused(String name, String value, String expectedMessage) {
        assertThatThrownBy(() -> new Settings(Map.of(name, value))).hasMessageContainingAll(name, expectedMessage);
    }

    @Test
    void trustedSequencersMustBeSequencers() {
        ClusterValidator.validateSettings(createCluster(""));
        ClusterValidator.validateSettings(createCluster("sequencer-0, sequencer-2"));
        assertThatThrownBy(() -> ClusterValidator.validateSettings(createCluster("sequencer-0,relay-0")))
                .hasMessageContainingAll("trusted_sequencers", "relay-0");
    }

    @Test
    void codeReadsEverySetting() throws IOException {
        var read = Pattern.compile("SettingKeys\\.(\\w+)");
        Set<String> names = findMatches("server/src/main", read);
        names.addAll(findMatches("cli/src/main", read));
        assertThat(SettingKeys.listSettings())
                .map(Setting::name)
                .allMatch(name -> names.contains(name.toUpperCase(Locale.ROOT)));
    }

    private static ClusterConfig createCluster(String trustedIds) {
        return new Topology(List.of("USD"), 1, 1, 0)
                .createCluster(new UUID(0, 1), "", new Settings(Map.of("trusted_sequencers", trustedIds)));
    }

    private static Set<String> findMatches(String directory, Pattern pattern) throws IOException {
        Set<String> matches = new TreeSet<>();
        try (Stream<Path> paths = Files.walk(CHECKOUT.resolve(directory))) {
            for (Path file : paths.filter(path -> path.toString().matches(".*\\.(java|md)"))
                    .toList()) {
                pattern.matcher(Files.readString(file)).results().forEach(match -> matches.add(match.group(1)));
            }
        }
        return matches;
    }
}
