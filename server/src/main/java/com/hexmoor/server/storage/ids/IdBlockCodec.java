package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;

/**
 * The payload of a block of an {@link IdRun}: sorted entries, each a bit-packed difference from the previous key and
 * from the block's lowest location. docs/storage.md gives the layout.
 */
final class IdBlockCodec {
    /** Decoding and encoding access whole longs, up to this many bytes past the payload. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final int FIRST_KEY_OFFSET = 0;
    private static final int BASE_LOCATION_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;
    private static final int KEY_BITS_OFFSET = 20;
    private static final int LOCATION_BITS_OFFSET = 21;
    private static final int ENTRIES_OFFSET = 22;

    private IdBlockCodec() {}

    /** Appends the sorted entries in [fromIndex, toIndex), which must not be empty, to output. */
    static void encode(IdEntries entries, int fromIndex, int toIndex, ByteWriter output) {
        long[] keys = entries.keys;
        long[] locations = entries.locations;
        long gapUnion = 0;
        long minLocation = locations[fromIndex];
        long maxLocation = minLocation;
        for (int index = fromIndex + 1; index < toIndex; index++) {
            gapUnion |= keys[index] - keys[index - 1];
            minLocation = Math.min(minLocation, locations[index]);
            maxLocation = Math.max(maxLocation, locations[index]);
        }
        int keyBits = Long.SIZE - Long.numberOfLeadingZeros(gapUnion);
        int locationBits = Long.SIZE - Long.numberOfLeadingZeros(maxLocation - minLocation);
        int packedBytes = Math.ceilDiv((toIndex - fromIndex) * (keyBits + locationBits), Byte.SIZE);
        int start = output.reserve(ENTRIES_OFFSET + packedBytes + PADDING_BYTES);
        output.truncate(output.getLength() - PADDING_BYTES);
        byte[] bytes = output.getArray();
        Bytes.putLong(bytes, start + FIRST_KEY_OFFSET, keys[fromIndex]);
        Bytes.putLong(bytes, start + BASE_LOCATION_OFFSET, minLocation);
        Bytes.putInt(bytes, start + COUNT_OFFSET, toIndex - fromIndex);
        bytes[start + KEY_BITS_OFFSET] = (byte) keyBits;
        bytes[start + LOCATION_BITS_OFFSET] = (byte) locationBits;

        // pending holds the last partial byte; with a field of 48 bits it still fits a long.
        int offset = start + ENTRIES_OFFSET;
        long pending = 0;
        int pendingBits = 0;
        long previousKey = keys[fromIndex];
        for (int index = fromIndex; index < toIndex; index++) {
            pending |= (keys[index] - previousKey) << pendingBits;
            previousKey = keys[index];
            Bytes.putLong(bytes, offset, pending);
            pendingBits += keyBits;
            offset += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;

            pending |= (locations[index] - minLocation) << pendingBits;
            Bytes.putLong(bytes, offset, pending);
            pendingBits += locationBits;
            offset += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
    }

    /** Appends the entries with keys in [fromKey, toKey) of the payload at start to into. */
    static void decode(byte[] bytes, int start, long fromKey, long toKey, IdEntries into) {
        int entryCount = Bytes.getInt(bytes, start + COUNT_OFFSET);
        int keyBits = bytes[start + KEY_BITS_OFFSET];
        int locationBits = bytes[start + LOCATION_BITS_OFFSET];
        long keyMask = (1L << keyBits) - 1;
        long locationMask = (1L << locationBits) - 1;
        long baseLocation = Bytes.getLong(bytes, start + BASE_LOCATION_OFFSET);
        long key = Bytes.getLong(bytes, start + FIRST_KEY_OFFSET);
        into.ensureSpace(entryCount);
        long[] keys = into.keys;
        long[] locations = into.locations;
        int count = into.count;
        int base = start + ENTRIES_OFFSET;
        for (int index = 0, bit = 0; index < entryCount; index++, bit += keyBits + locationBits) {
            key += readBits(bytes, base, bit) & keyMask;
            if (key >= toKey) {
                break;
            }
            if (key >= fromKey) {
                keys[count] = key;
                locations[count++] = baseLocation + (readBits(bytes, base, bit + keyBits) & locationMask);
            }
        }
        into.count = count;
    }

    private static long readBits(byte[] bytes, int base, int bit) {
        return Bytes.getLong(bytes, base + (bit >>> 3)) >>> (bit & 7);
    }
}
