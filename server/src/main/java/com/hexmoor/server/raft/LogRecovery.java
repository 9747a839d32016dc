package com.hexmoor.server.raft;

import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies every segment file at start and keeps the longest usable log: complete segments, possibly with gaps between
 * them, and then the intact prefix of the last one. A torn tail cannot be told from damage there; the restart rule
 * makes cutting both safe.
 */
final class LogRecovery {
    private final NodeRuntime runtime;
    private final LogFiles files;
    private final List<Segment> segments = new ArrayList<>();
    private long commitIndex;

    LogRecovery(NodeRuntime runtime, LogFiles files) {
        this.runtime = runtime;
        this.files = files;
        // Nothing is deleted until every header has been checked, since the directory may be another cluster's.
        List<Long> unusable = new ArrayList<>();
        for (long firstIndex : files.listSegments()) {
            if (!scanSegment(firstIndex)) {
                unusable.add(firstIndex);
            }
        }
        unusable.forEach(firstIndex -> discardFile(firstIndex, "no intact first entry"));
        for (int count = countUsableSegments(); segments.size() > count; ) {
            discardSegment(segments.size() - 1, "does not follow the previous segment");
        }
        for (int slot = segments.size() - 2; slot >= 0; slot--) {
            if (!segments.get(slot).isSealed()) {
                discardSegment(slot, "damaged or incomplete");
            }
        }
        if (segments.isEmpty()) {
            commitIndex = 0;
        } else {
            segments.getLast().getFile().sync();
            commitIndex = Math.min(commitIndex, segments.getLast().getLastIndex());
        }
    }

    List<Segment> getSegments() {
        return segments;
    }

    /** Returns a lower bound of the commit index. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the entries from the start of the segment that holds the commit index, which rebuild the state. */
    List<LogEntry> readTail() {
        var entries = new ArrayList<LogEntry>();
        for (Segment segment : segments) {
            if (segment.getLastIndex() >= commitIndex) {
                entries.addAll(files.readSegment(segment.getFile(), segment.getFirstIndex()));
            }
        }
        return entries;
    }

    private boolean scanSegment(long firstIndex) {
        DiskFile file = files.openSegment(firstIndex);
        List<LogEntry> entries = files.readSegment(file, firstIndex);
        if (entries.isEmpty()) {
            file.close();
            return false;
        }
        Segment segment = Segment.createIndex(entries);
        segment.setFile(file);
        segments.add(segment);
        for (LogEntry entry : entries) {
            commitIndex = Math.max(commitIndex, entry.getCommitIndex());
        }
        return true;
    }

    /** A segment after a gap needs a committed snapshot, since its predecessor could not rebuild the state. */
    private int countUsableSegments() {
        for (int slot = 0; slot < segments.size(); slot++) {
            Segment segment = segments.get(slot);
            long previousIndex = slot == 0 ? 0 : segments.get(slot - 1).getLastIndex();
            int previousChecksum = slot == 0 ? 0 : segments.get(slot - 1).getChecksum(previousIndex);
            boolean isUsable = segment.getFirstIndex() > previousIndex + 1
                    ? segment.getFirstIndex() <= commitIndex
                    : segment.getFirstIndex() == previousIndex + 1 && segment.getPreviousChecksum() == previousChecksum;
            if (!isUsable) {
                return slot;
            }
        }
        return segments.size();
    }

    private void discardSegment(int slot, String reason) {
        Segment segment = segments.remove(slot);
        segment.release();
        discardFile(segment.getFirstIndex(), reason);
    }

    private void discardFile(long firstIndex, String reason) {
        runtime.log(Level.WARNING, "log_segment_discarded", "first_index", firstIndex, "reason", reason);
        files.deleteSegment(firstIndex);
    }
}
