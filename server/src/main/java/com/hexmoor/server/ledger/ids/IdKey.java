package com.hexmoor.server.ledger.ids;

/**
 * What an operation claims: 128 bits within a space, such as a principal.
 *
 * @param hash a well-mixed function of the other fields
 */
public record IdKey(long hash, long space, long high, long low) {
    private static final int RANDOM_UUID = 1;
    private static final int ORDERED_UUID = 2;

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

    static boolean isRandomDomain(long domain) {
        return (domain & 3) == RANDOM_UUID;
    }

    static int getTag(long domain) {
        return (int) ((domain * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - IdSource.TAG_BITS));
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof IdKey key && key.space == space && key.high == high && key.low == low;
    }
}
