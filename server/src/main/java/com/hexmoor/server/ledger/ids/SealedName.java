package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.Archive;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The name of a sealed partition or summary, locally and in the archive: its first and last position, and a hash of its
 * content. Replicas that agree on the content therefore share one object, and those that do not never conflict.
 */
record SealedName(String text) implements Comparable<SealedName> {
    static final String PARTITION = "partition";
    static final String SUMMARY = "summary";

    private static final Pattern SYNTAX = Pattern.compile("(\\p{XDigit}{16}-){2}\\p{XDigit}{32}\\.(partition|summary)");
    private static final int LAST_POSITION_INDEX = 17;
    private static final int HASH_INDEX = 34;
    private static final int HASH_BYTES = 16;
    /** Below the size at which arrays are allocated in the old generation. */
    private static final int READ_BYTES = 192 << 10;

    static SealedName create(long firstPosition, long lastPosition, IdFile file, String extension) {
        String hash = hashContent(file, file.handle.getSize());
        return new SealedName("%016x-%016x-%s.%s".formatted(firstPosition, lastPosition, hash, extension));
    }

    static boolean isValid(String text) {
        return SYNTAX.matcher(text).matches();
    }

    static SealedName decode(ByteReader in) {
        return new SealedName(in.readString());
    }

    void encode(ByteWriter out) {
        out.writeString(text);
    }

    long getFirstPosition() {
        return HexFormat.fromHexDigitsToLong(text, 0, LAST_POSITION_INDEX - 1);
    }

    long getLastPosition() {
        return HexFormat.fromHexDigitsToLong(text, LAST_POSITION_INDEX, HASH_INDEX - 1);
    }

    boolean isPartition() {
        return text.endsWith(PARTITION);
    }

    boolean matchesHash(Sha256 hash) {
        return text.regionMatches(HASH_INDEX, hash.toString(), 0, 2 * HASH_BYTES);
    }

    /** Reads the first size bytes in order, and returns whether they have this name's hash. */
    boolean matchesContent(IdLayout.PageReader reader, long size) {
        return text.startsWith(hashContent(reader, size), HASH_INDEX);
    }

    /** Returns whether the pieces that source passes to its argument, in order, have this name's hash. */
    boolean matchesPieces(Consumer<Archive.PieceConsumer> source) {
        return text.startsWith(hashPieces(source), HASH_INDEX);
    }

    /** Orders by last position, which is the order of creation. */
    @Override
    public int compareTo(SealedName other) {
        int order = Long.compare(getLastPosition(), other.getLastPosition());
        return order == 0 ? text.compareTo(other.text) : order;
    }

    static String hashContent(IdLayout.PageReader reader, long size) {
        byte[] bytes = new byte[(int) Math.min(size, READ_BYTES)];
        return hashPieces(consumer -> {
            for (long offset = 0; offset < size; offset += bytes.length) {
                int length = (int) Math.min(bytes.length, size - offset);
                reader.read(offset, bytes, length);
                consumer.acceptPiece(offset, bytes, length);
            }
        });
    }

    private static String hashPieces(Consumer<Archive.PieceConsumer> source) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK lacks SHA-256", exception);
        }
        source.accept((_, piece, length) -> digest.update(piece, 0, length));
        return HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES);
    }
}
