package com.hexmoor.server.sequencer.batching;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenLimits;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogBranches;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.SubmittedChunk;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.clock.ChunkStamps;
import com.hexmoor.server.sequencer.clock.ClockRounds;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.BatchEntry;
import com.hexmoor.server.sequencer.state.LedgerHashes;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.LogHasher;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.LogSummary;
import com.hexmoor.server.sequencer.state.SequencerState;
import com.hexmoor.server.sequencer.state.SessionTable;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Creates the entries of one term's leader: batches, commands and segment boundaries. */
public final class Proposer {
    /** Bounds a segment's in-memory index when batches are tiny. */
    private static final int MAX_ENTRIES_PER_SEGMENT = 1 << 16;

    private static final long MAX_CUTOFF_WAIT_MILLIS = 1000;
    private static final long[] NO_TOKENS = {};

    /**
     * The chunk waits for clockRound, the first that starts after its arrival, or until stamps confirm minTimeMillis.
     *
     * @param expiresAtMillis the earliest expiry of its tokens. No batch with that time or a later one has the chunk.
     */
    private record PendingChunk(
            int gateway, SubmittedChunk submitted, long clockRound, long minTimeMillis, long expiresAtMillis) {}

    private final NodeRuntime runtime;
    private final Raft raft;
    private final ClockRounds clockRounds;
    private final ChunkStamps stamps;
    private final SegmentLog log;
    private final LogHasher hasher;
    private final long term;
    private final boolean hasStartedBranch;
    private final int maxBatchBytes;
    private final BatchSchedule schedule;
    private final TokenLimits tokenLimits;

    /** The state at the last index, including uncommitted entries. */
    private final SequencerState state;

    private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private final ArrayDeque<SubmittedChunk> expiredChunks = new ArrayDeque<>();
    private final Map<Long, Long> lastPendingNumbers = new HashMap<>();
    private long pendingBytes;
    private long intervalBytes;
    private long timeEntryPosition = -1;

    /** The clock round for which the creation of ledgers waits, or 0. */
    private long ledgerCreationRound;

    private boolean isAdminTokenApplied;

    /** Appends the entries that open the term. They add a branch if isRestart, or if an earlier build has left no {@link LogLineage}. */
    public Proposer(
            NodeRuntime runtime,
            Raft raft,
            SegmentLog log,
            LogHasher hasher,
            SequencerState committedState,
            boolean isRestart) {
        this.hasher = hasher;
        this.runtime = runtime;
        this.raft = raft;
        clockRounds = raft.getClockRounds();
        stamps = raft.createChunkStamps();
        this.log = log;
        term = raft.getTerm();
        maxBatchBytes = runtime.getCluster().settings().get(SettingKeys.BATCH_MAX_BYTES);
        schedule = new BatchSchedule(runtime.getCluster());
        tokenLimits = new TokenLimits(runtime.getMemoryBytes());
        state = committedState.createCopy();
        for (long index = raft.getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
            state.applyEntry(log.getUnappliedEntry(index), (_, _) -> {});
        }
        boolean isNewLog = log.getLastIndex() == 0;
        hasStartedBranch = !isNewLog && (isRestart || state.getLineage().equals(LogLineage.EMPTY));
        boolean needsLogId = state.getLogId() == 0 && runtime.getArchive() != null;
        appendNoOp(
                needsLogId ? runtime.getRandom().nextLong(1, Long.MAX_VALUE) : state.getLogId(),
                raft.wasElectedByTrustedMajority() ? state.getRestartTerm() : term,
                createLineage(isNewLog),
                state.getFixedSettings());
        if (state.getLogId() != 0 && (isRestart || state.getCatalog().getBranchId() == 0)) {
            appendCatalog(state.getCatalog().addBranch(runtime.getRandom().nextLong(1, Long.MAX_VALUE)));
        }
        if (isNewLog || state.getTokens().getVersion() == 0) {
            applyAdminTokenHash();
        }
        recordFirstLayout();
        createMissingLedgers(false);
    }

    /**
     * Creates the token of admin_token_hash, unless it has ever existed. A log with token changes must first have passed the
     * rollback check, because the table's new version could hide the loss of one.
     */
    public void applyAdminTokenHash() {
        if (isAdminTokenApplied) {
            return;
        }
        isAdminTokenApplied = true;
        String adminHash = runtime.getCluster().adminTokenHash();
        boolean isRecorded = state.getAdminTokenHashes().contains(adminHash);
        TokenCommand initialCommand = state.getTokens().findInitialCommand(adminHash);
        if (initialCommand != null && !(isRecorded && initialCommand instanceof TokenCommand.Create)) {
            ByteWriter buffer = LogEntry.createBuffer(256);
            initialCommand.encode(buffer);
            appendEntry(SequencerState.TOKEN_ENTRY, state.getPosition(), buffer);
        }
        if (!isRecorded) {
            appendNoOp(state.getLogId(), state.getRestartTerm(), state.getLineage(), state.getFixedSettings());
        }
    }

    public long getTerm() {
        return term;
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    /** Returns the state at the last index, which changes with each entry. The caller must not modify it. */
    public SequencerState getState() {
        return state;
    }

    public LogSummary getSummary() {
        return state.getSummary();
    }

    /** See {@link SessionTable#getEvictionLimitPosition}. */
    public long getEvictionLimitPosition() {
        return state.getSessions().getEvictionLimitPosition();
    }

    /** Returns whether a batch could be appended now, after the creation of every ledger. */
    public boolean canAppendBatch() {
        return ledgerCreationRound == 0 && !raft.isTimeDisputed() && raft.hasVotersInTwoSites();
    }

    /** Returns false until clockRound has given command a time, and likewise the chunks that must precede it. */
    public boolean canAppendCommand(AdminCommand command, long clockRound) {
        return command.entryType() == SequencerState.TOKEN_ENTRY
                ? pendingChunks.isEmpty() || isTimeKnown(pendingChunks.getLast().clockRound)
                : raft.isTimeDisputed() || isTimeKnown(clockRound);
    }

    public long getPendingBytes() {
        return pendingBytes;
    }

    /**
     * Queues the chunk if it is its session's next one; any other is already in the log, or will be resent. Returns the
     * revoked or expired tokens for which the next one is refused.
     */
    public long[] offerChunk(int gateway, SubmittedChunk submitted) {
        Batch.Chunk chunk = submitted.chunk();
        long lastNumber = Math.max(
                lastPendingNumbers.getOrDefault(chunk.session(), 0L),
                state.getSessions().getLastSequenceNumber(chunk.session()));
        if (chunk.sequenceNumber() == Math.max(lastNumber + 1, submitted.firstUnplaced())) {
            long expiresAtMillis = Long.MAX_VALUE;
            for (long tokenId : submitted.tokenIds()) {
                expiresAtMillis = Math.min(expiresAtMillis, findExpiryMillis(tokenId));
            }
            if (expiresAtMillis <= state.getTimeMillis()) {
                return Arrays.stream(submitted.tokenIds())
                        .filter(tokenId -> findExpiryMillis(tokenId) <= state.getTimeMillis())
                        .distinct()
                        .toArray();
            }
            lastPendingNumbers.put(chunk.session(), chunk.sequenceNumber());
            pendingChunks.add(new PendingChunk(
                    gateway,
                    submitted,
                    clockRounds.getStartedRound() + 1,
                    stamps.addStamp(gateway, submitted.stampMillis()),
                    expiresAtMillis));
            intervalBytes += chunk.length();
            pendingBytes += chunk.length();
        }
        return NO_TOKENS;
    }

    /** Returns a chunk that was dropped because one of its tokens expired while it waited. {@link #offerChunk} now refuses it. */
    public @Nullable SubmittedChunk pollExpiredChunk() {
        return expiredChunks.pollFirst();
    }

    /** Appends command unless it is obsolete, or returns its refusal. It requires {@link #canAppendCommand}. */
    public Reply.@Nullable Failure executeCommand(AdminCommand command) {
        if (command.entryType() == SequencerState.TIME_ENTRY) {
            var payload = new ByteReader(command.payload());
            return advanceTimePast(payload.readSignedVarint(), payload.readBoolean());
        }
        if (command.isObsolete(state.getTokens(), getLayout())) {
            return null;
        }
        if (hasCallerExpired(command)) {
            return new Reply.Failure(ErrorCode.UNAUTHENTICATED, "the token has expired");
        }
        if (command.entryType() == SequencerState.LAYOUT_ENTRY && runtime.isLayoutDisputed()) {
            String message = "the leader's cluster.toml has layout_version="
                    + getLayout().version() + ", which is not known to be committed";
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, message);
        }
        Reply.Failure refusal = command.findRefusal(state.getTokens(), getLayout(), tokenLimits, runtime.getNanoTime());
        if (refusal == null) {
            boolean isTokenCommand = command.entryType() == SequencerState.TOKEN_ENTRY;
            appendCommand(command.entryType(), isTokenCommand ? markEvictable(command.payload()) : command.payload());
        }
        return refusal;
    }

    /** Records this node's {@link FixedSettings}, unless the log has some. */
    public void recordFixedSettings() {
        if (state.getFixedSettings() == null) {
            appendNoOp(
                    state.getLogId(),
                    state.getRestartTerm(),
                    state.getLineage(),
                    FixedSettings.of(runtime.getCluster().settings()));
        }
    }

    public void recordAccountQuotas(AccountQuotas quotas) {
        state.setAccountQuotas(quotas);
        appendNoOp(state.getLogId(), state.getRestartTerm(), state.getLineage(), state.getFixedSettings());
    }

    public void appendCatalog(LogCatalog catalog) {
        appendEntry(
                SequencerState.CATALOG_ENTRY,
                state.getPosition(),
                catalog.encode(
                        LogEntry.createBuffer(4096),
                        state.getCatalog().getManifest().getTokens()));
    }

    /** Retires the source of move, unless a change of the layout is still uncommitted. */
    public void finishMove(Layout.Move move) {
        changeLayout(LayoutChanges.finishMove(runtime.getCluster().layout(), move));
    }

    /** Appends next, the successor of this node's layout. Returns false instead while a change is still uncommitted. */
    public boolean changeLayout(Layout next) {
        if (getLayout().version() != runtime.getCluster().layout().version() || runtime.isLayoutDisputed()) {
            return false;
        }
        appendCommand(SequencerState.LAYOUT_ENTRY, next.toBytes());
        return true;
    }

    /** Appends the chunks whose time is confirmed, and returns when the next batch is due. An idle leader does not wait. */
    public long appendBatches(long nowNanos) {
        schedule.recordCommit(raft.getCommitIndex(), nowNanos);
        if (raft.isTimeDisputed()) {
            // The pending chunks are dropped, because admission has stopped too, and the gateways resend these chunks
            // when it resumes.
            pendingChunks.clear();
            lastPendingNumbers.clear();
            pendingBytes = 0;
            stamps.reset();
            return Long.MAX_VALUE;
        }
        if (ledgerCreationRound != 0 && isTimeKnown(ledgerCreationRound)) {
            createMissingLedgers(true);
        }
        appendConfirmedChunks();
        if (pendingChunks.isEmpty()) {
            lastPendingNumbers.clear();
        } else if (pendingChunks.getLast().clockRound > clockRounds.getStartedRound()) {
            long dueNanos = schedule.getDueNanos(log.getLastIndex() - raft.getCommitIndex());
            if (nowNanos < dueNanos && intervalBytes < maxBatchBytes) {
                return dueNanos;
            }
            long stampMillis = stamps.getConfirmedEpochMillis();
            if (ledgerCreationRound == 0
                    && pendingChunks.stream().allMatch(chunk -> chunk.minTimeMillis <= stampMillis)) {
                appendChunks(() -> !pendingChunks.isEmpty(), stampMillis);
                lastPendingNumbers.clear();
            } else {
                clockRounds.startRound();
            }
            schedule.recordBatch(nowNanos, intervalBytes);
            intervalBytes = 0;
        }
        return Long.MAX_VALUE;
    }

    private boolean isTimeKnown(long clockRound) {
        return !raft.isTimeDisputed() && clockRounds.getConfirmedRound() >= clockRound;
    }

    /** A log from before cluster version 5 has no layout before the first change. Any log may lack the latest after all sequencers lost data. */
    private Layout getLayout() {
        Layout logged = state.getLayout();
        Layout adopted = runtime.getCluster().layout();
        return logged != null && logged.version() >= adopted.version() ? logged : adopted;
    }

    /** Only the token of admin_token_hash must stay in the table when it is revoked, since a leader would create it again. */
    private byte[] markEvictable(byte[] tokenCommand) {
        Token token = TokenCommand.decode(new ByteReader(tokenCommand)) instanceof TokenCommand.Revoke revoke
                ? state.getTokens().findById(revoke.id())
                : null;
        if (token == null || token.principalNumber() != TokenTable.ADMIN_PRINCIPAL) {
            return tokenCommand;
        }
        // The first token's hash can still be in another sequencer's cluster.toml.
        boolean isConfigured =
                token.id() == 1 || token.hash().equals(runtime.getCluster().adminTokenHash());
        var out = new ByteWriter();
        new TokenCommand.Revoke(token.id(), !isConfigured, 0).encode(out);
        return out.toByteArray();
    }

    /** Refuses with OVERLOADED if a later attempt will succeed. */
    private Reply.@Nullable Failure advanceTimePast(long cutoffMillis, boolean isRateLimited) {
        long clockMillis = clockRounds.getConfirmedEpochMillis();
        if (state.getTimeMillis() > cutoffMillis) {
            return null;
        }
        if (raft.isTimeDisputed()) {
            return new Reply.Failure(ErrorCode.OVERLOADED, "the leader waits for other nodes' clocks");
        }
        if (cutoffMillis > clockMillis + MAX_CUTOFF_WAIT_MILLIS) {
            String message =
                    "the time is in the future; the sequencers' clock shows " + Instant.ofEpochMilli(clockMillis);
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, message);
        }
        // Entries that only advance the time are rate-limited, because readers must not fill an idle log.
        boolean isTooSoon = isRateLimited
                && timeEntryPosition == state.getPosition()
                && clockMillis < state.getTimeMillis() + MAX_CUTOFF_WAIT_MILLIS;
        if (clockMillis <= cutoffMillis || isTooSoon) {
            return new Reply.Failure(ErrorCode.OVERLOADED, "the log has not passed the time yet");
        }
        appendTime(clockMillis);
        return null;
    }

    private void appendTime(long epochMillis) {
        timeEntryPosition = state.getPosition();
        appendEntry(
                SequencerState.TIME_ENTRY,
                timeEntryPosition,
                LogEntry.createBuffer(10).writeSignedVarint(epochMillis));
    }

    private void appendCommand(int entryType, byte[] payload) {
        // The confirmed chunks are appended before the command, because the pending chunks were checked against the
        // tokens before this command.
        appendConfirmedChunks();
        appendEntry(
                entryType,
                state.getPosition(),
                LogEntry.createBuffer(payload.length).writeBytes(payload, 0, payload.length));
        createMissingLedgers(canAppendBatch());
    }

    private LogLineage createLineage(boolean isNewLog) {
        return isNewLog || hasStartedBranch ? state.createNextLineage(runtime.getRandom()) : state.getLineage();
    }

    private void appendNoOp(long logId, long restartTerm, LogLineage lineage, @Nullable FixedSettings settings) {
        String adminHash = runtime.getCluster().adminTokenHash();
        var hashes = new ArrayList<>(state.getAdminTokenHashes());
        if (hashes.isEmpty()) {
            // An earlier release kept no list, but also evicted no token that could have been configured.
            state.getTokens().getTokens().stream()
                    .filter(token ->
                            token.principalNumber() == TokenTable.ADMIN_PRINCIPAL && token.role() == TokenRole.ADMIN)
                    .forEach(token -> hashes.add(token.hash()));
        }
        if (!hashes.contains(adminHash) && state.getTokens().findByHash(adminHash) != null) {
            hashes.add(adminHash);
        }
        appendEntry(
                SequencerState.NO_OP_ENTRY,
                state.getPosition(),
                state.encodeNoOp(LogEntry.createBuffer(256), logId, restartTerm, lineage, settings, hashes));
    }

    private void appendConfirmedChunks() {
        for (PendingChunk chunk : pendingChunks) {
            if (!isTimeKnown(chunk.clockRound)) {
                break;
            }
            stamps.recordRound(chunk.gateway, chunk.submitted.stampMillis(), clockRounds.getConfirmedEpochMillis());
        }
        appendChunks(this::hasConfirmedChunk, clockRounds.getConfirmedEpochMillis());
    }

    /** Appends the first pending chunks, while hasChunk holds. */
    private void appendChunks(BooleanSupplier hasChunk, long epochMillis) {
        while (hasChunk.getAsBoolean()) {
            var chunks = new ArrayList<SubmittedChunk>();
            for (long limit = pendingBytes - maxBatchBytes; hasChunk.getAsBoolean() && pendingBytes > limit; ) {
                if (pendingChunks.getFirst().expiresAtMillis <= Math.max(state.getTimeMillis(), epochMillis)) {
                    dropExpiredChunk();
                } else {
                    chunks.add(pendingChunks.removeFirst().submitted);
                    pendingBytes -= chunks.getLast().chunk().length();
                }
            }
            if (!chunks.isEmpty()) {
                appendBatch(chunks, epochMillis);
            } else if (epochMillis > state.getTimeMillis()) {
                // A refusal is final only once the log has passed the expiry.
                appendTime(epochMillis);
            }
        }
    }

    /** Drops the first pending chunk and the later ones of its session, which the gateway resends after the refusal. */
    private void dropExpiredChunk() {
        SubmittedChunk expired = pendingChunks.getFirst().submitted;
        long session = expired.chunk().session();
        for (Iterator<PendingChunk> pending = pendingChunks.iterator(); pending.hasNext(); ) {
            Batch.Chunk chunk = pending.next().submitted.chunk();
            if (chunk.session() == session) {
                pendingBytes -= chunk.length();
                pending.remove();
            }
        }
        lastPendingNumbers.put(session, expired.chunk().sequenceNumber() - 1);
        expiredChunks.add(expired);
    }

    private boolean hasConfirmedChunk() {
        return !pendingChunks.isEmpty() && isTimeKnown(pendingChunks.getFirst().clockRound);
    }

    private void appendBatch(List<SubmittedChunk> chunks, long epochMillis) {
        LogCursor start = state.getCursor();
        long timeMillis = Math.max(state.getTimeMillis(), epochMillis);
        long epoch = start.checksum() == 0 ? runtime.getRandom().nextLong() : 0;
        LogCursor end = BatchEntry.computeEnd(start, epoch, timeMillis, chunks)
                .withRevocationCount(state.getTokens().getRevocationCount());
        ByteWriter buffer = BatchEntry.encode(start, end, timeMillis, chunks);
        Segment segment = log.findLastSegment();
        // A segment ends only before a batch, so the last two segments hold the newest committed batch.
        if (segment != null
                && segment.getEndPosition() > segment.getStartPosition()
                && !hasRoom(segment, buffer.getLength())) {
            endSegment();
        } else if (segment != null && !segment.isSealed() && !LedgerHashes.isPresent(segment.readStartState())) {
            // The segment ends here, because a batch in a segment of an earlier format version would not be hashed.
            endSegment();
        }
        appendEntry(SequencerState.BATCH_ENTRY, end.position(), buffer);
        schedule.recordAppend(log.getLastIndex(), runtime.getNanoTime());
    }

    private void appendEntry(int type, long position, ByteWriter buffer) {
        Segment segment = log.findLastSegment();
        // A full segment ends here too, because commands and no-ops can fill a segment too, while no batch arrives.
        if (segment != null && !segment.isSealed() && !hasRoom(segment, 0)) {
            endSegment();
        }
        if (segment == null || segment.isSealed()) {
            ByteWriter startState =
                    state.encodeStartState(hasher.computeAtLogEnd().encode(LogEntry.createBuffer(1024)));
            state.applyEntry(raft.append(LogEntry.SEGMENT_START, state.getPosition(), startState), (_, _) -> {});
            if (type != SequencerState.NO_OP_ENTRY) {
                ByteWriter noOp = state.encodeNoOp(
                        LogEntry.createBuffer(256),
                        state.getLogId(),
                        state.getRestartTerm(),
                        state.getLineage(),
                        state.getFixedSettings(),
                        state.getAdminTokenHashes());
                state.applyEntry(raft.append(SequencerState.NO_OP_ENTRY, state.getPosition(), noOp), (_, _) -> {});
            }
        }
        state.applyEntry(raft.append(type, position, buffer), (_, _) -> {});
    }

    private boolean hasRoom(Segment segment, int entryBytes) {
        return segment.getByteCount() + entryBytes + LogEntry.HEADER_BYTES <= log.getByteLimit(segment)
                && segment.getEntryCount() < MAX_ENTRIES_PER_SEGMENT;
    }

    private void endSegment() {
        state.applyEntry(
                raft.append(LogEntry.SEGMENT_END, state.getPosition(), LogEntry.createBuffer(0)), (_, _) -> {});
    }

    /** Returns Long.MIN_VALUE for a revoked token. For the id that is no token, see {@link LogBranches#getCurrentId}. */
    private long findExpiryMillis(long tokenId) {
        Token token = state.getTokens().findById(tokenId);
        if (token != null && !token.revoked()) {
            return token.expiresAtMillis();
        }
        return tokenId == state.getLogBranches().getCurrentId() ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** An expired token may only revoke itself, which is how a gateway removes it from the table. */
    private boolean hasCallerExpired(AdminCommand command) {
        Token caller = state.getTokens().findById(command.callerTokenId());
        return caller != null
                && caller.isExpired(Math.max(state.getTimeMillis(), clockRounds.estimateEpochMillis()))
                && !(command.entryType() == SequencerState.TOKEN_ENTRY
                        && TokenCommand.decode(new ByteReader(command.payload())) instanceof TokenCommand.Revoke revoke
                        && revoke.id() == caller.id());
    }

    /** Makes the layout precede the log's first batch, so that no cluster.toml can give that batch another meaning. */
    private void recordFirstLayout() {
        Layout layout = getLayout();
        if (state.getLayout() == null
                && state.getCursor().checksum() == 0
                && layout.version() == 0
                && layout.clusterVersion() >= ClusterVersion.LOGGED_FIRST_LAYOUT) {
            appendEntry(SequencerState.LAYOUT_ENTRY, state.getPosition(), layout.encode(LogEntry.createBuffer(4096)));
        }
    }

    private void createMissingLedgers(boolean isTimeConfirmed) {
        // The log has created all ledgers of version 0, so any further one comes from an edited file.
        boolean hasAllLedgers = getLayout().version() == 0 && state.getSummary().getLedgerCount() > 0;
        List<String> codes = hasAllLedgers ? List.of() : getLayout().ledgers();
        var records = new ByteWriter();
        var ledgers = new BitSet();
        var operation = new Operation();
        for (int ledger = 0; ledger < codes.size(); ledger++) {
            if (state.getSummary().getLastPosition(ledger) == 0) {
                operation.resetLedgerCreation(ledger, codes.get(ledger));
                var record = new ByteWriter().writeVarint(TokenTable.SYSTEM_PRINCIPAL);
                OperationCodec.encode(operation, record);
                records.writeVarint(record.getLength()).writeBytes(record);
                ledgers.set(ledger);
            }
        }
        ledgerCreationRound = ledgers.isEmpty() || isTimeConfirmed ? 0 : clockRounds.startRound();
        if (!ledgers.isEmpty() && isTimeConfirmed) {
            long number = state.getSessions().getLastSequenceNumber(0) + 1;
            var chunk = new Batch.Chunk(0, number, ledgers.cardinality(), records.getArray(), 0, records.getLength());
            appendBatch(
                    List.of(new SubmittedChunk(number, 0, ledgers, new BitSet(), NO_TOKENS, chunk)),
                    clockRounds.getConfirmedEpochMillis());
        }
    }
}
