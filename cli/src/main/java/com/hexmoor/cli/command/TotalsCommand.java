package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.LedgerTotals;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;

@Command(name = "totals", description = "Print every ledger's totals, all at one position, as JSON Lines.")
public final class TotalsCommand extends ClientCommand {
    @ArgGroup
    @Nullable
    CutoffOptions cutoff;

    public TotalsCommand() {
        super(BULK_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        List<LedgerTotals> ledgers =
                HexmoorClient.await(client.readTotals(CutoffOptions.resolvePosition(cutoff, client)));
        try (JsonOutput out = openJsonOutput()) {
            for (LedgerTotals totals : ledgers) {
                out.writeLedgerTotals(totals);
                out.writeNewline();
            }
        }
    }
}
