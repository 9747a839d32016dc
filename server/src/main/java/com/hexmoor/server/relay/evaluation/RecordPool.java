package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.scheduling.IdAllocator;
import java.util.Arrays;

/**
 * Records of one size in a single array, each named by a positive handle. Records that are allocated together are adjacent, and a backlog costs the collector nothing.
 */
public abstract class RecordPool {
    /** The handle of no record. */
    public static final int NONE = 0;

    private static final int INITIAL_CAPACITY = 16;

    private final int recordBytes;
    private IdAllocator ids = new IdAllocator();
    private byte[] bytes;

    RecordPool(int recordBytes) {
        this.recordBytes = recordBytes;
        bytes = new byte[INITIAL_CAPACITY * recordBytes];
    }

    final int getRecordCount() {
        return ids.getUsedCount();
    }

    public final void releaseAllRecords() {
        ids = new IdAllocator();
    }

    /** Returns a record with unspecified content. Its handle is its offset. */
    final int allocateRecord() {
        int handle = ids.allocateId() * recordBytes;
        if (handle + recordBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.addExact(handle, handle / 2));
        }
        return handle;
    }

    final void releaseRecord(int handle) {
        ids.releaseId(handle / recordBytes);
    }

    /** Returns a new record with the content of one in source. */
    final int copyRecord(RecordPool source, int sourceHandle) {
        int handle = allocateRecord();
        System.arraycopy(source.bytes, sourceHandle, bytes, handle, recordBytes);
        return handle;
    }

    final long getLong(int offset) {
        return Bytes.getLong(bytes, offset);
    }

    final void putLong(int offset, long value) {
        Bytes.putLong(bytes, offset, value);
    }

    final int getInt(int offset) {
        return Bytes.getInt(bytes, offset);
    }

    final void putInt(int offset, int value) {
        Bytes.putInt(bytes, offset, value);
    }

    final int getByte(int offset) {
        return bytes[offset];
    }

    final void putByte(int offset, int value) {
        bytes[offset] = (byte) value;
    }
}
