package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.history.BackfillRange;
import com.hexmoor.server.ledger.recovery.CatchUp;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.ledger.recovery.SiblingStatus;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.CloseSnapshotSession;
import com.hexmoor.server.schema.FetchSnapshotRange;
import com.hexmoor.server.schema.OpenSnapshotSession;
import com.hexmoor.server.schema.SnapshotOffer;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica that is behind copies a snapshot instead of executing what it lacks, and runs that copy.
 * The replica's own files stay in use until the copy is complete and verified.
 */
public final class SnapshotClient {
    private static final long REQUEST_INTERVAL_NANOS = 2_000_000_000;
    /** A busy node may take seconds to read a reply, and a new request would make it obsolete. */
    private static final long MANIFEST_TIMEOUT_NANOS = 20_000_000_000L;
    /** A sibling without a checkpoint sends no manifest, so the catch-up waits only this long for one. */
    private static final long DECISION_NANOS = 1_000_000_000;

    /** A copy that takes longer may be slower than executing, so a replica with a state of its own then does both. */
    private static final long MAX_SUSPENSION_NANOS = 5_000_000_000L;

    private static final long EXCLUSION_NANOS = 10_000_000_000L;
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    /** Executing a byte of history takes about as long as copying this many; see journal/snapshots.md. */
    private static final int EXECUTION_COST = 2;

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaDirectory directory;
    private final ReplicaClient siblings;

    private final long minLagBytes;
    /** By node index, for the current catch-up. */
    private final Map<Integer, SiblingStatus> statuses = new TreeMap<>();

    private @Nullable SessionCall call;

    /** The size of the replica's own history. */
    private long historyBytes;

    private BackfillRange siblingRange = BackfillRange.EMPTY;
    private long requestNanos;
    private long suspensionEndNanos;
    private int primaryNode;
    private boolean isFromSibling;
    private boolean prefersExecution;
    /** Set after a copy has failed its verification, which does not show whose segment was wrong. */
    private boolean usesOneSource;

    private long positionAtRequest = -1;
    /** Whether the catch-up made no progress between the last two requests, as when it needs an archive that is down. */
    private boolean isCatchUpStalled;

    private @Nullable SnapshotDownload download;

    public SnapshotClient(NodeRuntime runtime, int ledger, ReplicaDirectory directory, PeerLinks links) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.directory = directory;
        siblings = new ReplicaClient(runtime, links, MAX_QUEUED_BYTES);
        minLagBytes = runtime.getCluster().settings().get(SettingKeys.SNAPSHOT_MIN_LAG_BYTES);
    }

    /** While prefersExecution is set, the replica copies a snapshot only if it can fetch no history. */
    public void setPrefersExecution(boolean prefersExecution) {
        this.prefersExecution = prefersExecution;
    }

    public boolean isCopying() {
        return download != null;
    }

    /** Returns whether fetching history now would probably be wasted. */
    public boolean isCopyingOrDeciding(long nowNanos) {
        return (download != null && nowNanos < suspensionEndNanos)
                || (isAwaitingManifest(nowNanos) && positionAtRequest == 0 && nowNanos - requestNanos < DECISION_NANOS);
    }

    /** Returns the archived files that the siblings had on local disk when they sent their last manifests. */
    public BackfillRange getSiblingRange() {
        return siblingRange;
    }

    /** Returns the progress of the copy, or null if there is none. */
    public @Nullable String describeProgress() {
        return download == null
                ? null
                : download.getWrittenBytes() + " of " + download.getManifest().getFileBytes() + " bytes";
    }

    public void onSiblingStatus(int node, SiblingStatus status) {
        statuses.put(node, status);
    }

    /** Handles SNAPSHOT_MANIFEST or SNAPSHOT_RANGE after its ledger. */
    public void onReply(ByteReader message) {
        siblings.onReply(message);
    }

    private void addSource(SiblingSource source, BackfillRange range, CatchUp catchUp) {
        int node = source.attempt.getRoute().peer();
        siblingRange = siblingRange.addRange(range);
        // A sibling with an archive omits the archived files, which a node without one could neither read nor backfill.
        boolean isUsable = runtime.getArchive() != null || range.equals(BackfillRange.EMPTY);
        if (download != null) {
            if (!usesOneSource) {
                download.addSource(source);
            }
        } else if (isUsable
                && !siblings.isExcluded(ledger, node)
                && (isCatchUpStalled || !prefersExecution)
                && isCopyFaster(source.manifest, catchUp.getPosition())) {
            primaryNode = node;
            startDownload(source.manifest, source, catchUp);
            isFromSibling = true;
        }
    }

    /** Starts a copy, while there is none. */
    public SnapshotDownload startDownload(SnapshotManifest manifest, SnapshotDownload.Source primary, CatchUp catchUp) {
        runtime.log(
                Level.INFO,
                "snapshot_started",
                "ledger",
                getCode(),
                "position",
                manifest.checkpointPosition(),
                "bytes",
                manifest.getFileBytes());
        suspensionEndNanos = catchUp.getPosition() == 0 ? Long.MAX_VALUE : runtime.getNanoTime() + MAX_SUSPENSION_NANOS;
        isFromSibling = false;
        download = new SnapshotDownload(
                runtime, directory.clearNextGeneration(), manifest, primary, catchUp.getWindowBytes());
        return download;
    }

    /** Returns true, once, when the next generation holds a snapshot that is ahead of all that the replica has. */
    public boolean doWork(long nowNanos, CatchUp catchUp, long historyBytes, boolean isDiskLow) {
        this.historyBytes = historyBytes;
        siblings.doWork(nowNanos);
        if (!catchUp.isActive()) {
            cancel("the replica follows a relay");
            statuses.clear();
            usesOneSource = false;
        } else if (isDiskLow) {
            cancel("the disk is nearly full");
        } else if (download != null) {
            return advanceDownload(download, catchUp.getPosition(), nowNanos);
        } else if ((requestNanos == 0 || nowNanos - requestNanos >= REQUEST_INTERVAL_NANOS)
                && !isAwaitingManifest(nowNanos)
                && (catchUp.needsSnapshot()
                        || statuses.values().stream()
                                .anyMatch(status -> status.historyBytes() - historyBytes > minLagBytes))) {
            requestManifests(catchUp, nowNanos);
        }
        return false;
    }

    /** Abandons the copy, if there is one, and deletes its files. */
    public void cancel(String cause) {
        closeSessions();
        if (download != null) {
            download.close();
            download = null;
            discardCopy(cause);
        }
    }

    /** Deletes a complete copy that the replica could not open, and avoids its source for a while. */
    public void rejectCopy(String cause) {
        usesOneSource = true;
        excludePrimary();
        discardCopy(cause);
    }

    private void excludePrimary() {
        siblings.excludePeer(ledger, primaryNode, EXCLUSION_NANOS);
    }

    private void discardCopy(String cause) {
        runtime.log(Level.WARNING, "snapshot_abandoned", "ledger", getCode(), "cause", cause);
        directory.clearNextGeneration();
    }

    private boolean advanceDownload(SnapshotDownload current, long position, long nowNanos) {
        current.doWork(nowNanos);
        String failure = current.getFailure();
        if (failure != null) {
            excludePrimary();
            cancel(failure);
        } else if (current.getManifest().checkpointPosition() <= position) {
            cancel("the replica has passed it");
        } else if (current.isComplete()) {
            runtime.log(Level.INFO, "snapshot_copied", "ledger", getCode(), "sources", current.formatSuppliers());
            closeSessions();
            current.close();
            download = null;
            if (isFromSibling) {
                directory.markOutcomesUnverified(directory.getNextGeneration());
            }
            return true;
        }
        positionAtRequest = -1;
        return false;
    }

    private boolean isAwaitingManifest(long nowNanos) {
        return call != null && call.sourcesByNode.isEmpty() && call.isAwaitingReply(nowNanos);
    }

    private void requestManifests(CatchUp catchUp, long nowNanos) {
        long position = catchUp.getPosition();
        closeSessions();
        siblingRange = BackfillRange.EMPTY;
        requestNanos = nowNanos;
        isCatchUpStalled = position == positionAtRequest || catchUp.needsSnapshot();
        positionAtRequest = position;
        call = new SessionCall(catchUp);
        siblings.startCall(call);
    }

    private void closeSessions() {
        if (call != null) {
            call.endCall();
            call = null;
        }
    }

    private boolean isCopyFaster(SnapshotManifest manifest, long position) {
        if (manifest.checkpointPosition() <= position
                || manifest.getFileBytes() > runtime.getDisk().getFreeBytes() - DiskReserve.getBytes(runtime)) {
            return false;
        }
        double skippedShare = (double) (manifest.checkpointPosition() - position) / (manifest.endPosition() - position);
        double skippedBytes = skippedShare * (manifest.historyBytes() - historyBytes);
        return isCatchUpStalled || manifest.getFileBytes() < EXECUTION_COST * skippedBytes;
    }

    private String getCode() {
        return runtime.getCluster().ledgers().get(ledger);
    }

    /** Keeps a session open on every sibling, until it is ended. A session's first reply is its manifest, and the others are ranges. */
    private final class SessionCall extends ReplicaCall {
        final Map<Integer, SiblingSource> sourcesByNode = new HashMap<>();
        private final CatchUp catchUp;

        SessionCall(CatchUp catchUp) {
            super(siblings, SnapshotClient.this.ledger);
            this.catchUp = catchUp;
        }

        @Override
        protected List<Route> listRoutes() {
            return Stream.concat(
                            client.listSiblings(ledger).stream(),
                            statuses.keySet().stream().filter(NodeConfig::isShadow))
                    .map(node -> new Route(node, false))
                    .toList();
        }

        @Override
        protected int countMissingAnswers() {
            return Integer.MAX_VALUE;
        }

        @Override
        protected long getSilenceTimeoutNanos() {
            return MANIFEST_TIMEOUT_NANOS;
        }

        @Override
        protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
            return SchemaMessages.encodeMessage(
                    ledger, attempt.getRequestId(), OpenSnapshotSession.getDefaultInstance());
        }

        @Override
        protected ByteWriter encodeCancellation(long requestId) {
            return SchemaMessages.encodeMessage(ledger, CloseSnapshotSession.getDefaultInstance());
        }

        @Override
        protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
            SiblingSource source = sourcesByNode.get(attempt.getRoute().peer());
            if (source == null) {
                SnapshotOffer offer = SchemaMessages.parseBody(SnapshotOffer.parser(), reply);
                source = new SiblingSource(attempt, SnapshotManifest.fromProto(offer.getManifest()));
                sourcesByNode.put(attempt.getRoute().peer(), source);
                addSource(
                        source,
                        new BackfillRange(offer.getBackfillAfterPosition(), offer.getBackfillIdNamesList()),
                        catchUp);
            } else if (download != null) {
                download.onRange(
                        source, source.manifest.files().get(reply.readVarintAsInt()), reply.readVarint(), reply);
            }
        }

        @Override
        protected void onRoutesExhausted(long nowNanos) {}
    }

    private final class SiblingSource implements SnapshotDownload.Source {
        final ReplicaCall.Attempt attempt;
        final SnapshotManifest manifest;
        private final Map<FileEntry, Integer> fileIndexes = new HashMap<>();

        SiblingSource(ReplicaCall.Attempt attempt, SnapshotManifest manifest) {
            this.attempt = attempt;
            this.manifest = manifest;
            manifest.files().forEach(entry -> fileIndexes.put(entry, fileIndexes.size()));
        }

        @Override
        public String getName() {
            return runtime.getCluster()
                    .nodes()
                    .get(NodeConfig.toNodeIndex(attempt.getRoute().peer()))
                    .id();
        }

        @Override
        public boolean hasFile(FileEntry entry) {
            return fileIndexes.containsKey(entry);
        }

        @Override
        public boolean isOpen() {
            return attempt.isLinkOpen();
        }

        @Override
        public void requestRange(FileEntry entry, long fileOffset, int byteCount) {
            attempt.sendMessage(SchemaMessages.encodeMessage(
                    ledger,
                    FetchSnapshotRange.newBuilder()
                            .setFileIndex(Objects.requireNonNull(fileIndexes.get(entry)))
                            .setFileOffset(fileOffset)
                            .setByteCount(byteCount)
                            .build()));
        }

        /** An empty range gets no reply. */
        @Override
        public void sendKeepAlive() {
            attempt.sendMessage(SchemaMessages.encodeMessage(ledger, FetchSnapshotRange.getDefaultInstance()));
        }
    }
}
