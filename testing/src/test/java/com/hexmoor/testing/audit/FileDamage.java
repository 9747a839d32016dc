package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.HistoryRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Changes to the data directory of a stopped node. */
final class FileDamage {
    /** A history record's checksum covers its bytes from this offset on. */
    private static final int CHECKSUMMED_OFFSET = 8;

    private FileDamage() {}

    static void deleteTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Cuts every file to half of its length, not counting the zeros that preallocation leaves at its end. */
    static void truncateFiles(Path root) throws IOException {
        rewriteFiles(root, bytes -> Arrays.copyOf(bytes, countUsedBytes(bytes) / 2));
    }

    /** Flips one bit in the used part of every file. */
    static void flipBits(Path root) throws IOException {
        rewriteFiles(root, bytes -> {
            bytes[countUsedBytes(bytes) * 2 / 3] ^= 0x10;
            return bytes;
        });
    }

    /** Returns whether a history segment has a record with openingBalance, and a mark after it. */
    static boolean hasOpening(Path segment, long openingBalance) {
        try {
            byte[] bytes = Files.exists(segment) ? Files.readAllBytes(segment) : new byte[0];
            int valueOffset = findValue(bytes, openingBalance);
            if (valueOffset < 0) {
                return false;
            }
            HistoryRecord record = new HistoryRecord();
            for (int offset = findRecordStart(bytes, valueOffset); !record.isMark(); ) {
                offset = record.parse(bytes, offset);
            }
            return true;
        } catch (CorruptDataException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Changes openingBalance in a history segment and repairs the checksum, so that no local check can notice. */
    static void alterOpening(Path segment, long openingBalance) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int valueOffset = findValue(bytes, openingBalance);
        int start = findRecordStart(bytes, valueOffset);
        int end = new HistoryRecord().parse(bytes, start);
        bytes[valueOffset] ^= 2;
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start + CHECKSUMMED_OFFSET, end - start - CHECKSUMMED_OFFSET);
        Bytes.putInt(bytes, start, (int) checksum.getValue());
        assertThat(new HistoryRecord().parse(bytes, start)).isEqualTo(end);
        Files.write(segment, bytes);
    }

    private static int findValue(byte[] bytes, long value) {
        byte[] encoded = new ByteWriter().writeSignedVarint(value).toByteArray();
        return new String(bytes, StandardCharsets.ISO_8859_1).indexOf(new String(encoded, StandardCharsets.ISO_8859_1));
    }

    private static int findRecordStart(byte[] bytes, int innerOffset) {
        for (int offset = innerOffset; ; offset--) {
            try {
                new HistoryRecord().parse(bytes, offset);
                return offset;
            } catch (CorruptDataException e) {
                if (offset == 0) {
                    throw e;
                }
            }
        }
    }

    private static void rewriteFiles(Path root, UnaryOperator<byte[]> change) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            List<Path> files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .toList();
            assertThat(files).isNotEmpty();
            for (Path file : files) {
                Files.write(file, change.apply(Files.readAllBytes(file)));
            }
        }
    }

    private static int countUsedBytes(byte[] bytes) {
        int count = bytes.length;
        while (count > 0 && bytes[count - 1] == 0) {
            count--;
        }
        return count;
    }
}
