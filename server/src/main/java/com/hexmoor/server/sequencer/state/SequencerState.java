package com.hexmoor.server.sequencer.state;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogBranches;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.sequencer.log.LogEntry;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state machine. Every node keeps it at its commit index, and a leader also at its last index. */
public final class SequencerState {
    /** Opens a term, or follows a start state. Its payload is a prefix of what {@link #encodeNoOp} writes. */
    public static final int NO_OP_ENTRY = 3;

    public static final int BATCH_ENTRY = 4;
    public static final int TOKEN_ENTRY = AdminCommand.TOKEN_ENTRY;
    public static final int LAYOUT_ENTRY = AdminCommand.LAYOUT_ENTRY;

    /** A signed varint time, which no later batch precedes. */
    public static final int TIME_ENTRY = AdminCommand.TIME_ENTRY;

    /** A {@link LogCatalog}, which replaces the previous one. */
    public static final int CATALOG_ENTRY = 8;

    /** Tells a start state's optional log id from its optional layout, which starts with its version. Version 0 therefore always follows a log id. */
    private static final int LOG_ID_TAG = 0;

    /** Likewise for the optional catalog, which follows the log id. */
    private static final int CATALOG_TAG = 0;

    /** Takes the place of a no-op's fixed settings, which start with a positive size, until they are recorded. */
    private static final int NO_SETTINGS_TAG = 0;

    /** Receives the placement of each chunk of an applied batch. */
    @FunctionalInterface
    public interface PlacementListener {
        void onPlacement(long session, Placement placement);
    }

    private LogSummary summary = new LogSummary();
    private long timeMillis;
    private SessionTable sessions = new SessionTable();
    private TokenTable tokens = TokenTable.EMPTY;
    private @Nullable Layout layout;
    private long logId;
    private long lastIndex;
    private long restartTerm;

    private LogCatalog catalog = LogCatalog.EMPTY;
    private LogLineage lineage = LogLineage.EMPTY;
    private AccountQuotas accountQuotas = AccountQuotas.NONE;

    private @Nullable FixedSettings fixedSettings;
    private List<String> adminTokenHashes = List.of();

    /** Returns the state before the first entry of a log that continues after position. It adopts manifest unless a log owns that. */
    public static SequencerState createRestored(long position, int ledgerCount, Manifest manifest) {
        var state = new SequencerState();
        var ledgers = new BitSet();
        ledgers.set(0, ledgerCount);
        state.summary.addBatch(new LogCursor(position, 0), ledgers);
        state.tokens = Manifests.decodeTokens(manifest);
        state.adminTokenHashes = manifest.getAdminTokenHashesList();
        state.timeMillis = manifest.getTimeMillis();
        if (manifest.getLogId() == 0) {
            state.catalog = LogCatalog.createRestored(manifest);
        }
        return state;
    }

    /** Returns the layout, or null if the log started before cluster version 5 and has no change of it. */
    public @Nullable Layout getLayout() {
        return layout;
    }

    /** Returns the version of {@link #getLayout()}, or 0. */
    public long getLayoutVersion() {
        return layout == null ? 0 : layout.version();
    }

    /** Returns the random number that tells this log from another of the same cluster id, or 0 until a leader with an archive has opened a term. */
    public long getLogId() {
        return logId;
    }

    /** Returns the last term whose leader was elected without a majority of trusted votes, or 0 if that is unknown. */
    public long getRestartTerm() {
        return restartTerm;
    }

    public LogBranches getLogBranches() {
        return lineage.toLogBranches();
    }

    public LogCatalog getCatalog() {
        return catalog;
    }

    public LogLineage getLineage() {
        return lineage;
    }

    /** Returns the lineage with a new branch after the log's end. A restored log continues the lineage of its initial manifest. */
    public LogLineage createNextLineage(RandomGenerator random) {
        Manifest manifest = catalog.getManifest();
        boolean inheritsLineage =
                lineage.equals(LogLineage.EMPTY) && manifest.getLogId() == 0 && manifest.getPosition() == getPosition();
        LogLineage base =
                inheritsLineage ? LogLineage.decode(SchemaMessages.readField(manifest.getLineage())) : lineage;
        return base.addBranch(getPosition(), random);
    }

    /** Returns null until a leader has recorded the values that a replica with data uses. */
    public @Nullable FixedSettings getFixedSettings() {
        return fixedSettings;
    }

    /** Returns each hash that may have been admin_token_hash and has had a token, which the table may have evicted since. */
    public List<String> getAdminTokenHashes() {
        return adminTokenHashes;
    }

    public AccountQuotas getAccountQuotas() {
        return accountQuotas;
    }

    /** Only for a leader's state at its last index, which must then append a no-op. */
    public void setAccountQuotas(AccountQuotas quotas) {
        accountQuotas = quotas;
    }

    public LogSummary getSummary() {
        return summary;
    }

    public LogCursor getCursor() {
        return summary.getCursor();
    }

    public long getPosition() {
        return getCursor().position();
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    public SessionTable getSessions() {
        return sessions;
    }

    public TokenTable getTokens() {
        return tokens;
    }

    public void applyEntry(LogEntry entry, PlacementListener listener) {
        switch (entry.getType()) {
            case LogEntry.SEGMENT_START -> {
                if (entry.getIndex() != lastIndex + 1 || lastIndex == 0) {
                    restoreStartState(entry.readPayload());
                }
            }
            case LogEntry.SEGMENT_END -> {}
            case NO_OP_ENTRY -> applyNoOp(entry.readPayload());
            case BATCH_ENTRY -> applyBatch(BatchEntry.decode(entry), listener);
            case TOKEN_ENTRY ->
                tokens = TokenCommand.decode(entry.readPayload()).applyTo(tokens);
            case LAYOUT_ENTRY -> layout = Layout.decode(entry.readPayload());
            case CATALOG_ENTRY ->
                catalog = LogCatalog.decode(
                        entry.readPayload(), catalog.getManifest().getTokens());
            case TIME_ENTRY -> timeMillis = entry.readPayload().readSignedVarint();
            default -> throw new MalformedDataException("unknown log entry type=" + entry.getType());
        }
        lastIndex = entry.getIndex();
    }

    /** Writes a start state, which begins with the {@link LogSummary}. */
    public ByteWriter encodeStartState(ByteWriter out) {
        summary.encode(out);
        sessions.encode(out.writeVarint(timeMillis));
        tokens.encode(out);
        if (logId != 0 || catalog.hasManifest() || (layout != null && layout.version() == 0)) {
            catalog.encode(out.writeByte(LOG_ID_TAG).writeLong(logId).writeByte(CATALOG_TAG), tokens.toBytes());
        }
        return layout == null ? out : layout.encode(out);
    }

    /**
     * Writes the payload of a no-op: long log id, varint restart term, a count of varints that are ignored,
     * the fixed settings or NO_SETTINGS_TAG, hashes, the new {@link #getAdminTokenHashes}, the lineage,
     * and the {@link AccountQuotas}. The start state has only the first.
     */
    public ByteWriter encodeNoOp(
            ByteWriter out,
            long newLogId,
            long newRestartTerm,
            LogLineage newLineage,
            @Nullable FixedSettings settings,
            List<String> hashes) {
        out.writeLong(newLogId).writeVarint(newRestartTerm).writeVarint(0);
        encodeHashes(hashes, settings == null ? out.writeByte(NO_SETTINGS_TAG) : settings.encode(out));
        return accountQuotas.encode(newLineage.encode(out));
    }

    public static ByteWriter encodeHashes(List<String> hashes, ByteWriter out) {
        out.writeVarint(hashes.size());
        hashes.forEach(out::writeString);
        return out;
    }

    /** Returns no hash at the end of in, where the data of an earlier release stops. */
    public static List<String> decodeHashes(ByteReader in) {
        return Stream.generate(in::readString)
                .limit(in.hasRemaining() ? in.readCount() : 0)
                .toList();
    }

    public SequencerState createCopy() {
        var copy = new SequencerState();
        copy.summary = LogSummary.decode(copyBytes(summary::encode));
        copy.sessions = SessionTable.decode(copyBytes(sessions::encode));
        copy.timeMillis = timeMillis;
        copy.tokens = tokens;
        copy.logId = logId;
        copy.catalog = catalog;
        copy.layout = layout;

        copy.fixedSettings = fixedSettings;
        copy.adminTokenHashes = adminTokenHashes;
        copy.restartTerm = restartTerm;
        copy.lineage = lineage;
        copy.accountQuotas = accountQuotas;

        copy.lastIndex = lastIndex;
        return copy;
    }

    private static ByteReader copyBytes(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        return new ByteReader(out.toByteArray());
    }

    private void applyNoOp(ByteReader in) {
        logId = in.hasRemaining() ? in.readLong() : logId;
        if (in.hasRemaining()) {
            restartTerm = in.readVarint();
            for (int remaining = in.readCount(); remaining > 0; remaining--) {
                in.readVarint();
            }
        }
        if (in.hasRemaining() && !skipTag(in, NO_SETTINGS_TAG)) {
            fixedSettings = FixedSettings.decode(in);
        }
        adminTokenHashes = in.hasRemaining() ? decodeHashes(in) : adminTokenHashes;
        lineage = in.hasRemaining() ? LogLineage.decode(in) : lineage;

        accountQuotas = in.hasRemaining() ? AccountQuotas.decode(in) : accountQuotas;
    }

    /** Returns whether the next byte of in is tag, and skips it if so. */
    private static boolean skipTag(ByteReader in, int tag) {
        boolean isPresent = in.hasRemaining() && in.getArray()[in.getOffset()] == tag;
        in.skip(isPresent ? 1 : 0);
        return isPresent;
    }

    private void restoreStartState(ByteReader in) {

        // The skipped entries may have started a branch, and a leader of an earlier build does not repeat the lineage.
        lineage = LogLineage.EMPTY;
        summary = LogSummary.decode(in);
        timeMillis = in.readVarint();
        sessions = SessionTable.decode(in);
        int tokenOffset = in.getOffset();
        tokens = TokenTable.decode(in);
        ByteString tokenBytes = ByteString.copyFrom(in.getArray(), tokenOffset, in.getOffset() - tokenOffset);
        logId = skipTag(in, LOG_ID_TAG) ? in.readLong() : 0;
        catalog = skipTag(in, CATALOG_TAG) ? LogCatalog.decode(in, tokenBytes) : LogCatalog.EMPTY;
        layout = in.hasRemaining() ? Layout.decode(in) : null;
    }

    private void applyBatch(BatchEntry entry, PlacementListener listener) {
        Batch batch = entry.batch();
        if (!batch.start().equals(getCursor())) {
            throw new IllegalStateException(
                    "batch has start=" + batch.start() + ", but the log ends at " + getCursor());
        }
        long firstPosition = batch.start().position() + 1;
        for (int index = 0; index < batch.chunks().size(); index++) {
            Batch.Chunk chunk = batch.chunks().get(index);
            var placement = new Placement(chunk.sequenceNumber(), firstPosition, batch.timeMillis());
            sessions.addPlacement(
                    chunk.session(), placement, entry.firstUnplacedNumbers().get(index));
            listener.onPlacement(chunk.session(), placement);
            firstPosition += chunk.operationCount();
        }
        summary.addBatch(batch.end(), entry.ledgers());
        timeMillis = batch.timeMillis();
    }
}
