package com.hexmoor.server.shard;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.chunks.ChunkCache;
import com.hexmoor.server.chunks.MessageAssembler;
import com.hexmoor.server.chunks.RecordSelection;
import com.hexmoor.server.query.ShardQueries;
import com.hexmoor.server.relay.LogSubscription;
import com.hexmoor.server.runtime.Histogram;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.storage.ids.IdCheckListener;
import com.hexmoor.server.storage.ids.IdRecords;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayDeque;
import java.util.List;

/** One replica of an id shard. It follows the log, and passes each batch on once all of its id checks have finished. */
public final class ShardNode implements Node, IdCheckListener {
    private static final long BLOCKED_INTERVAL_NANOS = 5_000_000;
    private static final long MAX_UNSENT_POSITIONS = 1 << 21;
    /** The records to claim before sending and returning to the event loop. */
    private static final int TURN_RECORDS = 8192;

    private final NodeRuntime runtime;
    private final LogSubscription log;
    private final MessageAssembler assembler;
    private final ShardStore store;
    private final LegSender sender;
    private final ShardQueries queries;
    private final Histogram durations;
    private final ArrayDeque<ClaimedBatch> unclaimed = new ArrayDeque<>();
    private final ArrayDeque<ClaimedBatch> unsent = new ArrayDeque<>();
    private LogCursor receivedCursor = LogCursor.START;

    public ShardNode(NodeRuntime runtime) {
        this.runtime = runtime;
        log = new LogSubscription(runtime);
        assembler = new MessageAssembler(runtime, new ChunkCache(runtime), this::routeMessage);
        store = new ShardStore(runtime);
        sender = new LegSender(
                new ReuseResolver(store.history), runtime.getCluster().ledgers().size());
        queries = new ShardQueries(runtime, store.history);
        durations = Histogram.forStage(runtime, "shard");
        runtime.registerMetric(
                "hexmoor_shard_cold_checks_total",
                "Id checks that needed a file.",
                () -> store.idIndex.getStatistics().checkCount());
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        assembler.onMessage(link, message);
    }

    @Override
    public void onClosed(Link link) {
        assembler.onClosed(link);
    }

    @Override
    public long doWork(long nowNanos) {
        long deadlineNanos = assembler.doWork(nowNanos);
        if (!isFull()) {
            deadlineNanos = Math.min(deadlineNanos, log.doWork(receivedCursor.position(), nowNanos));
        }
        for (int recordCount = 0; recordCount < TURN_RECORDS && !unclaimed.isEmpty() && !store.isBacklogged(); ) {
            ClaimedBatch claimed = unclaimed.remove();
            store.addBatch(claimed);
            unsent.add(claimed);
            recordCount += claimed.recordCount;
        }
        store.idIndex.deliverChecks(this);
        deadlineNanos = Math.min(deadlineNanos, store.doWork(nowNanos));
        while (!unsent.isEmpty() && unsent.element().pendingCheckCount == 0) {
            ClaimedBatch claimed = unsent.remove();
            sender.addBatch(claimed);
            durations.recordDuration(runtime.getNanoTime() - claimed.receivedNanos, claimed.recordCount);
        }
        if (!unclaimed.isEmpty()) {
            deadlineNanos = Math.min(deadlineNanos, nowNanos + (store.isBacklogged() ? BLOCKED_INTERVAL_NANOS : 0));
        }
        return Math.min(deadlineNanos, sender.sendMessages(log.isLive(nowNanos), nowNanos));
    }

    @Override
    public NodeStatus getStatus() {
        boolean isLive = log.isLive(runtime.getNanoTime());
        return new NodeStatus(
                isLive,
                false,
                sender.getPosition(),
                List.of(),
                isLive ? List.of() : List.of("it waits for a sequencer that is in contact with a leader"));
    }

    @Override
    public void onFresh(long position) {
        completeCheck(position);
    }

    @Override
    public void onRepeat(
            long position,
            long originalPosition,
            long originalTimeMillis,
            int originalOutcome,
            boolean hasSameContent) {
        completeCheck(position)
                .originals
                .put(
                        position,
                        new IdRecords.Original(originalPosition, originalTimeMillis, originalOutcome, hasSameContent));
    }

    private ClaimedBatch completeCheck(long position) {
        for (ClaimedBatch claimed : unsent) {
            if (position <= claimed.batch.end().position()) {
                claimed.pendingCheckCount--;
                return claimed;
            }
        }
        throw new IllegalStateException("no unsent batch has position=" + position);
    }

    private boolean isFull() {
        return receivedCursor.position() - sender.getPosition() > MAX_UNSENT_POSITIONS;
    }

    private void routeMessage(Link link, ByteReader message) {
        int type = message.readByte();
        switch (type) {
            case MessageType.BATCHES -> {
                if (isFull()) {
                    link.close();
                } else if (log.onHeard(link, message.readVarint(), runtime.getNanoTime())) {
                    onBatches(message);
                }
            }
            case MessageType.BATCHES_UNAVAILABLE -> link.close();
            case MessageType.SUBSCRIBE_LEGS -> sender.subscribe(link, RecordSelection.decode(message));
            case MessageType.QUERY -> queries.onQuery(link, message);
            default -> throw new IllegalStateException("unexpected message type=" + type);
        }
    }

    private void onBatches(ByteReader message) {
        while (message.hasRemaining()) {
            Batch batch = Batch.decode(message);
            // A new subscription may overlap the one that it replaces.
            if (batch.end().position() > receivedCursor.position()) {
                if (!batch.start().equals(receivedCursor)) {
                    throw new IllegalStateException(
                            "a batch has start=" + batch.start() + ", expected=" + receivedCursor);
                }
                receivedCursor = batch.end();
                unclaimed.add(new ClaimedBatch(batch, message.getArray(), store.shardCount, runtime.getNanoTime()));
            }
        }
    }
}
