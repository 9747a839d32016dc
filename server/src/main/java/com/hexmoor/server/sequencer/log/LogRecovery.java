package com.hexmoor.server.sequencer.log;

import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Verifies every segment file at start and keeps the longest usable log: committed segments, possibly with gaps between
 * them, and then one unbroken chain of entries. A torn tail cannot be told from damage there; the restart rule makes
 * cutting both safe.
 *
 * <p>An earlier version of a file can hold intact entries that never committed. An entry therefore counts as committed
 * only by a commit index or a commit marker that follows it in the same checksum chain.
 */
final class LogRecovery {
    /** Segments of which each is the successor of the one before. */
    private static final class Chain {
        final List<Segment> segments = new ArrayList<>();
        long commitIndex;

        /** After a gap, only a committed start state can rebuild the state. */
        boolean hasUsableStart() {
            return segments.getFirst().getFirstIndex() <= Math.max(1, commitIndex);
        }
    }

    private final LogFiles files;
    private final List<Chain> chains = new ArrayList<>();
    private final List<Segment> segments = new ArrayList<>();
    private final Set<Segment> segmentsWithoutHeader = new HashSet<>();
    private final NavigableMap<Long, String> discardReasons = new TreeMap<>();
    private final ArrayDeque<Segment> uncountedSegments = new ArrayDeque<>();
    private final long compactionThresholdBytes;
    private long indexBytes;

    private long commitIndex;

    LogRecovery(NodeRuntime runtime, LogFiles files, long compactionThresholdBytes) {
        this.files = files;
        this.compactionThresholdBytes = compactionThresholdBytes;
        // Nothing is deleted until every header has been checked, since the directory may be another cluster's.
        files.listSegments().forEach(this::scanSegment);
        chains.reversed().forEach(this::selectSegments);
        // The previous process may have stopped before the fsync of an entry or a marker.
        segments.forEach(segment -> segment.getFile().sync());
        // The markers come first: a discarded segment may be their proof, and a new header makes them mandatory.
        for (Segment segment : segments) {
            if (segment.isSealed() && segment.getLastIndex() <= commitIndex && !segment.hasCommitMarker) {
                files.writeCommitMarker(segment, segment.getByteCount(), segment.getLastChecksum());
                segment.hasCommitMarker = true;
            }
        }
        segments.stream().filter(segmentsWithoutHeader::contains).forEach(files::writeHeader);
        files.sync();
        discardReasons.descendingMap().forEach((firstIndex, reason) -> {
            runtime.log(Level.WARNING, "log_segment_discarded", "first_index", firstIndex, "reason", reason);
            files.deleteSegment(firstIndex);
        });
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
                entries.addAll(files.readSegment(segment.getFile(), segment.getFirstIndex())
                        .entries());
            }
        }
        return entries;
    }

    private void scanSegment(long firstIndex) {
        DiskFile file = files.openSegment(firstIndex);
        LogFiles.SegmentContent content = files.readSegment(file, firstIndex);
        if (content.entries().isEmpty()) {
            file.close();
            discardReasons.put(firstIndex, "no intact first entry");
            return;
        }
        Segment segment = Segment.createIndex(content.entries());
        segment.setFile(file);
        segment.hasCommitMarker = content.hasCommitMarker();
        if (content.header() == null) {
            segmentsWithoutHeader.add(segment);
        }
        if (chains.isEmpty() || !segment.isSuccessorOf(chains.getLast().segments.getLast())) {
            chains.add(new Chain());
        }
        Chain chain = chains.getLast();
        chain.segments.add(segment);
        for (LogEntry entry : content.entries()) {
            chain.commitIndex =
                    Math.max(chain.commitIndex, segment.hasCommitMarker ? entry.getIndex() : entry.getCommitIndex());
        }
        uncountedSegments.add(segment);
        if (chain.hasUsableStart()) {
            compactIndexesBefore(Math.min(chain.commitIndex, segment.getFirstIndex()));
        }
    }

    /** Bounds the heap for the segments before the committed limitIndex, which are never replayed or truncated. */
    private void compactIndexesBefore(long limitIndex) {
        while (uncountedSegments.getFirst().getLastIndex() < limitIndex) {
            Segment segment = uncountedSegments.removeFirst();
            if (indexBytes + segment.getIndexBytes() > compactionThresholdBytes) {
                segment.compactIndex();
            }
            indexBytes += segment.getIndexBytes();
        }
    }

    /** Keeps the newest usable chain whole, and the committed segments of the earlier ones. */
    private void selectSegments(Chain chain) {
        if (!segments.isEmpty()) {
            chain.segments.reversed().forEach(segment -> selectEarlierSegment(segment, chain.commitIndex));
        } else if (chain.hasUsableStart()) {
            segments.addAll(chain.segments);
            commitIndex = chain.commitIndex;
        } else {
            chain.segments.forEach(segment -> discardSegment(segment, "does not follow the previous segment"));
        }
    }

    private void selectEarlierSegment(Segment segment, long chainCommitIndex) {
        Segment next = segments.getFirst();
        if (!segment.isSealed()) {
            discardSegment(segment, "damaged or incomplete");
        } else if (segment.getLastIndex() + 1 >= next.getFirstIndex() && !next.isSuccessorOf(segment)) {
            discardSegment(segment, "contradicts the next segment");
        } else if (segment.getLastIndex() > chainCommitIndex) {
            discardSegment(segment, "not known to be committed");
        } else {
            segments.addFirst(segment);
        }
    }

    private void discardSegment(Segment segment, String reason) {
        segment.release();
        discardReasons.put(segment.getFirstIndex(), reason);
    }
}
