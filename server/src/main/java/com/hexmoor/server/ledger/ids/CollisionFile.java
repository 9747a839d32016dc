package com.hexmoor.server.ledger.ids;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A temporary file of longs that holds sets of {@link CollidingIds}. After {@link #close} it reads as zeros. Thread-safe. */
final class CollisionFile {
    private static final int ZERO_FILL_LONGS = 1024;

    /** The complete sets, by the name of their id file and their key. */
    final Map<String, CollidingIds> sets = new ConcurrentHashMap<>();

    private final IdFile file;
    /** Index 0 is unused, so that it can mean "none". */
    private long endIndex = 1;

    private boolean isClosed;

    CollisionFile(IdDirectory directory) {
        file = directory.createFile("collisions.tmp");
        directory.deleteFile(file.name);
        writeLongs(0, new long[1]);
    }

    /** Returns the index of the first value. */
    synchronized long appendLongs(long[] values) {
        writeLongs(endIndex, values);
        endIndex += values.length;
        return endIndex - values.length;
    }

    /** Returns the index of the first zero. */
    synchronized long appendZeros(long zeroCount) {
        long startIndex = endIndex;
        for (long remaining = zeroCount; remaining > 0; remaining -= ZERO_FILL_LONGS) {
            appendLongs(new long[(int) Math.min(remaining, ZERO_FILL_LONGS)]);
        }
        return startIndex;
    }

    synchronized void writeLongs(long index, long[] values) {
        if (!isClosed) {
            var bytes = new byte[values.length * Long.BYTES];
            ByteBuffer.wrap(bytes).asLongBuffer().put(values);
            file.handle.write(index * Long.BYTES, bytes, 0, bytes.length);
        }
    }

    synchronized long[] readLongs(long index, int valueCount) {
        var values = new long[valueCount];
        if (!isClosed) {
            var bytes = new byte[valueCount * Long.BYTES];
            file.read(index * Long.BYTES, bytes, bytes.length);
            ByteBuffer.wrap(bytes).asLongBuffer().get(values);
        }
        return values;
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            sets.clear();
            file.release();
        }
    }
}
