package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.files.SipHash;

/** What a replica keeps of the first use of an unordered id, so that it needs no archive to answer a reuse. A scan reuses one instance. */
final class ClaimDigest {
    /** No space has this bit different from its sign, so the hash's input differs from that of every {@link IdKey#hash}. */
    private static final long SPACE_MASK = 1L << 62;

    long position;
    long timeMillis;
    int outcome;
    /** 64 keyed bits of the id, which are independent of the 56 in a run. */
    long idHash;
    /** 64 keyed bits of the operation. */
    long contentHash;

    static long hashId(SipHash hasher, long space, long high, long low) {
        return hasher.hashLongs(space ^ SPACE_MASK, high, low);
    }

    /** Returns a hash of all fields. A file's layout has the sum of these. */
    long hashEntry() {
        return BitMixer.mix(
                BitMixer.mix(BitMixer.mix(BitMixer.mix(position + idHash) + timeMillis) + outcome) + contentHash);
    }
}
