package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.auth.Scope;
import com.hexmoor.server.auth.TokenCommand;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.raft.LogEntry;
import com.hexmoor.server.raft.Raft;
import com.hexmoor.server.raft.Segment;
import com.hexmoor.server.raft.SegmentLog;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LogCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates the entries of one term's leader: batches, token commands and segment boundaries. */
final class Proposer {
    /** Bounds a segment's in-memory index when batches are tiny. */
    private static final int MAX_ENTRIES_PER_SEGMENT = 1 << 16;

    private final NodeRuntime runtime;
    private final Raft raft;
    private final SegmentLog log;
    private final long term;
    private final int maxBatchBytes;
    private final long batchIntervalNanos;

    /** The state at the last index, including uncommitted entries. */
    private final SequencerState state;

    private final ArrayDeque<SubmittedChunk> pendingChunks = new ArrayDeque<>();
    private final Map<Long, Long> lastPendingNumbers = new HashMap<>();
    private long pendingBytes;
    private long lastBatchNanos;

    /** Appends the entries that open the term. */
    Proposer(NodeRuntime runtime, Raft raft, SegmentLog log, SequencerState committedState) {
        this.runtime = runtime;
        this.raft = raft;
        this.log = log;
        term = raft.getTerm();
        maxBatchBytes = runtime.getCluster().settings().getInt("batch_max_bytes", 1 << 20);
        batchIntervalNanos = runtime.getCluster().settings().getLong("batch_interval_micros", 1000) * 1000;
        state = committedState.createCopy();
        for (long index = raft.getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
            state.applyEntry(log.getUnappliedEntry(index), (_, _) -> {});
        }
        appendEntry(SequencerState.NO_OP_ENTRY, state.getPosition(), LogEntry.createBuffer(0));
        String adminHash = runtime.getCluster().adminTokenHash();
        if (state.getTokens().findByHash(adminHash) == null) {
            appendTokenCommand(new TokenCommand.Create(adminHash, "admin", TokenRole.ADMIN, Scope.UNRESTRICTED));
        }
        createMissingLedgers();
    }

    long getTerm() {
        return term;
    }

    /** Queues the chunk if it is its session's next one. Any other is already in the log, or will be resent. */
    void offerChunk(SubmittedChunk submitted) {
        Batch.Chunk chunk = submitted.chunk();
        long lastNumber = Math.max(
                lastPendingNumbers.getOrDefault(chunk.session(), 0L),
                state.getSessions().getLastSequenceNumber(chunk.session()));
        if (chunk.sequenceNumber() == Math.max(lastNumber + 1, submitted.firstUnplaced())) {
            lastPendingNumbers.put(chunk.session(), chunk.sequenceNumber());
            pendingChunks.add(submitted);
            pendingBytes += chunk.length();
        }
    }

    /** Returns the index of the command's entry. */
    long appendTokenCommand(TokenCommand command) {
        ByteWriter buffer = LogEntry.createBuffer(256);
        command.encode(buffer);
        appendEntry(SequencerState.TOKEN_ENTRY, state.getPosition(), buffer);
        return log.getLastIndex();
    }

    /**
     * Appends the batches that are due, and returns when the next one is. An idle leader does not wait. The interval
     * grows with the uncommitted entries, so slower disks or links get fewer and larger batches.
     */
    long appendBatches(long nowNanos) {
        while (!pendingChunks.isEmpty()) {
            long uncommittedCount = log.getLastIndex() - raft.getCommitIndex();
            long dueNanos = lastBatchNanos + batchIntervalNanos * Math.clamp(uncommittedCount / 2, 1, 10);
            if (nowNanos < dueNanos && pendingBytes < maxBatchBytes) {
                return dueNanos;
            }
            var chunks = new ArrayList<SubmittedChunk>();
            for (long limit = pendingBytes - maxBatchBytes; !pendingChunks.isEmpty() && pendingBytes > limit; ) {
                chunks.add(pendingChunks.removeFirst());
                pendingBytes -= chunks.getLast().chunk().length();
            }
            appendBatch(chunks);
            lastBatchNanos = nowNanos;
        }
        lastPendingNumbers.clear();
        return Long.MAX_VALUE;
    }

    private void appendBatch(List<SubmittedChunk> chunks) {
        LogCursor start = state.getCursor();
        long timeMillis = Math.max(state.getTimeMillis(), raft.getEpochMillis());
        long epoch = start.position() == 0 ? runtime.getRandom().nextLong() : 0;
        LogCursor end = BatchEntry.computeEnd(start, epoch, timeMillis, chunks);
        ByteWriter buffer = BatchEntry.encode(start, end, timeMillis, chunks);
        Segment segment = log.findLastSegment();
        // A segment ends only before a batch, so the last two segments hold the newest committed batch.
        if (segment != null
                && segment.getEndPosition() > segment.getStartPosition()
                && (segment.getByteCount() + buffer.getLength() + LogEntry.HEADER_BYTES > log.getByteLimit(segment)
                        || segment.getEntryCount() >= MAX_ENTRIES_PER_SEGMENT)) {
            appendEntry(LogEntry.SEGMENT_END, start.position(), LogEntry.createBuffer(0));
        }
        appendEntry(SequencerState.BATCH_ENTRY, end.position(), buffer);
    }

    private void appendEntry(int type, long position, ByteWriter buffer) {
        Segment segment = log.findLastSegment();
        if (segment == null || segment.isSealed()) {
            ByteWriter snapshot = state.encodeSnapshot(LogEntry.createBuffer(1024));
            state.applyEntry(raft.append(LogEntry.SEGMENT_START, state.getPosition(), snapshot), (_, _) -> {});
        }
        state.applyEntry(raft.append(type, position, buffer), (_, _) -> {});
    }

    private void createMissingLedgers() {
        List<String> codes = runtime.getCluster().ledgers();
        var records = new ByteWriter();
        var ledgers = new BitSet();
        var operation = new Operation();
        operation.type = Operation.CREATE_LEDGER;
        for (int ledger = 0; ledger < codes.size(); ledger++) {
            if (state.getSummary().getLastPosition(ledger) == 0) {
                byte[] code = codes.get(ledger).getBytes(StandardCharsets.UTF_8);
                System.arraycopy(code, 0, operation.text, 0, code.length);
                operation.textLength = code.length;
                operation.ledger = ledger;
                var record = new ByteWriter().writeVarint(TokenTable.SYSTEM_PRINCIPAL);
                OperationCodec.encode(operation, record);
                records.writeVarint(record.getLength()).writeBytes(record);
                ledgers.set(ledger);
            }
        }
        if (!ledgers.isEmpty()) {
            long number = state.getSessions().getLastSequenceNumber(0) + 1;
            var chunk = new Batch.Chunk(0, number, ledgers.cardinality(), records.getArray(), 0, records.getLength());
            appendBatch(List.of(new SubmittedChunk(number, ledgers, new BitSet(), chunk)));
        }
    }
}
