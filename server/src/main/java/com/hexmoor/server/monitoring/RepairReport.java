package com.hexmoor.server.monitoring;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RepairState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node that repair or a drain has changed.
 *
 * @param state one of this class's constants
 * @param substitute the id of the node that takes its work, unless several do or it is a sequencer
 */
public record RepairReport(
        String node,
        String role,
        int zone,
        int site,
        String state,
        @Nullable String substitute) {
    /** It works for its zone in another site. */
    public static final String DISPLACED = "displaced";

    public static final String REPLACING = "replacing";
    public static final String REPLACED = "replaced";
    public static final String DRAINING = "draining";
    public static final String DRAINED = "drained";

    static List<RepairReport> listRepairs(Layout layout) {
        var reports = new ArrayList<RepairReport>();
        for (NodeConfig node : layout.nodes()) {
            String state = findState(layout, node);
            int substitute = layout.repair().getSubstitute(node.index());
            if (state != null && !layout.isRemoved(node.index())) {
                reports.add(new RepairReport(
                        node.id(),
                        node.role().getName(),
                        node.zone(),
                        node.site(),
                        state,
                        substitute == RepairState.NO_SUBSTITUTE
                                ? null
                                : layout.nodes().get(substitute).id()));
            }
        }
        return reports;
    }

    private static @Nullable String findState(Layout layout, NodeConfig node) {
        boolean isIdle = layout.isIdle(node.index());
        if (layout.repair().isDrained(node.index())) {
            return isIdle ? DRAINED : DRAINING;
        }
        if (layout.repair().isReplaced(node.index())
                || layout.sequencerChange().leaving().contains(node.index())) {
            return isIdle ? REPLACED : REPLACING;
        }
        return node.site() != node.zone() && !isIdle ? DISPLACED : null;
    }
}
