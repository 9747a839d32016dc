package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directives of the unit on which the archive and the exit codes depend. It does not run systemd. */
class SystemdUnitTest {
    private final Properties directives = new Properties();

    @BeforeEach
    void readUnit() throws IOException {
        try (Reader reader = Files.newBufferedReader(
                Path.of(System.getProperty("hexmoor.checkout"), "deploy", "hexmoor@.service"))) {
            directives.load(reader);
        }
    }

    @Test
    void archiveIsMountedAndWritable() {
        assertThat(directives.getProperty("After")).contains("remote-fs.target");
        assertThat(directives.getProperty("ProtectSystem")).isEqualTo("full");
        assertThat(directives.getProperty("ProtectHome")).isEqualTo("read-only");
    }

    @Test
    void nodeRestartsUnlessItIsRemovedOrItsFsyncFailed() {
        assertThat(directives.getProperty("Restart")).isEqualTo("on-failure");
        assertThat(directives.getProperty("RestartPreventExitStatus")).isEqualTo("74");
    }
}
