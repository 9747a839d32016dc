package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.RootReportProto;
import com.hexmoor.server.schema.StoreReport;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when the leader commits a manifest, and builds it. An idle cluster commits none. */
final class ManifestBuilder {
    private static final long MIN_COMMAND_DELAY_NANOS = 50_000_000;

    /** Limits the manifests of a run of token changes to 1 MB/s, since each has the whole table. */
    private static final long COMMAND_DELAY_NANOS_PER_BYTE = 1000;

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final long intervalNanos;

    /** The last content of cluster.toml, or null until it has been read. */
    private @Nullable ClusterConfig fileConfig;

    private boolean isConfigurationUnchecked;
    private long nextFileReadNanos;
    private long lastBuildNanos = Long.MIN_VALUE / 2;

    ManifestBuilder(NodeRuntime runtime, long intervalNanos) {
        this.runtime = runtime;
        this.intervalNanos = intervalNanos;
        queue = runtime.createBackgroundQueue("configuration-read");
    }

    /** Returns the catalog with the next manifest of state, which is the end of the log, or null if none is due. */
    @Nullable
    LogCatalog buildIfDue(SequencerState state, RootCollector roots, Collection<StoreReport> reports, long nowNanos) {
        readFileIfDue(nowNanos);
        ClusterConfig file = fileConfig;
        long layoutVersion = runtime.getCluster().layout().version();
        if (file == null || state.getLayoutVersion() > layoutVersion) {
            return null;
        }
        LogCatalog catalog = state.getCatalog();
        Manifest last = catalog.getManifest();
        // A manifest is never overwritten, so a new one replaces a damaged one.
        boolean isHeadDamaged = catalog.hasManifest()
                && reports.stream().anyMatch(report -> report.getDamagedNumber() == last.getNumber());
        boolean endsRestore = last.getOrigin().getPendingSourcesCount() > 0
                && reports.stream()
                        .anyMatch(report ->
                                report.getIsRestoreCompleted() && isStoreOfAllRoots(report.getStoreId(), last));
        long elapsedNanos = nowNanos - lastBuildNanos;
        boolean isDue = (elapsedNanos >= intervalNanos / 3
                        && (isHeadDamaged || endsRestore || state.getPosition() != last.getPosition()))
                || (elapsedNanos >= intervalNanos / 8 && roots.hasVerifiedRoots());
        if (!isDue
                && elapsedNanos >= MIN_COMMAND_DELAY_NANOS + last.getTokens().size() * COMMAND_DELAY_NANOS_PER_BYTE) {
            isDue = state.getTokens().getVersion() != catalog.getSummary().getTokenVersion()
                    || state.getLayoutVersion() != last.getLoggedLayoutVersion()
                    || (isConfigurationUnchecked
                            && !ClusterToml.format(mergeConfiguration(file)).equals(last.getConfiguration()));
            isConfigurationUnchecked = false;
        }
        if (!isDue) {
            return null;
        }
        lastBuildNanos = nowNanos;
        Manifest.Builder content = buildContent(state, mergeConfiguration(file), roots.removeVerifiedRoots());
        if (last.hasOrigin()) {
            content.setOrigin(
                    endsRestore
                            ? last.getOrigin().toBuilder().clearPendingSources().build()
                            : last.getOrigin());
        }
        return catalog.addManifest(content);
    }

    /** A sequencer may use another store than the replicas, whose store still needs the old archive. */
    private static boolean isStoreOfAllRoots(long storeId, Manifest manifest) {
        return storeId != StoreId.NONE
                && manifest.getRootsList().stream()
                        .filter(LedgerRoot::hasRoot)
                        .allMatch(root -> root.getStoreId() == storeId);
    }

    private static Manifest.Builder buildContent(
            SequencerState state, ClusterConfig cluster, Map<Integer, RootReportProto> newRoots) {
        Manifest.Builder content = Manifests.createBuilder(cluster, state.getTokens(), state.getAdminTokenHashes())
                .setLogId(state.getLogId())
                .setLineage(SchemaMessages.toField(state.getLineage().encode(new ByteWriter())))
                .setPosition(state.getPosition())
                .setTimeMillis(state.getTimeMillis())
                .setLoggedLayoutVersion(state.getLayoutVersion());
        for (int ledger = 0; ledger < cluster.ledgers().size(); ledger++) {
            LedgerRoot.Builder root = Manifests.getLedgerRoot(state.getCatalog().getManifest(), ledger).toBuilder();
            RootReportProto report = newRoots.get(ledger);
            if (report != null) {
                root.setRoot(report.getRoot())
                        .setPosition(report.getEndPosition())
                        .setStoreId(report.getStoreId());
            }
            boolean isComplete = root.getPosition() >= state.getSummary().getLastPosition(ledger);
            content.addRoots(root.setCompletePosition(
                    isComplete ? state.getPosition() : Math.max(root.getCompletePosition(), root.getPosition())));
        }
        return content;
    }

    /** The running configuration has this node's overrides, and the addresses as of its start. */
    private ClusterConfig mergeConfiguration(ClusterConfig file) {
        ClusterConfig running = runtime.getCluster();
        return running.withLayout(running.layout().withAddressesOf(file.layout()))
                .withSettings(FixedSettings.copyValues(running.settings(), file.settings()));
    }

    private void readFileIfDue(long nowNanos) {
        if (nowNanos >= nextFileReadNanos) {
            nextFileReadNanos = Long.MAX_VALUE;
            queue.compute(runtime::readClusterFile, config -> {
                fileConfig = config;
                isConfigurationUnchecked = true;
                nextFileReadNanos = nowNanos + intervalNanos;
            });
        }
    }
}
