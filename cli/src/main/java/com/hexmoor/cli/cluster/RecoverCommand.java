package com.hexmoor.cli.cluster;

import com.hexmoor.server.sequencer.raft.LostDiskRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Gives the consent of {@link LostDiskRule} through the data directory, because no token can be verified without a leader. */
@Command(
        name = "recover",
        description = "Resume the log from a sequencer that has survived the loss of a majority's disks.")
public final class RecoverCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "PATH",
            description = "The data directory of the surviving sequencer, which must be running.")
    Path dataDirectory;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Accept that acknowledged operations which only the lost disks had are lost, and their money can be spent again.")
    boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException {
        Path marker = dataDirectory.resolve(LostDiskRule.AWAITING_PATH);
        if (Files.notExists(marker)) {
            throw new IllegalArgumentException("no sequencer in " + dataDirectory
                    + " waits for a recovery; start all of them, and hexmoor status names the one that does");
        }
        if (!acceptsDataLoss) {
            throw new IllegalArgumentException(
                    "the log may lack acknowledged operations; repeat with --accept-data-loss to continue without them");
        }
        Files.move(marker, dataDirectory.resolve(LostDiskRule.ACCEPTED_PATH));
        command.commandLine().getOut().println("the sequencers now elect a leader; check hexmoor status");
        return 0;
    }
}
