package com.hexmoor.server.files;

import java.util.Arrays;

/**
 * Computes {@link SipHash#hashLongs} for many inputs. Each round is one loop over the inputs, which the compiler vectorizes. An instance is
 * scratch space for one thread.
 */
public final class SipHashBatch {
    private static final int WORD_COUNT = 3;
    private static final int LANE_COUNT = 128;

    /** The loops' setup costs more than fewer inputs gain. */
    private static final int MIN_VECTOR_COUNT = 32;

    // The columns of the state. They share one array, whose constant offsets tell the compiler that they do not
    // overlap.
    private static final int V0 = 0;
    private static final int V1 = LANE_COUNT;
    private static final int V2 = 2 * LANE_COUNT;
    private static final int V3 = 3 * LANE_COUNT;
    private static final int WORD = 4 * LANE_COUNT;

    private final SipHash hasher;
    private long[] state = {};

    public SipHashBatch(SipHash hasher) {
        this.hasher = hasher;
    }

    /** Sets the first count hashes to those of the consecutive triples in words. */
    public void hashTriples(long[] words, long[] hashes, int count) {
        int start = 0;
        for (; count - start >= MIN_VECTOR_COUNT; start += LANE_COUNT) {
            hashLanes(words, hashes, start, Math.min(LANE_COUNT, count - start));
        }
        for (int index = start; index < count; index++) {
            int offset = WORD_COUNT * index;
            hashes[index] = hasher.hashLongs(words[offset], words[offset + 1], words[offset + 2]);
        }
    }

    private void hashLanes(long[] words, long[] hashes, int start, int count) {
        if (state.length == 0) {
            state = new long[WORD + LANE_COUNT];
        }
        long[] lanes = state;
        Arrays.fill(lanes, V0, V1, hasher.key0() ^ 0x736F6D6570736575L);
        Arrays.fill(lanes, V1, V2, hasher.key1() ^ 0x646F72616E646F6DL);
        Arrays.fill(lanes, V2, V3, hasher.key0() ^ 0x6C7967656E657261L);
        Arrays.fill(lanes, V3, WORD, hasher.key1() ^ 0x7465646279746573L);
        for (int word = 0; word < WORD_COUNT; word++) {
            for (int lane = 0; lane < count; lane++) {
                lanes[WORD + lane] = words[WORD_COUNT * (start + lane) + word];
            }
            runRound(lanes);
        }
        Arrays.fill(lanes, WORD, WORD + LANE_COUNT, ((long) WORD_COUNT * Long.BYTES) << 56);
        runRound(lanes);
        Arrays.fill(lanes, WORD, WORD + LANE_COUNT, 0);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            lanes[V2 + lane] ^= 0xFF;
        }
        for (int round = 0; round < 3; round++) {
            runRound(lanes);
        }
        for (int lane = 0; lane < count; lane++) {
            hashes[start + lane] = lanes[V0 + lane] ^ lanes[V1 + lane] ^ lanes[V2 + lane] ^ lanes[V3 + lane];
        }
    }

    private static void runRound(long[] lanes) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            long word = lanes[WORD + lane];
            long v0 = lanes[V0 + lane] + lanes[V1 + lane];
            long v3 = lanes[V3 + lane] ^ word;
            long v2 = lanes[V2 + lane] + v3;
            long v1 = Long.rotateLeft(lanes[V1 + lane], 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            lanes[V0 + lane] = v0 ^ word;
            lanes[V1 + lane] = Long.rotateLeft(v1, 17) ^ v2;
            lanes[V2 + lane] = Long.rotateLeft(v2, 32);
            lanes[V3 + lane] = Long.rotateLeft(v3, 21) ^ v0;
        }
    }
}
