package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoCommandTest {
    @Test
    void demoRejectsTheOverdraftSurvivesAKillAndVerifies(@TempDir Path directory) {
        assertThat(CommandRun.runCommand(directory, "demo").assertSuccess().output())
                .containsSubsequence(
                        "insufficient_funds, leg 4",
                        "available 85000",
                        "credit from payer: EUR:1 -4600, EUR:2002 +4600",
                        "Killed",
                        "verified: yes",
                        "on 12 of 12 replicas");
        assertThat(directory).isEmptyDirectory();
    }
}
