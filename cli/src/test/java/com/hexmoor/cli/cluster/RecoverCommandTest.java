package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.sequencer.raft.LostDiskRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RecoverCommandTest {
    private final RecoverCommand command = new RecoverCommand();

    @TempDir
    Path dataDirectory;

    @Test
    void consentCannotBeGivenInAdvance() {
        assertThatThrownBy(() -> runCommand(true)).hasMessageContaining("no sequencer in " + dataDirectory);
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @Test
    void waitingSequencerGetsConsentOnlyWithTheOption() throws IOException {
        Path marker = dataDirectory.resolve(LostDiskRule.AWAITING_PATH);
        Files.createDirectories(marker.getParent());
        Files.createFile(marker);

        assertThatThrownBy(() -> runCommand(false)).hasMessageContaining("--accept-data-loss");
        assertThat(dataDirectory.resolve(LostDiskRule.ACCEPTED_PATH)).doesNotExist();

        runCommand(true);
        assertThat(dataDirectory.resolve(LostDiskRule.ACCEPTED_PATH)).exists();
    }

    private void runCommand(boolean acceptsDataLoss) throws IOException {
        new CommandLine(command)
                .parseArgs("--data-directory=" + dataDirectory, "--accept-data-loss=" + acceptsDataLoss);
        command.call();
    }
}
