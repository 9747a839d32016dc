package com.hexmoor.cli.verify;

import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.client.HexmoorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Replay the published order one at a time, and compare every outcome, balance and total.")
public final class VerifyCommand extends ClientCommand {
    @Option(names = "--require-all-replicas", description = "Also fail if any replica does not answer.")
    boolean requiresAllReplicas;

    public VerifyCommand() {
        super(BULK_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) {
        Verification verification = Verification.verifyCluster(client, getDiagnostics());
        verification.printReport(getTextOutput());
        verification.mismatches().requireNone();
        if (requiresAllReplicas) {
            verification.requireAllReplicas();
        }
    }
}
