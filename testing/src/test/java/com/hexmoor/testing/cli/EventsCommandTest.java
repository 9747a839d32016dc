package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.testing.api.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventsCommandTest {
    @Test
    void cursorFileContinuesAfterThePrintedEvents(@TempDir Path directory) throws IOException {
        Path cursorFile = directory.resolve("cursor");
        long firstPosition = SharedCluster.getClient().readPosition().join() + 1;
        for (int round = 0; round < 2; round++) {
            long account = SharedCluster.openAccount("GBP", 1);
            SharedCluster.openAccount("EUR", 1);
            assertThat(runEvents("--from", firstPosition, "--ledgers", "gbp", "--cursor-file", cursorFile)
                            .assertSuccess()
                            .parseLines())
                    .map(event -> event.get("account").asLong())
                    .containsExactly(account);
        }

        CommandRun rest =
                runEvents("--cursor", Files.readString(cursorFile).strip()).assertSuccess();
        assertThat(rest.parseLines()).map(event -> event.get("ledger").asText()).containsExactly("EUR", "EUR");
        assertThat(rest.diagnostics()).startsWith("next cursor: ");
    }

    @Test
    void invalidOptionsNameTheirDefect(@TempDir Path directory) throws IOException {
        runEvents("--cursor", "abc").assertFailure("is not the next_cursor");
        runEvents("--cursor", "abc", "--from", 1).assertFailure("exclude each other");
        runEvents("--ledgers", "XYZ").assertFailure("XYZ");
        runEvents("--cursor-file", Files.createFile(directory.resolve("empty"))).assertFailure("is empty");
        runEvents("--cursor-file", Files.writeString(directory.resolve("mark"), "\uFEFF\r\n"))
                .assertFailure("is empty");
        runEvents("--cursor-file", directory.resolve("absent/cursor")).assertFailure("the directory of --cursor-file");
    }

    private static CommandRun runEvents(Object... options) {
        return CommandRun.runCommand(
                SharedCluster.getDirectory(),
                Stream.concat(Stream.of("events"), Stream.of(options)).toArray());
    }
}
