package com.hexmoor.testing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.hexmoor.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The result of running one hexmoor command in this JVM. */
record CommandRun(int exitCode, String output, String diagnostics) {
    /** Redirects System.out meanwhile, so commands run one at a time. */
    static synchronized CommandRun runCommand(Path clusterDirectory, Object... arguments) {
        PrintStream originalOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        StringWriter diagnostics = new StringWriter();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            int exitCode = Main.createCommandLine()
                    .setOut(new PrintWriter(output, true, UTF_8))
                    .setErr(new PrintWriter(diagnostics))
                    .execute(Stream.concat(Stream.of("-d", clusterDirectory), Stream.of(arguments))
                            .map(String::valueOf)
                            .toArray(String[]::new));
            return new CommandRun(exitCode, output.toString(UTF_8), diagnostics.toString());
        } finally {
            System.setOut(originalOutput);
        }
    }

    CommandRun assertSuccess() {
        assertThat(exitCode).as("%s%s", output, diagnostics).isZero();
        return this;
    }

    CommandRun assertFailure(String expectedCause) {
        assertThat(exitCode).isNotZero();
        assertThat(diagnostics.lines().toList().getLast())
                .startsWith("hexmoor: ")
                .contains(expectedCause);
        return this;
    }

    List<JsonNode> parseLines() throws IOException {
        return new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(output)
                .readAll();
    }
}
