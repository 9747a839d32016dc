package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.charset.StandardCharsets;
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
}
