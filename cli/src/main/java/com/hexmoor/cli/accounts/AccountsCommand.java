package com.hexmoor.cli.accounts;

import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.cli.command.CutoffOptions;
import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.io.StandardOutput;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountPage;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "accounts",
        description = "Import and export accounts as CSV.",
        subcommands = {AccountsCommand.Import.class, AccountsCommand.Export.class})
public final class AccountsCommand {
    @Command(
            name = "import",
            description = "Open the accounts of a CSV file with the columns ledger, account, opening_balance,"
                    + " overdraft_limit and optionally state. A file with a wrong row changes nothing.")
    static final class Import extends ClientCommand {
        @Parameters(paramLabel = "FILE", description = "The accounts, or - for standard input.")
        Path file = Path.of("-");

        Import() {
            super(BULK_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            getTextOutput().println(AccountFile.importFile(file, client, getDiagnostics()));
        }
    }

    @Command(name = "export", description = "Print every account as CSV, all at one position.")
    static final class Export extends ClientCommand {
        @ArgGroup
        @Nullable
        CutoffOptions cutoff;

        Export() {
            super(BULK_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            long position = CutoffOptions.resolvePosition(cutoff, client);
            Progress progress = new Progress(getDiagnostics(), "accounts exported", 0);
            try (CsvWriter csv =
                    CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(new StandardOutput())) {
                csv.writeRecord("ledger", "account", "balance", "overdraft_limit", "state");
                for (String ledger : client.getLedgers().getCodes()) {
                    if (ScopeRange.allowsLedger(
                            client.getScope(), client.getLedgers().getIndex(ledger))) {
                        exportLedger(client, ledger, position, csv, progress);
                    }
                }
            }
            getDiagnostics().println("exported at position " + position);
        }

        private static void exportLedger(
                HexmoorClient client, String ledger, long position, CsvWriter csv, Progress progress) {
            CompletableFuture<AccountPage> pending = client.listAccounts(ledger, position, 0, FrameLimits.MAX_ITEMS);
            while (pending != null) {
                AccountPage page = HexmoorClient.await(pending);
                pending = page.nextAccount() < 0
                        ? null
                        : client.listAccounts(ledger, position, page.nextAccount(), FrameLimits.MAX_ITEMS);
                for (Account account : page.accounts()) {
                    csv.writeRecord(
                            ledger,
                            Long.toString(account.account()),
                            Long.toString(account.balance()),
                            Long.toString(account.overdraftLimit()),
                            account.state().toString());
                }
                progress.addCount(page.accounts().size());
            }
        }
    }
}
