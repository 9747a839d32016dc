package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Log cursors by position, at which a sibling's catch-up can stop and continue from the log. Each is valid on every
 * replica, but replicas see different ones, so they are stored outside the segments. Thread-safe.
 */
final class MarkList {
    private final TreeMap<Long, LogCursor> marksByPosition = new TreeMap<>();

    /** Execution reads it after each slice, where a lock would wait for all pending stores. */
    private volatile int count;

    int getCount() {
        return count;
    }

    synchronized void add(LogCursor mark) {
        marksByPosition.put(mark.position(), mark);
        count = marksByPosition.size();
    }

    /** No other thread may be using other. */
    synchronized void addAll(MarkList other) {
        marksByPosition.putAll(other.marksByPosition);
        count = marksByPosition.size();
    }

    synchronized @Nullable LogCursor findAtOrAfter(long position) {
        var entry = marksByPosition.ceilingEntry(position);
        return entry == null ? null : entry.getValue();
    }

    synchronized @Nullable LogCursor findAtOrBefore(long position) {
        var entry = marksByPosition.floorEntry(position);
        return entry == null ? null : entry.getValue();
    }

    synchronized List<LogCursor> listMarks() {
        return List.copyOf(marksByPosition.values());
    }

    synchronized void removeThrough(long position) {
        marksByPosition.headMap(position, true).clear();
        count = marksByPosition.size();
    }

    /** Encodes the marks in [fromPosition, throughPosition]. */
    synchronized void encode(long fromPosition, long throughPosition, ByteWriter out) {
        var marks = marksByPosition
                .subMap(fromPosition, true, throughPosition, true)
                .values();
        out.writeVarint(marks.size());
        marks.forEach(mark -> mark.encodeWithInputHash(out));
    }

    void addEncoded(ByteReader in) {
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(LogCursor.decodeWithInputHash(in));
        }
    }
}
