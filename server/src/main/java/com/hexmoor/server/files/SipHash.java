package com.hexmoor.server.files;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.cluster.ClusterConfig;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** SipHash-1-3, without allocation. A client that lacks the key cannot choose values that collide. */
public record SipHash(long key0, long key1) {
    /** Returns the same function on every node of cluster. */
    public static SipHash create(ClusterConfig cluster) {
        UUID digest = UUID.nameUUIDFromBytes(cluster.getHashSecret().getBytes(StandardCharsets.UTF_8));
        return new SipHash(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
    }

    public static SipHash decode(ByteReader in) {
        return new SipHash(in.readLong(), in.readLong());
    }

    public void encode(ByteWriter out) {
        out.writeLong(key0).writeLong(key1);
    }

    public long hashLong(long value) {
        return hashWords(1, value, 0, 0);
    }

    public long hashLongs(long first, long second, long third) {
        return hashWords(3, first, second, third);
    }

    /** Separate from the hashes of longs, whose rounds the compiler unrolls. */
    public long hashBytes(byte[] bytes, int offset, int length) {
        int wordCount = length / Long.BYTES;
        long lastWord = (long) length << 56;
        for (int index = wordCount * Long.BYTES; index < length; index++) {
            lastWord |= (bytes[offset + index] & 0xFFL) << (index % Long.BYTES * Byte.SIZE);
        }
        long v0 = key0 ^ 0x736F6D6570736575L;
        long v1 = key1 ^ 0x646F72616E646F6DL;
        long v2 = key0 ^ 0x6C7967656E657261L;
        long v3 = key1 ^ 0x7465646279746573L;
        for (int round = 0; round < wordCount + 4; round++) {
            long word = 0;
            if (round < wordCount) {
                word = Bytes.getLong(bytes, offset + round * Long.BYTES);
            } else if (round == wordCount) {
                word = lastWord;
            } else if (round == wordCount + 1) {
                v2 ^= 0xFF;
            }
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private long hashWords(int wordCount, long first, long second, long third) {
        long v0 = key0 ^ 0x736F6D6570736575L;
        long v1 = key1 ^ 0x646F72616E646F6DL;
        long v2 = key0 ^ 0x6C7967656E657261L;
        long v3 = key1 ^ 0x7465646279746573L;
        // One round for each word, one for the length, and three final ones.
        for (int round = 0; round < wordCount + 4; round++) {
            long word = 0;
            if (round < wordCount) {
                word = round == 0 ? first : round == 1 ? second : third;
            } else if (round == wordCount) {
                word = ((long) wordCount * Long.BYTES) << 56;
            } else if (round == wordCount + 1) {
                v2 ^= 0xFF;
            }
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }
}
