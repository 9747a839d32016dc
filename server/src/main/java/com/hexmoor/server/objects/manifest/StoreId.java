package com.hexmoor.server.objects.manifest;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;

/**
 * The random number that identifies a store. A URL cannot: one store can have several, and one path can name a different volume on
 * each machine. Methods block, and throw ArchiveException.
 */
public final class StoreId {
    public static final String KEY = "store-id";
    public static final long NONE = 0;

    private static final String PROBE_KEY = "store-id.probe";

    private StoreId() {}

    /** Returns NONE if the object is missing or damaged. */
    public static long read(Archive store) {
        ByteReader payload = ChecksummedObjects.read(store, KEY);
        return payload == null || payload.getRemaining() != Long.BYTES ? NONE : payload.readLong();
    }

    /** Gives newId to a store without an intact id, and returns the store's id. */
    public static long readOrCreate(Archive store, long newId) {
        long id = read(store);
        if (id != NONE) {
            return id;
        }
        ByteWriter payload = new ByteWriter().writeLong(newId);
        ChecksummedObjects.create(store, KEY, payload);
        if (read(store) == NONE) {
            requireReadableStore(store, payload);
            if (read(store) == NONE) {
                ChecksummedObjects.write(store, KEY, payload);
            }
        }
        return read(store);
    }

    /** While every read of a store fails, an intact id looks damaged, and must not be replaced. */
    private static void requireReadableStore(Archive store, ByteWriter payload) {
        ChecksummedObjects.write(store, PROBE_KEY, payload);
        boolean isReadable = ChecksummedObjects.read(store, PROBE_KEY) != null;
        store.delete(PROBE_KEY);
        if (!isReadable) {
            throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, KEY, null);
        }
    }
}
