package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchSlice;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.BatchEntry;
import com.hexmoor.server.sequencer.state.LedgerHashes;
import com.hexmoor.server.sequencer.state.LogHasher;
import com.hexmoor.server.sequencer.state.LogSummary;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Answers FETCH_SLICE, one request at a time, reading and slicing the log off the node thread. */
final class SliceService {
    private static final int READ_STEP_BYTES = 1 << 20;
    private static final int MAX_SCANNED_STEPS = 32;
    private static final long MAX_QUEUED_BYTES = 8 << 20;

    private record Requester(int peer, int ledger, boolean isBranchCheck) {}

    /** One request in progress. The background queue changes it only while the node thread waits for that step. */
    private static final class Scan {
        final Link link;
        final int ledger;
        final Slice slice;

        LogCursor end;
        /** The ledger's hash at end, once {@link #checkInputHash} has passed. */
        long inputHash;

        int stepCount;
        int maxBytes;
        long lastUnhashedPosition;
        long requestId;
        boolean isBranchCheck;

        Scan(Link link, int ledger, LogCursor start) {
            inputHash = start.inputHash();
            this.link = link;
            this.ledger = ledger;
            slice = new Slice(start);
            end = start;
        }

        /** Adds batches until the slice has maxBytes, and returns whether they continue from the current end. */
        boolean addEntries(List<LogEntry> entries, boolean areHashed) {
            for (LogEntry entry : entries) {
                if (slice.getByteCount() >= maxBytes) {
                    break;
                }
                if (entry.getType() == SequencerState.BATCH_ENTRY) {
                    BatchEntry decoded = BatchEntry.decode(entry);
                    if (!decoded.batch().start().hasSamePrefix(end)) {
                        return false;
                    }
                    if (decoded.ledgers().get(ledger)) {
                        long sum = slice.addBatch(decoded.batch(), ledger);
                        inputHash += areHashed ? sum : 0;
                        slice.setInputHash(inputHash);
                    }
                    end = decoded.batch().end();
                }
            }
            return true;
        }
    }

    private final Raft raft;
    private final SegmentLog log;
    private final LogHasher hasher;
    private final SequencerState committedState;
    private final BackgroundQueue readQueue;
    private final int maxSliceBytes;

    /** A replica's repeated request replaces its waiting one. */
    private final LinkedHashMap<Requester, Scan> waitingScans = new LinkedHashMap<>();

    private boolean isScanning;

    SliceService(NodeRuntime runtime, Raft raft, SegmentLog log, LogHasher hasher, SequencerState committedState) {
        this.raft = raft;
        this.log = log;
        this.hasher = hasher;
        this.committedState = committedState;
        readQueue = runtime.createBackgroundQueue("slice-read");
        maxSliceBytes = runtime.getCluster().settings().get(SettingKeys.SLICE_MAX_BYTES);
    }

    /** The reply ends with the batch that brings it to maxBytes, because the replica executes it in one piece. */
    void onFetchSlice(Link link, ByteReader message) {
        int ledger = message.readVarintAsInt();
        long requestId = message.readVarint();
        FetchSlice request = SchemaMessages.parseBody(FetchSlice.parser(), message);
        var scan = new Scan(
                link, ledger, new LogCursor(request.getPosition(), request.getChecksum(), request.getInputHash()));
        scan.requestId = requestId;
        scan.lastUnhashedPosition = request.getLastUnhashedPosition();
        scan.maxBytes = Math.clamp(request.getMaxBytes(), 1, maxSliceBytes);
        scan.isBranchCheck = request.getIsBranchCheck();
        waitingScans.put(new Requester(link.getPeer(), ledger, scan.isBranchCheck), scan);
    }

    /** Starts waiting requests whose links have room, until one needs the background queue. */
    void startScans() {
        for (var scans = waitingScans.values().iterator(); !isScanning && scans.hasNext(); ) {
            Scan scan = scans.next();
            if (!scan.link.isOpen()) {
                scans.remove();
            } else if (scan.link.getQueuedBytes() <= MAX_QUEUED_BYTES) {
                scans.remove();
                startScan(scan);
            }
        }
    }

    private void startScan(Scan scan) {
        hasher.completePendingEntries();
        LogCursor committed =
                committedState.getCursor().withInputHash(hasher.getHead().getHash(scan.ledger));
        if (scan.isBranchCheck && !raft.isCurrent()) {
            // This log may itself be the abandoned one.
            sendReply(scan, Slice.STATUS_NOT_REACHED);
        } else if (scan.isBranchCheck && scan.end.equals(committed)) {
            sendReply(scan, Slice.STATUS_OK);
        } else if (scan.end.position() < committed.position()) {
            isScanning = true;
            hasher.findHashes(
                    readQueue,
                    scan.end.position(),
                    found -> finishStep(scan, found.map(hashes -> checkInputHash(scan, hashes))));
        } else {
            boolean isContradicted = scan.end.position() == committed.position() && !scan.end.equals(committed);
            sendReply(scan, isContradicted ? Slice.STATUS_CONTRADICTED : Slice.STATUS_NOT_REACHED);
        }
    }

    /**
     * Returns false if hashes contradict the replica's. For a cursor in a dropped segment they are those of the next segment, and
     * apply only if the ledger has no record in between. Otherwise the scan ends as truncated.
     */
    private boolean checkInputHash(Scan scan, LedgerHashes hashes) {
        Segment afterGap = log.getSegments().get(log.findIndexAfter(scan.end.position()));
        if (afterGap == null) {
            return hashes.getHash(scan.ledger) == scan.inputHash;
        }
        long lastPosition = LogSummary.readAtStart(afterGap).getLastPosition(scan.ledger);
        // A log that has returned to an older disk lacks the replica's later records, whether or not they have a hash.
        return lastPosition > scan.end.position()
                || (hashes.getHash(scan.ledger) == scan.inputHash && scan.lastUnhashedPosition <= lastPosition);
    }

    private void continueScan(Scan scan) {
        // The first step always reads a retained batch, which checks the replica's cursor against the log.
        if (scan.stepCount > 0 || log.getSegments().containsKey(log.findIndexAfter(scan.end.position()))) {
            skipOtherLedgers(scan);
        }
        long index = log.findIndexAfter(scan.end.position());
        boolean isAtGap = log.getSegments().containsKey(index);
        if (isAtGap
                || scan.end.position() == committedState.getPosition()
                || scan.slice.getByteCount() >= scan.maxBytes
                || scan.stepCount++ == MAX_SCANNED_STEPS) {
            finishScan(scan, Slice.STATUS_TRUNCATED);
            return;
        }
        isScanning = true;
        boolean areHashed = hasher.isHashedAfter(scan.end.position());
        log.readAfterPosition(
                readQueue,
                scan.end.position(),
                raft.getCommitIndex(),
                READ_STEP_BYTES,
                entries -> scan.addEntries(entries, areHashed),
                isContinuous -> finishStep(scan, isContinuous));
    }

    /** isContinuous is empty if the read failed. */
    private void finishStep(Scan scan, Optional<Boolean> isContinuous) {
        isScanning = false;
        if (isContinuous.isEmpty()) {
            finishScan(scan, Slice.STATUS_NOT_REACHED);
        } else if (isContinuous.get()) {
            continueScan(scan);
        } else {
            sendReply(scan, Slice.STATUS_CONTRADICTED);
        }
    }

    /** Advances the scan over the segments, retained or dropped, that hold no further record of its ledger. */
    private void skipOtherLedgers(Scan scan) {
        long position = scan.end.position();
        if (committedState.getSummary().getLastPosition(scan.ledger) <= position) {
            scan.end = committedState.getCursor();
            return;
        }
        for (Segment segment : log.getSegments().values()) {
            if (segment.getStartPosition() > position) {
                LogSummary summary = LogSummary.readAtStart(segment);
                if (summary.getLastPosition(scan.ledger) > position) {
                    return;
                }
                scan.end = summary.getCursor();
            }
        }
    }

    private void finishScan(Scan scan, int statusWithoutProgress) {
        sendReply(scan, scan.end.hasSamePrefix(scan.slice.getStart()) ? statusWithoutProgress : Slice.STATUS_OK);
    }

    private static void sendReply(Scan scan, int status) {
        var out = new ByteWriter(scan.slice.getByteCount() + 64);
        MessageType.SLICE
                .startMessage(out)
                .writeVarint(scan.ledger)
                .writeVarint(scan.requestId)
                .writeByte(status);
        if (status == Slice.STATUS_OK) {
            scan.slice.drainTo(scan.end, out);
        }
        MessageFragments.sendMessage(scan.link, out);
    }
}
