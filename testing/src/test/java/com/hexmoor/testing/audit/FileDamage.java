package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Changes to the data directory of a stopped node. */
final class FileDamage {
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

    /** Returns whether a history journal has a valid frame with openingBalance. */
    static boolean hasOpening(Path journal, long openingBalance) {
        try {
            byte[] bytes = Files.exists(journal) ? Files.readAllBytes(journal) : new byte[0];
            return findValue(Arrays.copyOf(bytes, countValidBytes(bytes)), openingBalance) >= 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Changes openingBalance in a history journal and repairs the checksums, so that no local check can notice. */
    static void alterOpening(Path journal, long openingBalance) throws IOException {
        byte[] bytes = Files.readAllBytes(journal);
        int validBytes = countValidBytes(bytes);
        assertThat(findValue(bytes, openingBalance)).isNotNegative();
        for (int offset = findValue(bytes, openingBalance); offset >= 0; offset = findValue(bytes, openingBalance)) {
            bytes[offset] ^= 2;
        }
        var altered = new ByteWriter();
        for (int offset = 0; offset < validBytes; offset = altered.getLength()) {
            altered.writeBytes(bytes, offset, ChecksummedBlock.HEADER_BYTES + Bytes.getInt(bytes, offset));
            ChecksummedBlock.seal(altered, offset, offset);
        }
        Files.write(journal, altered.toByteArray());
    }

    private static int findValue(byte[] bytes, long value) {
        byte[] encoded = new ByteWriter().writeSignedVarint(value).toByteArray();
        return new String(bytes, StandardCharsets.ISO_8859_1).indexOf(new String(encoded, StandardCharsets.ISO_8859_1));
    }

    /** Returns the size of the leading complete checksummed blocks. */
    private static int countValidBytes(byte[] bytes) {
        int offset = 0;
        while (bytes.length - offset >= ChecksummedBlock.HEADER_BYTES) {
            int blockBytes = ChecksummedBlock.HEADER_BYTES + Bytes.getInt(bytes, offset);
            if (blockBytes > bytes.length - offset) {
                break;
            }
            ChecksummedBlock.verify(bytes, offset, blockBytes, "journal", offset);
            offset += blockBytes;
        }
        return offset;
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
