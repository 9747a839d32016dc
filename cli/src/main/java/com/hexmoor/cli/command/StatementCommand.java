package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.protocol.model.StatementPage;
import com.hexmoor.protocol.model.StatementQuery;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "statement", description = "Print an account's entries, oldest first, as JSON Lines.")
public final class StatementCommand extends ClientCommand {
    @Parameters(paramLabel = "LEDGER:ACCOUNT", description = "An account, such as USD:1001.")
    String account = "";

    @Option(names = "--from", paramLabel = "TIME", description = "The inclusive start: an RFC 3339 time or a UTC date.")
    @Nullable
    String fromTime;

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end: an RFC 3339 time or a UTC date.")
    @Nullable
    String toTime;

    public StatementCommand() {
        super(BULK_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        StatementQuery query = new StatementQuery(
                Arguments.parseAccount(account),
                fromTime == null ? null : Arguments.parseTime(fromTime),
                toTime == null ? null : Arguments.parseTime(toTime),
                null,
                FrameLimits.MAX_ITEMS);
        try (JsonOutput out = openJsonOutput()) {
            while (query != null) {
                StatementPage page = HexmoorClient.await(client.readStatement(query));
                for (StatementEntry entry : page.entries()) {
                    out.writeStatementEntry(entry);
                    out.writeNewline();
                }
                out.flush();
                query = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
            }
        }
    }
}
