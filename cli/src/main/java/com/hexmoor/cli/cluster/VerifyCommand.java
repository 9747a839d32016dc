package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.cli.verify.Verification;
import com.hexmoor.client.HexmoorClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Replay the published order one at a time, and compare every outcome, balance and total.")
public final class VerifyCommand extends ClientCommand {
    @Option(
            names = "--from",
            paramLabel = "POSITION",
            description = "Start at the archive's last common checkpoint at or before it.")
    @Nullable
    Long fromPosition;

    @Option(names = "--require-all-replicas", description = "Also fail if any replica does not answer.")
    boolean requiresAllReplicas;

    public VerifyCommand() {
        super(BULK_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) {
        checkOption(fromPosition == null || fromPosition >= 0, "--from must not be negative");
        Verification verification = fromPosition == null
                ? Verification.verifyCluster(client, getDiagnostics())
                : Verification.verifyFrom(
                        client, ArchivedCheckpoints.open(directory.getPath()), fromPosition, getDiagnostics());

        verification.printReport(getTextOutput());
        verification.mismatches().requireNone();
        if (requiresAllReplicas) {
            verification.requireAllReplicas();
        }
    }
}
