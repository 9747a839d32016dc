package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Archive.StoreState;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the log may lack operations that the archive has. Once two sequencers have restarted together, only
 * the archive tells current disks from old or empty ones. So after each start, and each election without two trusted votes,
 * a sequencer needs a new answer from the archive, or that of a peer which knows that the log has passed this check since.
 * One without archive_url takes the archive's answer from a peer that has the setting.
 */
public final class RollbackCheck {
    private static final long QUERY_INTERVAL_NANOS = 200_000_000;

    /** A sequencer in trusted_sequencers waits this long after its start for the archive. */
    private static final long OVERRIDE_TIMEOUT_NANOS = 5_000_000_000L;

    /** A change of the tokens or the layout has no position, so only these versions show its loss. */
    record CommandVersions(long tokenVersion, long layoutVersion) {
        CommandVersions mergeMaximum(CommandVersions other) {
            return new CommandVersions(
                    Math.max(tokenVersion, other.tokenVersion), Math.max(layoutVersion, other.layoutVersion));
        }
    }

    private final NodeRuntime runtime;
    private final List<Integer> peers;
    private final SegmentLog log;
    private final PeerLinks links;
    private final long restoredPosition;
    private final long overrideNanos;

    /** Whether a leader has passed the check, and some sequencer has been running at all times since then. */
    private volatile boolean hasPassed;

    /** The highest {@link SequencerState#getRestartTerm}. A result from before it is void. */
    private volatile long restartTerm;

    /** The value of restartTerm at the start of the last complete read. */
    private volatile long answeredRestartTerm = -1;

    private volatile StoreState storeState = StoreState.PERMANENT;
    private volatile boolean isStoreMissingOnPeer;

    // The highest that any read has found, so that a later read cannot hide a conflict.
    private volatile long archivedPosition;
    private volatile long archivedLeaderPosition;
    private final Map<Long, CommandVersions> archivedVersionsByLogId = new ConcurrentHashMap<>();
    private final Map<Long, TokenTable> archivedTokensByLogId = new ConcurrentHashMap<>();

    // An archivedLeaderPosition above both of these is from no earlier leader of this log, nor from this one.
    private volatile long positionAtElection;
    private volatile long lastWrittenPosition;

    /** The state at the last index, or null unless this sequencer leads. */
    private @Nullable SequencerState logEndState;

    private long nextQueryNanos;

    // The scan for the answer at scanRestartTerm. Only the background thread uses them.
    private LedgerObjectScan scan = new LedgerObjectScan();
    private long scanRestartTerm;
    private long scannedPosition = Long.MAX_VALUE;

    public RollbackCheck(NodeRuntime runtime, SegmentLog log) {
        this.runtime = runtime;
        this.log = log;
        links = new PeerLinks(runtime);
        restoredPosition = runtime.getCluster().settings().getLong("restored_position", 0);
        peers = runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .map(NodeConfig::index)
                .filter(index -> index != runtime.getSelf().index())
                .toList();
        // A log with just the ledgers' creations is not the disk that the operator has vouched for.
        boolean isOverridden = !isLogNew()
                && runtime.getCluster()
                        .settings()
                        .getTrustedSequencers()
                        .contains(runtime.getSelf().id());
        overrideNanos = isOverridden ? runtime.getNanoTime() + OVERRIDE_TIMEOUT_NANOS : Long.MAX_VALUE;
    }

    /** Returns whether the log has no operation after the ledgers' creations or the restored position. */
    private boolean isLogNew() {
        return log.getLastPosition()
                <= Math.max(restoredPosition, runtime.getCluster().ledgers().size());
    }

    /** Must precede a new leader's first entry. */
    public void onElected() {
        positionAtElection = log.getLastIndex() == 0 ? restoredPosition : log.getLastPosition();
    }

    /** Must precede the write, which may take effect even if it fails. */
    void onLeaderUpload(long position) {
        lastWrittenPosition = position;
    }

    public void setLogEndState(@Nullable SequencerState state) {
        logEndState = state;
    }

    /** Returns whether term voids an earlier pass. */
    public boolean updateRestartTerm(long term) {
        if (term <= restartTerm) {
            return false;
        }
        boolean hadPassed = hasPassed;
        hasPassed = false;
        restartTerm = term;
        return hadPassed;
    }

    boolean hasArchiveAnswered() {
        return answeredRestartTerm == restartTerm;
    }

    public void markPassed() {
        hasPassed = true;
    }

    /** Returns whether this leader must admit nothing, because its log may lack operations that were acknowledged. */
    public boolean mayLogBeLost() {
        return isAwaitingArchive() || isArchiveAhead();
    }

    /** Any thread may call it. */
    boolean isAwaitingArchive() {
        return !hasPassed
                && !hasArchiveAnswered()
                && runtime.getNanoTime() < overrideNanos
                && (runtime.getArchive() != null || peers.stream().anyMatch(runtime::hasPeerArchive));
    }

    boolean isArchiveAhead() {
        return isArchivedPositionAhead()
                || (logEndState != null
                        && hasLostCommands(
                                logEndState.getLogId(),
                                new CommandVersions(
                                        logEndState.getTokens().getVersion(), logEndState.getLayoutVersion())));
    }

    /** A log on emptied disks has a new id. While it has no operation, only another id's versions can show its loss. */
    private boolean hasLostCommands(long logId, CommandVersions logged) {
        return isLogNew()
                ? archivedVersionsByLogId.keySet().stream().anyMatch(owner -> hasNewerArchivedCommands(owner, logged))
                : hasNewerArchivedCommands(logId, logged);
    }

    /** Any thread may call it. */
    boolean hasNewerArchivedCommands(long logId, CommandVersions logged) {
        CommandVersions archived = archivedVersionsByLogId.getOrDefault(logId, logged);
        return archived.tokenVersion > logged.tokenVersion || archived.layoutVersion > logged.layoutVersion;
    }

    /** Returns whether the archive may have a revocation that state lacks. */
    public boolean mayLackRevocation(SequencerState state) {
        return isAwaitingArchive() || hasNewerArchivedTokens(state);
    }

    /** Returns the newest table of each log that this sequencer has read from the archive. */
    public Stream<TokenTable> streamArchivedTokens() {
        return archivedTokensByLogId.values().stream();
    }

    private boolean hasNewerArchivedTokens(@Nullable SequencerState state) {
        return state != null
                && hasLostCommands(
                        state.getLogId(), new CommandVersions(state.getTokens().getVersion(), Long.MAX_VALUE));
    }

    private boolean isArchivedPositionAhead() {
        return hasLaterLeaderUploaded() || archivedPosition > log.getLastPosition();
    }

    /** Any thread may call it. */
    boolean hasLaterLeaderUploaded() {
        return archivedLeaderPosition > Math.max(positionAtElection, lastWrittenPosition);
    }

    public long getArchivedPosition() {
        return archivedPosition;
    }

    StoreState getStoreState() {
        return storeState;
    }

    /** A directory that only this machine lacks is a failed mount, and a log that has not passed may be the wrong one. */
    boolean mayCreateStore() {
        return hasPassed && storeState == StoreState.MISSING && isStoreMissingOnPeer;
    }

    /** Reads the head of store with reader, and records it. It blocks, and is for one background thread. */
    ArchiveHead readHead(Archive store, Function<Archive, ArchiveHead> reader) {
        long readRestartTerm = restartTerm;
        storeState = store.getStoreState();
        if (storeState != StoreState.MISSING) {
            isStoreMissingOnPeer = false;
        }
        ArchiveHead head = reader.apply(store);
        long position = head.verifyPosition(store);
        // A damaged listing could also hide a rollback, or invent the position of a tail.
        boolean needsConfirmation =
                answeredRestartTerm != readRestartTerm || head.listOwners().isEmpty();
        if (needsConfirmation && reader.apply(store).verifyPosition(store) != position) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    ArchivedState.KEY,
                    new CorruptDataException("a second listing does not confirm position=" + position));
        }
        archivedPosition = Math.max(archivedPosition, position);
        archivedLeaderPosition = Math.max(archivedLeaderPosition, head.getLeaderPosition());
        List<ArchivedState> states = answeredRestartTerm == readRestartTerm
                ? Stream.ofNullable(head.leaderState).toList()
                : head.readNewestStates(store);
        for (ArchivedState state : states) {
            archivedTokensByLogId.merge(
                    state.logId(),
                    state.tokens(),
                    BinaryOperator.maxBy(Comparator.comparingLong(TokenTable::getVersion)));
            archivedVersionsByLogId.merge(
                    state.logId(),
                    new CommandVersions(state.tokens().getVersion(), state.loggedLayoutVersion()),
                    CommandVersions::mergeMaximum);
        }
        if (storeState == StoreState.PERMANENT && answeredRestartTerm != readRestartTerm && !hasPassed) {
            archivedPosition = scanLedgerObjects(store, readRestartTerm, archivedPosition);
            scannedPosition = archivedPosition;
        }
        if (storeState == StoreState.PERMANENT && store.getStoreState() == StoreState.PERMANENT) {
            answeredRestartTerm = readRestartTerm;
        } else {
            scan = new LedgerObjectScan();
            scannedPosition = Long.MAX_VALUE;
        }
        return head;
    }

    /** Returns how far the archive's objects reach if {@link #readHead} has scanned them since the last call, or else Long.MAX_VALUE. */
    long pollScannedPosition() {
        long position = scannedPosition;
        scannedPosition = Long.MAX_VALUE;
        return position;
    }

    private long scanLedgerObjects(Archive store, long readRestartTerm, long knownPosition) {
        if (scanRestartTerm != readRestartTerm) {
            scanRestartTerm = readRestartTerm;
            scan = new LedgerObjectScan();
        }
        return scan.findLastPosition(store, knownPosition);
    }

    /** Only a trusted sequencer calls it, since a peer's result says nothing about a disk that has not caught up. */
    public void queryPeers(long nowNanos) {
        if ((!hasPassed || storeState == StoreState.MISSING) && nowNanos >= nextQueryNanos) {
            nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
            var request = new ByteWriter().writeByte(MessageType.FETCH_LOG_END).writeVarint(nowNanos);
            peers.forEach(peer -> links.getLink(peer).send(request));
        }
    }

    /** Appends this sequencer's result to a LOG_END message. */
    public ByteWriter encodeResult(ByteWriter message) {
        message.writeBoolean(hasPassed && runtime.getArchive() != null).writeBoolean(storeState == StoreState.MISSING);
        // readHead sets answeredRestartTerm last, so it is read first.
        message.writeVarint(restartTerm)
                .writeBoolean(hasPassed)
                .writeBoolean(hasArchiveAnswered())
                .writeVarint(archivedPosition);
        var versionsByLogId = new TreeMap<>(archivedVersionsByLogId);
        message.writeVarint(versionsByLogId.size());
        versionsByLogId.forEach((logId, versions) ->
                message.writeLong(logId).writeVarint(versions.tokenVersion).writeVarint(versions.layoutVersion));
        return message;
    }

    /** Skips what {@link #encodeResult} writes, of which an earlier build sends a prefix. */
    static void skipResult(ByteReader message) {
        if (message.hasRemaining()) {
            message.readBoolean();
            message.readBoolean();
        }
        if (message.hasRemaining()) {
            message.readVarint();
        }
        if (message.hasRemaining()) {
            message.readBoolean();
            message.readBoolean();
            message.readVarint();
            for (int remaining = message.readCount(); remaining > 0; remaining--) {
                message.readLong();
                message.readVarint();
                message.readVarint();
            }
        }
    }

    public void onLogEnd(ByteReader message) {
        message.readVarint();
        message.readVarint();
        message.readLong();
        // A peer with link protocol version 2 sends no result.
        if (!message.hasRemaining()) {
            return;
        }
        boolean hasPeerPassed = message.readBoolean();
        if (message.readBoolean() && storeState == StoreState.MISSING) {
            isStoreMissingOnPeer = true;
        }
        if (message.hasRemaining() && message.readVarint() < restartTerm) {
            return;
        }
        if (hasPeerPassed) {
            hasPassed = true;
        }
        if (message.hasRemaining() && runtime.getArchive() == null) {
            adoptPeerAnswer(message);
        }
    }

    private void adoptPeerAnswer(ByteReader message) {
        if (message.readBoolean()) {
            hasPassed = true;
        } else if (!hasPassed && message.readBoolean()) {
            archivedPosition = Math.max(archivedPosition, message.readVarint());
            for (int remaining = message.readCount(); remaining > 0; remaining--) {
                archivedVersionsByLogId.merge(
                        message.readLong(),
                        new CommandVersions(message.readVarint(), message.readVarint()),
                        CommandVersions::mergeMaximum);
            }
            answeredRestartTerm = restartTerm;
        }
    }

    void addProblems(List<String> problems) {
        if (isArchiveAhead()) {
            String conflict = isArchivedPositionAhead()
                    ? "The archive reaches position " + archivedPosition + ", but the log ended at "
                            + positionAtElection
                    : "The archive has " + (hasNewerArchivedTokens(logEndState) ? "token" : "layout")
                            + " changes that the log lacks";
            problems.add(
                    conflict
                            + ": the sequencers have lost data, and admit nothing. Restore from the archive, or set another archive_url to abandon it.");
        } else if (isAwaitingArchive()) {
            problems.add(
                    "After a start of two or all sequencers, the log admits nothing until the archive has answered, because that"
                            + " may hold later operations. Restore access to it, or set trusted_sequencers if their disks are certainly current.");
        }
    }
}
