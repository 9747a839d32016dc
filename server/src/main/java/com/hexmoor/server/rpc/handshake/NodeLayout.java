package com.hexmoor.server.rpc.handshake;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SettingConflictException;
import org.jspecify.annotations.Nullable;

/**
 * A node's newest layout, and the configuration that results from it and from cluster.toml. That file can be edited, so <b>it never
 * decides what stored data means.</b> Its layout, version 0 included, and its restored_position are stored once the log or a peer has confirmed them,
 * and then take precedence.
 */
final class NodeLayout {
    private final NodeRuntime runtime;
    private final LayoutStore store;
    private final int selfIndex;
    private @Nullable BackgroundQueue storeQueue;
    private ClusterConfig fileConfig;
    private Layout layout;
    private Handshake handshake;
    private boolean isConfirmed;
    private volatile ClusterConfig cluster;

    /** Loads the stored layout from disk, which replaces that of fileConfig. */
    NodeLayout(NodeRuntime runtime, Disk disk, ClusterConfig fileConfig, String selfId) {
        this.runtime = runtime;
        this.fileConfig = fileConfig;
        store = new LayoutStore(disk);
        Layout stored = store.loadLayout();
        layout = stored != null ? stored : fileConfig.layout();
        requireSupported(layout);
        isConfirmed = stored != null;
        store.requireRestoredPosition(getRestoredPosition());
        if (isConfirmed) {
            store.saveRestoredPosition(getRestoredPosition());
        }
        handshake = Handshake.createFor(layout);
        cluster = fileConfig.withLayout(layout.withAddressesOf(fileConfig.layout()));
        selfIndex = layout.getNode(selfId).index();
    }

    Layout getLayout() {
        return layout;
    }

    long getRestoredPosition() {
        return fileConfig.settings().get(SettingKeys.RESTORED_POSITION);
    }

    long getVersion() {
        return layout.version();
    }

    Handshake getHandshake() {
        return handshake;
    }

    /** Returns whether the layout is known to be that of the log. */
    boolean isConfirmed() {
        return isConfirmed;
    }

    /** Thread-safe, like {@link #getSelf}. */
    ClusterConfig getCluster() {
        return cluster;
    }

    NodeConfig getSelf() {
        return cluster.nodes().get(selfIndex);
    }

    /** Adopts the addresses in fileLayout, and returns whether one has changed. */
    boolean updateAddresses(Layout fileLayout) {
        fileConfig = fileConfig.withLayout(fileLayout);
        Layout updated = layout.withAddressesOf(fileLayout);
        if (updated.equals(cluster.layout())) {
            return false;
        }
        cluster = fileConfig.withLayout(updated);
        return true;
    }

    /** Stores and confirms next, which is committed. Returns false if it is older, or was confirmed before. */
    boolean adoptLayout(Layout next) {
        if (next.version() < layout.version() || (next.version() == layout.version() && isConfirmed)) {
            return false;
        }
        if (!next.isExtensionOf(layout)) {
            throw new SettingConflictException("the sequencers' log contradicts this node: "
                    + handshake.describeDifference(Handshake.createFor(next)));
        }
        requireSupported(next);
        if (!isConfirmed) {
            store.saveRestoredPosition(getRestoredPosition());
        }
        saveLayout(next);
        layout = next;
        isConfirmed = true;
        handshake = Handshake.createFor(next);
        cluster = fileConfig.withLayout(next.withAddressesOf(fileConfig.layout()));
        return true;
    }

    /** A node that restarted with an older layout could follow an edited file, delete a replica that it has gained since, run in its earlier role, or run a release that cannot read its files, so those cases block. */
    private void saveLayout(Layout next) {
        if (!isConfirmed
                || next.isRemoved(selfIndex)
                || next.clusterVersion() != layout.clusterVersion()
                || next.requiresRestart(selfIndex, layout)
                || !next.nodes().get(selfIndex).ledgers().equals(getSelf().ledgers())) {
            store.saveLayout(next);
            return;
        }
        if (storeQueue == null) {
            storeQueue = runtime.createBackgroundQueue("layout");
        }
        storeQueue.execute(() -> store.saveLayout(next), () -> {});
    }

    private static void requireSupported(Layout candidate) {
        String conflict = ClusterVersion.findConflict(candidate.clusterVersion());
        if (conflict != null) {
            throw new SettingConflictException(conflict);
        }
    }
}
