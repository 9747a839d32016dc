package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The result of a hexmoor command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
    static CommandResult runCommand(Path directory, String... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(Stream.concat(Stream.of("-d", directory.toString()), Stream.of(arguments))
                        .toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    String assertSucceeded() {
        assertThat(exitCode).as(errors).isZero();
        return output;
    }

    void assertFailedWith(String expectedCause) {
        assertThat(exitCode).isNotZero();
        assertThat(errors).hasLineCount(1).contains(expectedCause);
    }
}
