package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void alertsFireInTheirCasesOnly() throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0,
                "promtool is not on PATH; .ci/run provides it");
        String cases = System.getProperty("hexmoor.checkout") + "/testing/src/test/prometheus/alerts-test.yml";
        Process promtool = new ProcessBuilder("promtool", "test", "rules", cases)
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }

    /** rate and delta need two samples in their range, and four allow for a failed scrape. */
    @Test
    void everyRangeHasFourSamplesWithTheDocumentedConfiguration() throws IOException {
        Path checkout = Path.of(System.getProperty("hexmoor.checkout"));
        Matcher interval = Pattern.compile("scrape_interval: (\\w+)")
                .matcher(Files.readString(checkout.resolve("docs/operations.md")));
        Duration scrapeInterval = parseDuration(interval.find() ? interval.group(1) : "1m");

        assertThat(Pattern.compile("\\[(\\d+[smh])]")
                        .matcher(Files.readString(checkout.resolve("deploy/alerts.yml")))
                        .results()
                        .map(range -> parseDuration(range.group(1))))
                .isNotEmpty()
                .allSatisfy(range -> assertThat(range).isGreaterThanOrEqualTo(scrapeInterval.multipliedBy(4)));
    }

    private static Duration parseDuration(String text) {
        return Duration.parse("PT" + text);
    }
}
