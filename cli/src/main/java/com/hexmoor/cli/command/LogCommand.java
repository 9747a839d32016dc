package com.hexmoor.cli.command;

import com.hexmoor.cli.io.StandardOutput;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.model.HexmoorException;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "log", description = "Read the published order.", subcommands = LogCommand.Export.class)
public final class LogCommand {
    @Command(name = "export", description = "Print the published order as JSON Lines, with no gap or repeat.")
    static final class Export extends FollowingCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

        @Option(names = "--from", paramLabel = "POSITION", description = "The first position (default: 1).")
        long firstPosition = 1;

        @Option(
                names = "--to",
                paramLabel = "POSITION",
                description = "The last position, or a time for the last position at that time.")
        @Nullable
        String last;

        Export() {
            super("the published order");
        }

        @Override
        protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
            checkOption(firstPosition >= 0, "--from must not be negative");
            long lastPosition = resolveLastPosition(client);
            LogReader log = client.openLogReader(firstPosition, lastPosition);
            var out = new LogPageWriter(new StandardOutput());
            copyEntries(log, out);
            while (isFollowing) {
                Thread.sleep(POLL_INTERVAL);
                copyEntries(log, out);
            }
            long nextPosition = Math.max(1, firstPosition) + out.getWrittenCount();
            if (nextPosition <= lastPosition) {
                throw new IllegalStateException("the published order ends before position " + nextPosition
                        + ", although the cluster had committed through position " + lastPosition);
            }
        }

        private long resolveLastPosition(HexmoorClient client) {
            checkOption(last == null || !isFollowing, "--to and --follow exclude each other");
            if (last != null && !last.matches("-?[0-9]{1,18}")) {
                return HexmoorClient.await(client.findPosition(Arguments.parseTime(last)));
            }
            long endPosition = isFollowing ? Long.MAX_VALUE : HexmoorClient.await(client.readPosition());
            long lastPosition = last == null ? endPosition : Long.parseLong(last);
            checkOption(
                    lastPosition >= 0 && lastPosition <= endPosition,
                    "--to must be from 0 to " + endPosition + ", the end of the log");
            return lastPosition;
        }

        private void copyEntries(LogReader log, LogPageWriter out) throws IOException {
            try {
                for (var entries = log.readEntries(); entries != null; entries = log.readEntries()) {
                    out.addPage(entries);
                    // A follower that never finds the end of the log must still emit whole lines promptly.
                    if (isFollowing) {
                        out.flush();
                    }
                }
            } catch (HexmoorException e) {
                out.flush();
                reportOutage(e);
            }
            out.flush();
        }
    }
}
