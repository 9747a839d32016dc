package com.hexmoor.server.relay;

import com.hexmoor.server.relay.gateways.Gateways;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.timing.StageTimes;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.BitSet;
import java.util.function.Consumer;

/** The parts of a relay that outlive a {@link FeedServer}. */
record RelayContext(
        NodeRuntime runtime,
        Consumer<BitSet> onServedLedgersChanged,
        RelayLimits limits,
        TickPolicy ticks,
        StageTimes stages,
        Gateways gateways,
        PeerLinks rootLinks,
        BackgroundQueue slicer) {
    static RelayContext createFrom(NodeRuntime runtime, Consumer<BitSet> onServedLedgersChanged) {
        RelayLimits limits = RelayLimits.computeFrom(runtime);
        var ticks = new TickPolicy(runtime.getCluster());
        return new RelayContext(
                runtime,
                onServedLedgersChanged,
                limits,
                ticks,
                new StageTimes(runtime, ticks),
                new Gateways(limits.queuedBytes()),
                new PeerLinks(runtime),
                runtime.createBackgroundQueue("slicer"));
    }
}
