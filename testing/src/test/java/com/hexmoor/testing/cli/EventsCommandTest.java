package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.testing.api.SharedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

    /** /proc/self/comm is a regular file that accepts every write and fails every fsync. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void cursorIsSavedOnlyAfterTheOutputFileIsSynced(@TempDir Path directory) throws IOException, InterruptedException {
        Path cursorFile = directory.resolve("cursor");
        long firstPosition = SharedCluster.getClient().readPosition().join() + 1;
        SharedCluster.openAccount("GBP", 1);

        assertThat(appendEvents(Path.of("/proc/self/comm"), cursorFile, firstPosition))
                .contains("cannot sync standard output");
        assertThat(cursorFile).doesNotExist();

        Path outputFile = directory.resolve("events.jsonl");
        assertThat(appendEvents(outputFile, cursorFile, firstPosition)).doesNotContain("cannot sync");
        assertThat(outputFile).content().contains("GBP");
        assertThat(cursorFile).isNotEmptyFile();
    }

    /** Returns the diagnostics of a separate process whose standard output is outputFile. */
    private static String appendEvents(Path outputFile, Path cursorFile, long firstPosition)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "bash",
                        "-c",
                        "exec \"$0\" -d \"$1\" events --cursor-file \"$2\" --from \"$3\" >>\"$4\"",
                        System.getProperty("hexmoor.checkout") + "/bin/hexmoor",
                        SharedCluster.getDirectory().toString(),
                        cursorFile.toString(),
                        Long.toString(firstPosition),
                        outputFile.toString())
                .start();
        String diagnostics = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return diagnostics;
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
