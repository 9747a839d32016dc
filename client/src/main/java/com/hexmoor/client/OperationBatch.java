package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.SubmitFrame;
import java.util.Arrays;

/**
 * A reusable buffer of encoded operations for the bulk API, each with a tag of the caller's choice that its result
 * repeats. It allocates nothing per operation, and is not thread-safe.
 */
public final class OperationBatch {
    private final ByteWriter items;
    private int[] endOffsets;
    private long[] tags;
    private int count;

    public OperationBatch() {
        this(4, 256);
    }

    OperationBatch(int operationCapacity, int byteCapacity) {
        items = new ByteWriter(byteCapacity);
        endOffsets = new int[operationCapacity];
        tags = new long[operationCapacity];
    }

    /** Adds an operation whose ledgers are indexes of {@link HexmoorClient#getLedgers()}. */
    public void add(Operation operation, long tag) {
        SubmitFrame.writeOperation(items, operation);
        addItem(items.getLength(), tag);
    }

    public int getCount() {
        return count;
    }

    public void clear() {
        items.clear();
        count = 0;
    }

    long getTag(int index) {
        return tags[index];
    }

    void setTag(int index, long tag) {
        tags[index] = tag;
    }

    /** Returns the encoded size of the operations in [start, end). */
    int getByteCount(int start, int end) {
        return getOffset(end) - getOffset(start);
    }

    /** Appends the operations in [start, end) to out, as the items of a {@link SubmitFrame}. */
    void writeItems(int start, int end, ByteWriter out) {
        out.writeBytes(items.getArray(), getOffset(start), getByteCount(start, end));
    }

    /** Appends source's operations in [start, end). */
    void addRange(OperationBatch source, int start, int end) {
        int shift = items.getLength() - source.getOffset(start);
        source.writeItems(start, end, items);
        for (int index = start; index < end; index++) {
            addItem(source.endOffsets[index] + shift, source.tags[index]);
        }
    }

    private int getOffset(int index) {
        return index == 0 ? 0 : endOffsets[index - 1];
    }

    private void addItem(int endOffset, long tag) {
        if (count == tags.length) {
            endOffsets = Arrays.copyOf(endOffsets, count * 2 + 1);
            tags = Arrays.copyOf(tags, count * 2 + 1);
        }
        endOffsets[count] = endOffset;
        tags[count++] = tag;
    }
}
