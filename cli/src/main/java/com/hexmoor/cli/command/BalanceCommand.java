package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Balances;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "balance", description = "Print accounts, all at one position, as JSON Lines.")
public final class BalanceCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "LEDGER:ACCOUNT", description = "Up to 10,000 accounts, such as USD:1001.")
    List<String> accounts = List.of();

    public BalanceCommand() {
        super(DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        List<AccountKey> keys = accounts.stream().map(Arguments::parseAccount).toList();
        Balances balances = HexmoorClient.await(client.readBalances(keys));
        try (JsonOutput out = openJsonOutput()) {
            for (Account account : balances.accounts()) {
                if (account != null) {
                    out.getGenerator().writeStartObject();
                    out.writeAccountFields(account);
                    out.writeLongField("position", balances.position());
                    out.getGenerator().writeEndObject();
                    out.writeNewline();
                }
            }
        }
        for (int index = 0; index < keys.size(); index++) {
            if (balances.accounts().get(index) == null) {
                throw new IllegalArgumentException("account " + keys.get(index) + " does not exist");
            }
        }
    }
}
