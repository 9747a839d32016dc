package com.hexmoor.cli.accounts;

import com.hexmoor.cli.command.Arguments;
import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.cli.command.CutoffOptions;
import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.io.StandardOutput;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.TransferId;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "accounts",
        description = "Import and export accounts as CSV, or update one.",
        subcommands = {AccountsCommand.Import.class, AccountsCommand.Export.class, AccountsCommand.Update.class})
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

    @Command(
            name = "update",
            description = "Change an account's state or overdraft limit, and print the result as JSON.")
    static final class Update extends ClientCommand {
        @Parameters(paramLabel = "LEDGER:ACCOUNT", description = "An account, such as USD:1001.")
        String account = "";

        @Option(names = "--state", paramLabel = "STATE", description = "open, frozen, blocked or closed.")
        @Nullable
        String state;

        @Option(names = "--overdraft-limit", paramLabel = "AMOUNT", description = "The new limit, in minor units.")
        @Nullable
        Long overdraftLimit;

        @Option(names = "--id", paramLabel = "ID", description = "The update's id, for a retry (default: a new one).")
        @Nullable
        String id;

        Update() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            checkOption(state != null || overdraftLimit != null, "--state or --overdraft-limit is required");
            AccountKey key = Arguments.parseAccount(account);
            Result result = HexmoorClient.await(client.submit(new AccountUpdate(
                    id == null ? TransferId.create() : TransferId.parse(id),
                    key.ledger(),
                    key.account(),
                    overdraftLimit,
                    state == null ? null : AccountState.parse(state))));
            try (JsonOutput out = openJsonOutput()) {
                out.writeResult(result);
                out.writeNewline();
            }
            if (!result.isCommitted()) {
                throw new IllegalStateException(result.status() + ", " + result.code()
                        + (result.message() == null ? "" : ": " + result.message()));
            }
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
