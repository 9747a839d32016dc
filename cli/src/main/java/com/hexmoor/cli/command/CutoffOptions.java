package com.hexmoor.cli.command;

import com.hexmoor.client.HexmoorClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a past position. As an exclusive argument group, it is null if neither option is given. */
public final class CutoffOptions {
    @Option(names = "--position", paramLabel = "POSITION", description = "The state right after this position.")
    long position;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "The state after every operation with this time or an earlier one.")
    @Nullable
    String time;

    /** Returns the selected position, or the latest if options is null. */
    public static long resolvePosition(@Nullable CutoffOptions options, HexmoorClient client) {
        if (options != null && options.time != null) {
            return HexmoorClient.await(client.findPosition(Arguments.parseTime(options.time)));
        }
        long endPosition = HexmoorClient.await(client.readPosition());
        if (options != null && (options.position < 0 || options.position > endPosition)) {
            throw new IllegalArgumentException("--position must be from 0 to " + endPosition + ", the end of the log");
        }
        return options == null ? endPosition : options.position;
    }
}
