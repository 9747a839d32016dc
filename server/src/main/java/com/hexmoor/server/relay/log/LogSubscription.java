package com.hexmoor.server.relay.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.RecordSelection;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a relay subscribed to a sequencer: its own zone's where that one answers, unless another is {@linkplain SequencerProbes faster}. */
public final class LogSubscription {
    /** The position that asks for the newest batch. */
    public static final long NEWEST = -1;

    private static final long SILENCE_TIMEOUT_NANOS = 400_000_000;
    private static final long CONNECT_TIMEOUT_NANOS = 1_500_000_000;
    private static final long RETRY_INTERVAL_NANOS = 20_000_000;
    private static final long LEAVE_INTERVAL_NANOS = 2_000_000_000;

    private final NodeRuntime runtime;
    private final SequencerProbes probes;
    private Layout layout;
    private List<NodeConfig> sequencers;
    private BitSet requiredLedgers = new BitSet();

    /** The ledgers that the present subscriptions may lack. */
    private final BitSet omittedLedgers = new BitSet();

    private int sequencerIndex = -1;
    private @Nullable Link link;
    private long timeoutNanos;
    private long retryNanos;
    private long liveUntilNanos;
    private long lastHeardNanos;

    /** A second subscription, to a faster or nearer sequencer, that replaces the first if it is not behind. */
    private @Nullable Link successor;

    private int successorIndex;
    private long successorPosition;
    private long nextLeaveNanos;

    public LogSubscription(NodeRuntime runtime) {
        this.runtime = runtime;
        probes = new SequencerProbes(runtime);
        lastHeardNanos = runtime.getNanoTime();
        layout = runtime.getCluster().layout();
        sequencers = SequencerPlacement.rankVoters(layout, runtime.getSelf().zone());
        runtime.registerMetric(
                "hexmoor_relay_sequencer_zone",
                "The zone of the sequencer that feeds this relay.",
                () -> sequencers
                        .get(Math.floorMod(sequencerIndex, sequencers.size()))
                        .zone());
    }

    public boolean isLive(long nowNanos) {
        return nowNanos < liveUntilNanos;
    }

    /** From now on, receives only batches that have every record of ledgers, which must not change. */
    public void requireLedgers(BitSet ledgers) {
        requiredLedgers = ledgers;
        if (omittedLedgers.intersects(ledgers)) {
            omittedLedgers.clear();
            // The next subscription goes to the same sequencer.
            sequencerIndex -= link == null ? 0 : 1;
            closeLink();
            closeSuccessor();
        }
    }

    /** Inspects any message of the relay, and returns whether it belongs to a probe and must be dropped. */
    public boolean recordMessage(Link from, ByteReader message) {
        return probes.recordMessage(from, from.equals(link), message);
    }

    /** Records the arrival of a new batch. */
    public void recordBatch(long batchTimeMillis, long nowNanos) {
        probes.recordBatch(batchTimeMillis, nowNanos);
    }

    /** Records a message on from, and returns whether its batches are to be used. */
    public boolean onHeard(Link from, long committedPosition, long nowNanos) {
        if (from.equals(successor) && committedPosition < successorPosition) {
            closeSuccessor();
        } else if (from.equals(successor)) {
            closeLink();
            link = successor;
            successor = null;
            sequencerIndex = successorIndex;
        }
        if (!from.equals(link)) {
            return false;
        }
        timeoutNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
        liveUntilNanos = timeoutNanos;
        lastHeardNanos = nowNanos;
        return true;
    }

    /** Moves to the next sequencer, unless the last such move was too recent to have taken effect. */
    public void leaveSlowSequencer(long nowNanos) {
        if (isLive(nowNanos) && nowNanos >= nextLeaveNanos) {
            nextLeaveNanos = nowNanos + LEAVE_INTERVAL_NANOS;
            closeLink();
        }
    }

    /** Ends the subscription; the next one starts with the home sequencer. */
    public void restart() {
        closeLink();
        closeSuccessor();
        sequencerIndex = -1;
        liveUntilNanos = 0;
        lastHeardNanos = runtime.getNanoTime();
    }

    public long doWork(long afterPosition, long nowNanos) {
        updateSequencers();
        if (link != null && (!link.isOpen() || nowNanos >= timeoutNanos)) {
            closeLink();
        }
        if (link == null) {
            if (nowNanos < retryNanos) {
                return retryNanos;
            }
            sequencerIndex = (sequencerIndex + 1) % sequencers.size();
            link = subscribe(sequencerIndex, afterPosition);
            timeoutNanos = nowNanos + CONNECT_TIMEOUT_NANOS;
            retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            probes.reset(nowNanos);
        }
        NodeConfig faster =
                probes.pollFasterSequencer(sequencers, sequencers.get(sequencerIndex), afterPosition, nowNanos);
        if (faster != null) {
            closeSuccessor();
            successorIndex = sequencers.indexOf(faster);
            successor = subscribe(successorIndex, afterPosition);
            successorPosition = afterPosition;
        }
        return timeoutNanos;
    }

    /** Handles a refusal, and returns whether it came from the current sequencer. */
    public boolean onUnavailable(Link from) {
        if (from.equals(successor)) {
            closeSuccessor();
        }
        return from.equals(link);
    }

    /** Keeps the present subscription, unless its sequencer has been removed. */
    @SuppressWarnings("ReferenceEquality") // Each change of the layout creates a new instance.
    private void updateSequencers() {
        if (layout == runtime.getCluster().layout()) {
            return;
        }
        layout = runtime.getCluster().layout();
        List<NodeConfig> ranked =
                SequencerPlacement.rankVoters(layout, runtime.getSelf().zone());
        if (!ranked.equals(sequencers)) {
            sequencers = ranked;
            sequencerIndex = link == null ? -1 : ranked.indexOf(layout.nodes().get(link.getPeer()));
            closeSuccessor();
            probes.reset(runtime.getNanoTime());
            if (sequencerIndex < 0) {
                closeLink();
            }
        }
    }

    private Link subscribe(int index, long afterPosition) {
        Link opened = runtime.connect(sequencers.get(index).index());
        RecordSelection selection =
                RecordSelection.createForRelay(runtime.getCluster(), runtime.getSelf(), requiredLedgers);
        omittedLedgers.or(selection.omittedLedgers());
        // The subscription then accepts a stale position, because once every sequencer has had its turn, none is
        // current, and an old position is better than none.
        boolean acceptsStalePosition =
                runtime.getNanoTime() - lastHeardNanos >= sequencers.size() * CONNECT_TIMEOUT_NANOS;
        opened.send(SchemaMessages.encodeMessage(selection
                .startRequest()
                .setAfterPosition(afterPosition)
                .setAcceptsStalePosition(acceptsStalePosition)
                .build()));
        return opened;
    }

    private void closeLink() {
        if (link != null) {
            link.close();
            link = null;
            probes.reset(runtime.getNanoTime());
        }
    }

    private void closeSuccessor() {
        if (successor != null) {
            successor.close();
            successor = null;
        }
    }
}
