package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The generation of a replica's files from which an earlier release would start. */
public record LegacyReplica(Disk disk, String ledgerCode, int generation) {
    private static final int CHECKPOINT_ATTEMPT_COUNT = 3;

    /** Selects the last marked generation, or without a marker the last one with a history. It ignores those from generationLimit on. */
    public static LegacyReplica find(Disk disk, String ledgerCode, int generationLimit) {
        String root = "ledgers/" + ledgerCode;
        int generation = findLastNumber(disk.list(root).stream(), "generation-", generationLimit);
        if (generation == 0) {
            generation = findLastNumber(
                    disk.listDirectories(root).stream()
                            .filter(name -> !disk.list(root + "/" + name).isEmpty()),
                    "history-",
                    generationLimit);
        }
        return new LegacyReplica(disk, ledgerCode, generation);
    }

    /** Returns null without an intact checkpoint. Call it before {@link #openHistory}, whose result then covers it. */
    public @Nullable LegacyCheckpoint openCheckpoint() {
        for (int attempt = 0; attempt < CHECKPOINT_ATTEMPT_COUNT; attempt++) {
            try {
                return LegacyCheckpoint.open(disk, getDirectory("checkpoints"), isVersion1());
            } catch (CorruptDataException | MalformedDataException _) {
                // A running node may have replaced the files after the listing.
            }
        }
        return null;
    }

    public LegacyHistory openHistory(@Nullable Archive archive) {
        String directory = getDirectory("history");
        if (disk.list(directory).isEmpty()) {
            return (_, _) -> {};
        }
        return isVersion1()
                ? new Version1History(disk, directory)
                : new Version2History(
                        disk, directory, archive == null ? null : new ArchivedSegments(archive, ledgerCode));
    }

    private boolean isVersion1() {
        return Version1History.isPresent(disk, getDirectory("history"));
    }

    private String getDirectory(String part) {
        return "ledgers/" + ledgerCode + "/" + part + "-" + generation;
    }

    private static int findLastNumber(Stream<String> names, String prefix, int limit) {
        return names.filter(name -> name.matches(prefix + "[0-9]{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
                .filter(number -> number < limit)
                .max()
                .orElse(0);
    }
}
