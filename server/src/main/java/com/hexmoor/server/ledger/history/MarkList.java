package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Log cursors by position, at which a sibling's catch-up can stop and continue from the log. Each is valid on every
 * replica, but replicas see different ones, so they are stored outside the segments. Thread-safe.
 */
final class MarkList {
    private static final Comparator<LogCursor> POSITION_ORDER = Comparator.comparingLong(LogCursor::position);

    /** In ascending order of distinct positions. Execution only appends, which in a tree would miss the cache at each level. */
    private final List<LogCursor> marks = new ArrayList<>();

    synchronized int getCount() {
        return marks.size();
    }

    /** Replaces any mark at the same position. */
    synchronized void add(LogCursor mark) {
        int index = marks.isEmpty() || marks.getLast().position() < mark.position()
                ? ~marks.size()
                : findIndex(mark.position());
        if (index >= 0) {
            marks.set(index, mark);
        } else {
            marks.add(~index, mark);
        }
    }

    /** No other thread may be using other. */
    synchronized void addAll(MarkList other) {
        other.marks.forEach(this::add);
    }

    synchronized @Nullable LogCursor findAtOrAfter(long position) {
        int index = countBefore(position);
        return index == marks.size() ? null : marks.get(index);
    }

    synchronized @Nullable LogCursor findAtOrBefore(long position) {
        int count = countThrough(position);
        return count == 0 ? null : marks.get(count - 1);
    }

    synchronized List<LogCursor> listMarks() {
        return List.copyOf(marks);
    }

    synchronized void removeThrough(long position) {
        marks.subList(0, countThrough(position)).clear();
    }

    /** Encodes the marks in [fromPosition, throughPosition]. */
    synchronized void encode(long fromPosition, long throughPosition, ByteWriter out) {
        List<LogCursor> selected = marks.subList(countBefore(fromPosition), countThrough(throughPosition));
        out.writeVarint(selected.size());
        selected.forEach(mark -> mark.encodeWithInputHash(out));
    }

    void addEncoded(ByteReader in) {
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(LogCursor.decodeWithInputHash(in));
        }
    }

    private int countBefore(long position) {
        int index = findIndex(position);
        return index >= 0 ? index : ~index;
    }

    private int countThrough(long position) {
        int index = findIndex(position);
        return index >= 0 ? index + 1 : ~index;
    }

    /** See {@link Collections#binarySearch}. */
    private int findIndex(long position) {
        return Collections.binarySearch(marks, new LogCursor(position, 0), POSITION_ORDER);
    }
}
