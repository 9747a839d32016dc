package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Sorted, disjoint ranges of claimed ids, as a replica stores them and sends them to gateways. Immutable. */
public final class IdRanges {
    public static final IdRanges EMPTY = new IdRanges(new long[0]);

    /** The fields of a range: its domain, the high and low halves of its first and last id, and its count of ids. */
    public static final int FIELD_COUNT = 6;

    /** A range of this domain is the only one of its set, and contains every id of every domain. It counts as a random domain. */
    public static final long EVERY_DOMAIN = Long.MAX_VALUE - 2;

    public static final IdRanges ALL = new IdRanges(new long[] {EVERY_DOMAIN, 0, 0, -1, -1, 0});

    private static final int RANDOM_UUID = 1;
    private static final int ORDERED_UUID = 2;

    /** The fields of all ranges, in one array so that a lookup misses the cache only once or twice. */
    private final long[] fields;

    private final long lastDomain;

    /** The caller must not change fields afterwards. */
    public IdRanges(long[] fields) {
        this.fields = fields;
        lastDomain = fields.length == 0 ? Long.MIN_VALUE : fields[fields.length - FIELD_COUNT];
    }

    /**
     * Returns the set of ids within which intervals are formed. A space has one domain for UUIDs of version 4, one for
     * version 7 and one for all other ids, so a principal's random UUIDs never cover its ordered ids.
     */
    public static long getDomain(long space, long high, long low) {
        int variantAndVersion = (int) (((low >>> 62) << 4) | ((high >>> 12) & 0xF));
        int format = switch (variantAndVersion) {
            case 0x24 -> RANDOM_UUID;
            case 0x27 -> ORDERED_UUID;
            default -> 0;
        };
        return (space << 2) | format;
    }

    public static boolean isRandomDomain(long domain) {
        return (domain & 3) == RANDOM_UUID;
    }

    public static int compareIds(long high, long low, long otherHigh, long otherLow) {
        return high == otherHigh ? Long.compareUnsigned(low, otherLow) : Long.compareUnsigned(high, otherHigh);
    }

    public static IdRanges decode(ByteReader in) {
        long[] fields = new long[FIELD_COUNT * in.readCount()];
        long high = 0;
        long low = 0;
        for (int offset = 0; offset < fields.length; ) {
            fields[offset++] = in.readSignedVarint();
            for (int bound = 0; bound < 2; bound++) {
                high += in.readSignedVarint();
                low += in.readSignedVarint();
                fields[offset++] = high;
                fields[offset++] = low;
            }
            fields[offset++] = in.readVarint();
        }
        return new IdRanges(fields);
    }

    /** Each id is relative to the one before it. */
    public void encode(ByteWriter out) {
        out.writeVarint(getCount());
        long high = 0;
        long low = 0;
        for (int offset = 0; offset < fields.length; ) {
            out.writeSignedVarint(fields[offset++]);
            for (int bound = 0; bound < 2; bound++) {
                out.writeSignedVarint(fields[offset] - high).writeSignedVarint(fields[offset + 1] - low);
                high = fields[offset++];
                low = fields[offset++];
            }
            out.writeVarint(fields[offset++]);
        }
    }

    public int getCount() {
        return fields.length / FIELD_COUNT;
    }

    public long[] copyFields() {
        return fields.clone();
    }

    public boolean containsEveryId() {
        return lastDomain == EVERY_DOMAIN;
    }

    public boolean contains(long domain, long high, long low) {
        return findRange(domain, high, low) >= 0;
    }

    /** Returns the index of the range that contains the id, or -1. */
    public int findRange(long domain, long high, long low) {
        if (domain > lastDomain) {
            return -1;
        }
        if (containsEveryId()) {
            return 0;
        }
        // Finds the first range that does not end before the id.
        int index = 0;
        for (int limit = getCount(); index < limit; ) {
            int middle = (index + limit) >>> 1;
            int offset = FIELD_COUNT * middle;
            boolean endsBefore = fields[offset] == domain
                    ? compareIds(fields[offset + 3], fields[offset + 4], high, low) < 0
                    : fields[offset] < domain;
            if (endsBefore) {
                index = middle + 1;
            } else {
                limit = middle;
            }
        }
        int offset = FIELD_COUNT * index;
        return offset < fields.length
                        && fields[offset] == domain
                        && compareIds(fields[offset + 1], fields[offset + 2], high, low) <= 0
                ? index
                : -1;
    }
}
