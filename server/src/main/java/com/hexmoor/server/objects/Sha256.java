package com.hexmoor.server.objects;

import com.google.protobuf.ByteString;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 hash. */
public record Sha256(ByteString bytes) {
    public static final int BYTE_COUNT = 32;

    /** Throws CorruptDataException unless bytes has a hash's length. */
    public Sha256 {
        if (bytes.size() != BYTE_COUNT) {
            throw new CorruptDataException("a SHA-256 hash has length=" + bytes.size() + ", expected=" + BYTE_COUNT);
        }
    }

    public static Sha256 compute(byte[] content) {
        return compute(content, 0, content.length);
    }

    public static Sha256 compute(byte[] content, int offset, int length) {
        MessageDigest digest = createDigest();
        digest.update(content, offset, length);
        return finishDigest(digest);
    }

    /** Reads all of file. */
    public static Sha256 compute(DiskFile file) {
        MessageDigest digest = createDigest();
        ContentHasher.readPieces(file, file.getSize(), (_, piece, length) -> digest.update(piece, 0, length));
        return finishDigest(digest);
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK lacks SHA-256", exception);
        }
    }

    public static Sha256 finishDigest(MessageDigest digest) {
        return new Sha256(ByteString.copyFrom(digest.digest()));
    }

    /** Reverses {@link #toString}. */
    public static Sha256 parseHex(String text) {
        return new Sha256(ByteString.copyFrom(HexFormat.of().parseHex(text)));
    }

    /** Returns 64 lowercase hexadecimal digits. */
    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
