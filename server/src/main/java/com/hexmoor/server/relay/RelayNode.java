package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.relay.evaluation.Evaluator;
import com.hexmoor.server.relay.gateways.Gateways;
import com.hexmoor.server.relay.log.LogSubscription;
import com.hexmoor.server.relay.timing.RoundGate;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.rpc.chunks.ChunkCache;
import com.hexmoor.server.rpc.chunks.MessageAssembler;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.SubscribeResults;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/** A relay. This class follows the log, routes messages to the relay's parts, and runs their timers. */
public final class RelayNode implements Node {
    private static final long MAX_PEER_LEAD_NANOS = 60_000_000;

    private final NodeRuntime runtime;
    private final RelayContext context;
    private final LogSubscription log;
    private final MessageAssembler assembler;
    private final Gateways gateways;
    private final RoundGate gatewayGate;

    private FeedServer server;

    /** Whether server follows the log; until the first batch arrives, it is a placeholder at the log's start. */
    private boolean following;

    /** Set once the layout needs this process to restart. A relay's subscription and evaluation depend on its zone's root. */
    private boolean isRetired;

    private long lastHealthNanos;

    public RelayNode(NodeRuntime runtime) {
        this.runtime = runtime;
        assembler = new MessageAssembler(runtime, new ChunkCache(runtime), this::routeMessage);
        log = new LogSubscription(runtime);
        context = RelayContext.createFrom(runtime, ledgers -> {
            assembler.requireLedgers(ledgers);
            log.requireLedgers(ledgers);
        });
        gateways = context.gateways();
        gatewayGate = new RoundGate(context.ticks());

        server = new FeedServer(context, LogCursor.START);
        if (server.role instanceof RootRole) {
            assembler.requireMultiLedgerRecords();
        }
        runtime.registerMetric("hexmoor_relay_position", "The last position sliced.", this::getPosition);
        runtime.registerMetric(
                "hexmoor_relay_ticks_total", "Ticks that sent slices or reads.", () -> server.sender.tickCount);
        runtime.registerMetric(
                "hexmoor_relay_ledgers",
                "Ledgers that this relay slices.",
                () -> server.peers.getServedLedgers().cardinality());
        runtime.registerMetric(
                "hexmoor_relay_waiting_transfers",
                "Operations whose reads are incomplete.",
                () -> server.exchange.table.getOperationCount());
        if (server.role instanceof LeafRole) {
            runtime.registerMetric(
                    "hexmoor_relay_leaf_links",
                    "Ledger nodes on this leaf.",
                    () -> server.peers.getNodes().size());
        } else {
            runtime.registerMetric(
                    "hexmoor_relay_deferred_reads_total",
                    "Chain links evaluated.",
                    () -> ((Evaluator) server.exchange).receivedLinkCount);
        }
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (!isRetired && !log.recordMessage(link, message)) {
            assembler.onMessage(link, message);
        }
    }

    private void routeMessage(Link link, ByteReader message) {
        long nowNanos = runtime.getNanoTime();
        MessageType type = MessageType.read(message);
        switch (type) {
            case BATCHES -> {
                long committedPosition = message.readVarint();
                if (server.isSlicerBacklogged()) {
                    // The sequencer does not wait for the relay, so the subscription ends until the slicer catches up.
                    link.close();
                } else if (log.onHeard(link, committedPosition, nowNanos)) {
                    onBatches(committedPosition, message, nowNanos);
                }
            }
            case BATCHES_UNAVAILABLE -> {
                if (log.onUnavailable(link)) {
                    skipToNewest("the sequencer cannot continue from the relay's position");
                }
            }
            case PUBLICATION -> server.onNodeMessage(link, message, nowNanos);
            case EXCHANGE -> server.onRelayMessage(link, message, nowNanos);
            case SUBSCRIBE_RESULTS ->
                gateways.subscribe(
                        link,
                        SchemaMessages.parseBody(SubscribeResults.parser(), message)
                                .getSession());
            case READ_BALANCES -> server.balances.addRequest(link, message, nowNanos);
            default -> throw new IllegalStateException("unexpected message type=" + type);
        }
    }

    @Override
    public void onClosed(Link link) {
        assembler.onClosed(link);
        gateways.remove(link);
        server.peers.removeNode(link);
        lastHealthNanos = 0;
    }

    @Override
    public void onClusterChanged(ClusterConfig previous) {
        isRetired |=
                runtime.getCluster().layout().requiresRestart(runtime.getSelf().index(), previous.layout());
        server.role.onClusterChanged();
        context.ticks().setCluster(runtime.getCluster());
        server.peers.updateAssignment();
        lastHealthNanos = 0;
    }

    @Override
    public long doWork(long nowNanos) {
        if (isRetired) {
            return Long.MAX_VALUE;
        }
        long receivedPosition = server.getReceivedCursor().position();
        if (server.role.getLeadNanos(receivedPosition, nowNanos) > MAX_PEER_LEAD_NANOS) {
            log.leaveSlowSequencer(nowNanos);
        }
        long deadline = assembler.doWork(nowNanos);
        if (!server.isSlicerBacklogged()) {
            deadline = Math.min(deadline, log.doWork(following ? receivedPosition : LogSubscription.NEWEST, nowNanos));
        }
        context.ticks().updateLoad(nowNanos);
        if (following) {
            deadline = Math.min(deadline, server.advance(nowNanos));
        }
        boolean live = followsLog(nowNanos) && server.role.hasLiveRoot(nowNanos);
        deadline = Math.min(deadline, server.sender.sendIfDue(live, server.role.getEvictedPosition(), nowNanos));
        if (server.rounds.pollEndedRounds(nowNanos)) {
            gatewayGate.open();
            server.role.onRoundAnswered();
        }
        deadline = Math.min(deadline, server.rounds.getDeadlineNanos());
        deadline = Math.min(deadline, server.role.sendOutput(followsLog(nowNanos), nowNanos));
        return Math.min(deadline, sendToGateways(nowNanos));
    }

    @Override
    public NodeStatus getStatus() {
        long nowNanos = runtime.getNanoTime();
        var problems = new ArrayList<String>();
        if (!followsLog(nowNanos)) {
            problems.add("it waits for a sequencer that is in contact with a leader");
        } else if (!server.role.hasLiveRoot(nowNanos)) {
            problems.add("it waits for "
                    + new RelayTree(runtime.getCluster())
                            .getRoot(runtime.getSelf().zone())
                            .id());
        }
        return new NodeStatus(problems.isEmpty(), false, getPosition(), List.of(), problems);
    }

    private long getPosition() {
        return server.window.getHead().position();
    }

    private boolean followsLog(long nowNanos) {
        return following && log.isLive(nowNanos);
    }

    private void onBatches(long committedPosition, ByteReader message, long nowNanos) {
        while (message.hasRemaining()) {
            int offset = message.getOffset();
            Batch batch = Batch.decode(message);
            if (!following) {
                following = true;
                if (!batch.start().equals(server.getReceivedCursor())) {
                    server.close();
                    server = new FeedServer(context, batch.start());
                }
            }
            // Batches that were already received are skipped, because a new subscription may overlap the one that it
            // replaces.
            if (batch.end().position() > server.getReceivedCursor().position()) {
                if (!batch.start().equals(server.getReceivedCursor())) {
                    skipToNewest("a batch does not continue the relay's position");
                    return;
                }
                log.recordBatch(batch.timeMillis(), nowNanos);
                server.addBatch(batch, message.getArray(), offset, message.getOffset() - offset, nowNanos);
            }
        }
        if (following
                && committedPosition - getPosition() > Math.max(context.limits().windowPositions(), 1 << 16)) {
            skipToNewest("the relay is too far behind the log");
        }
    }

    /** Gives up the present run of the log. Replicas fetch the gap from their siblings or the sequencers. */
    private void skipToNewest(String reason) {
        runtime.log(Level.WARNING, "relay_skipping", "position", getPosition(), "reason", reason);
        following = false;
        log.restart();
    }

    /** A health report that is due waits up to a round for results, whose packets it then shares. */
    private long sendToGateways(long nowNanos) {
        TickPolicy ticks = context.ticks();
        long healthIntervalNanos = ticks.getHealthIntervalNanos(nowNanos - server.window.getHeadNanos());
        long healthDueNanos = lastHealthNanos == 0 ? 0 : lastHealthNanos + healthIntervalNanos;
        boolean hasResults = gateways.hasUrgentResults() || server.exchange.hasUnsentMerges();
        long dueNanos =
                Math.max(gatewayGate.getDueNanos(), hasResults ? 0 : healthDueNanos + ticks.getRoundTimeoutNanos());
        if (nowNanos < dueNanos) {
            return dueNanos;
        }
        server.exchange.drainMerges();
        if (gateways.hasUrgentResults()) {
            gatewayGate.onSent(ticks.getGatewayIntervalNanos(gateways.sendUrgentResults()), nowNanos);
        }
        if (nowNanos < healthDueNanos) {
            return healthDueNanos + ticks.getRoundTimeoutNanos();
        }
        lastHealthNanos = nowNanos;
        gateways.sendHealth(server.peers.updateHealth(server.window, nowNanos), runtime);
        // The update may have added sections for replicas.
        return nowNanos;
    }
}
