package com.hexmoor.server.sequencer;

import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SettingConflictException;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Keeps cluster.toml from reinterpreting a log that has no layout, because it was created before {@link ClusterVersion#LOGGED_FIRST_LAYOUT}. The
 * file's layout counts as confirmed, and is stored, once it fits the log and a replica of every ledger.
 */
final class FirstLayoutCheck {
    private final NodeRuntime runtime;
    private final SequencerState committedState;

    /** A replica whose records name another ledger index does not open. */
    private final BitSet ledgersWithData = new BitSet();

    FirstLayoutCheck(NodeRuntime runtime, SequencerState committedState) {
        this.runtime = runtime;
        this.committedState = committedState;
    }

    /**
     * Throws SettingConflictException unless the layout can have the ledgers that the log has created. Unless isAtLogEnd, a later entry may
     * create more, since release 1.0.0 added a ledger without a new layout.
     */
    void requireLedgerCount(boolean isAtLogEnd) {
        Layout layout = runtime.getCluster().layout();
        int loggedCount = committedState.getSummary().getLedgerCount();
        int listedCount = layout.ledgers().size();
        if (loggedCount > listedCount
                || (isAtLogEnd && layout.version() == 0 && loggedCount > 0 && loggedCount < listedCount)) {
            throw new SettingConflictException("the log has " + loggedCount + " ledgers, but cluster.toml lists "
                    + listedCount + "; undo the edit, and use hexmoor ledger add");
        }
        if (isAtLogEnd && layout.version() == 0 && !runtime.isLayoutConfirmed()) {
            requireArchivedOrder(layout);
        }
    }

    /** The replicas' first local records may fit another order, but they delete history only once a manifest lists the ledgers. */
    private void requireArchivedOrder(Layout layout) {
        LogCatalog catalog = committedState.getCatalog();
        if (!catalog.hasManifest()) {
            return;
        }
        List<String> archivedCodes =
                Manifests.decodeLayout(catalog.getManifest()).ledgers();
        if (Collections.indexOfSubList(layout.ledgers(), archivedCodes) != 0) {
            throw new SettingConflictException("the log has the ledgers " + archivedCodes + ", but cluster.toml lists "
                    + layout.ledgers() + "; undo the edit");
        }
    }

    void onDurablePositions(DurablePositions report) {
        Layout layout = runtime.getCluster().layout();
        if (runtime.isLayoutConfirmed() || layout.version() > 0) {
            return;
        }
        report.getReplicasList().stream()
                .filter(replica -> replica.getPosition() > 0)
                .forEach(replica -> ledgersWithData.set(replica.getLedger()));
        if (ledgersWithData.cardinality() == layout.ledgers().size()
                && committedState.getSummary().getLedgerCount()
                        == layout.ledgers().size()) {
            requireArchivedOrder(layout);
            runtime.adoptLayout(layout);
        }
    }
}
