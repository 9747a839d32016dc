package com.hexmoor.cli.command;

import com.hexmoor.cli.io.StandardOutput;
import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "events", description = "Print the token's events as JSON Lines, with no gap or repeat.")
public final class EventsCommand extends FollowingCommand {
    private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    @Option(names = "--from", paramLabel = "POSITION", description = "The first position (default: 1).")
    @Nullable
    Long firstPosition;

    @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue after this cursor.")
    @Nullable
    String cursor;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description =
                    "Continue after the cursor in FILE if that exists, and save the cursor there after each page.")
    @Nullable
    Path cursorFile;

    @Option(names = "--ledgers", split = ",", paramLabel = "LEDGER", description = "Read only these ledgers.")
    List<String> ledgers = List.of();

    public EventsCommand() {
        super("events");
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
        EventQuery query = createFirstQuery();
        try (JsonOutput out = openJsonOutput()) {
            while (true) {
                EventPage page = readPage(client, query);
                for (Event event : page.events()) {
                    out.writeEvent(event);
                    out.writeNewline();
                }
                // A crash or a power loss between these two steps repeats a page, and never omits one.
                out.flush();
                saveCursor(page.nextCursor());
                query = query.withCursor(page.nextCursor());
                if (page.events().isEmpty() && !page.unavailableLedgers().isEmpty()) {
                    reportOutage(new HexmoorException(
                            ResultCode.LEDGER_UNAVAILABLE,
                            "the events of ledgers=" + page.unavailableLedgers() + " cannot be read after cursor="
                                    + page.nextCursor()));
                } else if (page.caughtUp() && !isFollowing) {
                    if (cursorFile == null) {
                        getDiagnostics().println("next cursor: " + page.nextCursor());
                        getDiagnostics().flush();
                    }
                    return;
                }
            }
        }
    }

    private EventQuery createFirstQuery() throws IOException {
        checkOption(firstPosition == null || firstPosition >= 0, "--from must not be negative");
        checkOption(firstPosition == null || cursor == null, "--from and --cursor exclude each other");
        String firstCursor = cursor;
        if (cursorFile != null && Files.exists(cursorFile)) {
            try (Reader reader = TextFiles.openReader(cursorFile)) {
                firstCursor = reader.readAllAsString().strip();
            }
        }
        checkOption(
                cursorFile == null || Files.isDirectory(cursorFile.resolveSibling(".")),
                "the directory of --cursor-file does not exist");
        checkOption(firstCursor == null || !firstCursor.isEmpty(), "the cursor in --cursor or --cursor-file is empty");
        return new EventQuery(
                firstCursor,
                firstCursor == null && firstPosition != null ? firstPosition : 0,
                ledgers,
                FrameLimits.MAX_ITEMS,
                isFollowing ? FOLLOW_WAIT : Duration.ZERO);
    }

    private EventPage readPage(HexmoorClient client, EventQuery query) throws InterruptedException {
        while (true) {
            try {
                return HexmoorClient.await(client.readEvents(query));
            } catch (HexmoorException e) {
                reportOutage(e);
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private void saveCursor(String nextCursor) throws IOException {
        if (cursorFile != null) {
            StandardOutput.syncFile();
            Path temporaryFile = Path.of(cursorFile + ".tmp");
            Files.writeString(
                    temporaryFile,
                    nextCursor + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(temporaryFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
