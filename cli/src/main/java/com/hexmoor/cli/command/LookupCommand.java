package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lookup", description = "Print a transfer and its result as JSON.")
public final class LookupCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "LEDGER", description = "Any ledger that the transfer touches.")
    String ledger = "";

    @Parameters(index = "1", paramLabel = "ID", description = "The transfer's id.")
    String id = "";

    @Option(names = "--principal", paramLabel = "NAME", description = "Whose id it is; needs an admin token.")
    String principal = "";

    public LookupCommand() {
        super(DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        LogEntry entry = HexmoorClient.await(client.lookupTransfer(ledger, TransferId.parse(id), principal))
                .orElseThrow(
                        () -> new IllegalArgumentException("transfer " + id + " was not found on ledger " + ledger));
        try (JsonOutput out = openJsonOutput()) {
            out.writeLogEntry(entry);
            out.writeNewline();
        }
    }
}
