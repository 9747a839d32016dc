package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.HoldJson;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for holds. A hold is created by a line of submit. */
@Command(
        name = "hold",
        description = "Post, void, show or list holds.",
        subcommands = {
            HoldCommand.PostHold.class,
            HoldCommand.VoidHold.class,
            HoldCommand.ShowHold.class,
            HoldCommand.ListHolds.class
        })
public final class HoldCommand {
    abstract static class SingleHoldCommand extends ClientCommand {
        @Parameters(index = "0", paramLabel = "LEDGER", description = "Any of the hold's ledgers.")
        String ledger = "";

        @Parameters(index = "1", paramLabel = "POSITION", description = "The hold's position.")
        long position;

        SingleHoldCommand() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }
    }

    abstract static class ResolutionCommand extends SingleHoldCommand {
        @Parameters(index = "2", paramLabel = "ID", description = "The hold's id.")
        String id = "";

        /** Prints the result, and throws unless resolution has taken effect. */
        final void resolveHold(HexmoorClient client, Resolution resolution) throws IOException {
            ResolutionResult result = HexmoorClient.await(client.resolveHold(resolution));
            try (JsonOutput out = openJsonOutput()) {
                HoldJson.writeResult(out, result);
                out.writeNewline();
            }
            if (!result.result().isCommitted()) {
                throw new IllegalStateException(result.result().code() + ": "
                        + (result.holdState() != null
                                ? "the hold is " + result.holdState()
                                : result.result().message()));
            }
        }
    }

    @Command(name = "post", description = "Move a hold's money, and print the result as JSON.")
    static final class PostHold extends ResolutionCommand {
        @Option(
                names = "--amount",
                paramLabel = "AMOUNT",
                description = "Post this part of a two-leg hold, and release the rest.")
        @Nullable
        Long amount;

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            TransferId transferId = TransferId.parse(id);
            resolveHold(
                    client,
                    amount == null
                            ? Resolution.createPost(ledger, position, transferId)
                            : Resolution.createPost(ledger, position, transferId, amount));
        }
    }

    @Command(name = "void", description = "Release a hold's money, and print the result as JSON.")
    static final class VoidHold extends ResolutionCommand {
        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            resolveHold(client, Resolution.createVoid(ledger, position, TransferId.parse(id)));
        }
    }

    @Command(name = "show", description = "Print a hold and its state as JSON.")
    static final class ShowHold extends SingleHoldCommand {
        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            HoldInfo hold = HexmoorClient.await(client.readHold(ledger, position));
            try (JsonOutput out = openJsonOutput()) {
                HoldJson.writeHold(out, hold);
                out.writeNewline();
            }
        }
    }

    @Command(name = "list", description = "Print an account's open holds as JSON Lines.")
    static final class ListHolds extends ClientCommand {
        @Parameters(paramLabel = "LEDGER:ACCOUNT", description = "An account, such as USD:1001.")
        String account = "";

        ListHolds() {
            super(DEFAULT_TIMEOUT_MILLIS);
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            AccountKey key = Arguments.parseAccount(account);
            try (JsonOutput out = openJsonOutput()) {
                long afterPosition = 0;
                HoldPage page;
                do {
                    page = HexmoorClient.await(
                            client.listHolds(key.ledger(), key.account(), afterPosition, FrameLimits.MAX_ITEMS));
                    for (HoldPage.Entry entry : page.holds()) {
                        HoldJson.writePageEntry(out, entry);
                        out.writeNewline();
                        afterPosition = entry.hold();
                    }
                } while (page.hasMore());
            }
        }
    }
}
