package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a history that began as a snapshot lacks: the omitted segments, and the range of its {@link Backfill}. The file
 * {@value #BASE_FILE_NAME} starts with the first, and {@value #BACKFILL_FILE_NAME} with the second. During a backfill,
 * each has the other's content as a second block, so that the loss of either changes nothing. Each block then names
 * its owner.
 */
record SnapshotBase(SegmentPrefix omitted, BackfillRange backfillRange) {
    static final String BASE_FILE_NAME = "base";
    static final String BACKFILL_FILE_NAME = "backfill";

    /** openFile returns null for an absent file. Without both files, the result is empty. */
    static SnapshotBase readFiles(FileOwner owner, Function<String, @Nullable SharedFile> openFile) {
        List<ByteReader> base = readBlocks(openFile.apply(BASE_FILE_NAME));
        List<ByteReader> backfill = readBlocks(openFile.apply(BACKFILL_FILE_NAME));
        return new SnapshotBase(
                decodeCopies(owner, base, backfill, SegmentPrefix::decode, SegmentPrefix.EMPTY),
                decodeCopies(owner, backfill, base, BackfillRange::decode, BackfillRange.EMPTY));
    }

    /** Writes and syncs both files, in a generation that is not yet committed. */
    void writeFiles(HistoryDirectory directory) {
        ByteWriter encodedPrefix = encodePrefix(directory.owner, omitted);
        ByteWriter encodedRange = backfillRange.encode(new ByteWriter()).writeString(directory.owner.root());
        writeFile(directory, BASE_FILE_NAME, encodedPrefix, encodedRange);
        writeFile(directory, BACKFILL_FILE_NAME, encodedRange, encodedPrefix);
    }

    static ByteWriter encodePrefix(FileOwner owner, SegmentPrefix omitted) {
        var encoded = new ByteWriter();
        omitted.encode(encoded);
        return encoded.writeString(owner.root());
    }

    private static void writeFile(HistoryDirectory directory, String name, ByteWriter first, ByteWriter second) {
        try (SharedFile shared = directory.create(name)) {
            HistoryFormat.writeBlock(shared.file, HistoryFormat.writeBlock(shared.file, 0, first), second);
            shared.file.sync();
        }
    }

    private static List<ByteReader> readBlocks(@Nullable SharedFile shared) {
        if (shared == null) {
            return List.of();
        }
        try (shared) {
            ByteReader first = HistoryFormat.readBlock(shared.file, shared.path, 0);
            int endOffset = first.getArray().length;
            return endOffset == shared.file.getSize()
                    ? List.of(first)
                    : List.of(first, HistoryFormat.readBlock(shared.file, shared.path, endOffset));
        }
    }

    private static <T> T decodeBlock(FileOwner owner, ByteReader block, Function<ByteReader, T> decoder) {
        try {
            T value = decoder.apply(block);
            if (!block.readString().equals(owner.root())) {
                throw new CorruptDataException(
                        "the history file base or backfill of " + owner.root() + " belongs to another ledger");
            }
            return value;
        } catch (MalformedDataException cause) {
            throw new CorruptDataException("the history file base or backfill of %s is of another kind: %s"
                    .formatted(owner.root(), cause.getMessage()));
        }
    }

    private static <T> T decodeCopies(
            FileOwner owner,
            List<ByteReader> ownBlocks,
            List<ByteReader> otherBlocks,
            Function<ByteReader, T> decoder,
            T emptyValue) {
        List<T> values = Stream.concat(
                        ownBlocks.stream().limit(1), otherBlocks.stream().skip(1))
                .map(block -> decodeBlock(owner, block, decoder))
                .distinct()
                .toList();
        if (values.size() > 1) {
            throw new CorruptDataException("the history files base and backfill disagree: values=" + values);
        }
        return values.isEmpty() ? emptyValue : values.getFirst();
    }
}
