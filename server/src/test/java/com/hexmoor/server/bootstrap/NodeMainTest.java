package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.process.EventLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeMainTest {
    /** The pipe holds one byte, and has no reader until the report has returned. */
    @Test
    @Timeout(60)
    void fatalErrorDoesNotWaitForBlockedOutput() throws IOException {
        var pipe = new PipedInputStream(1);
        var log = new EventLog(
                "a", Level.OFF, new PrintStream(new PipedOutputStream(pipe), true, StandardCharsets.UTF_8));
        NodeMain.reportFailure(log, new IllegalStateException("broken"));
        assertThat(new BufferedReader(new InputStreamReader(pipe, StandardCharsets.UTF_8)).readLine())
                .isEqualTo("hexmoor: stopped by a fatal error: java.lang.IllegalStateException: broken");
    }
}
