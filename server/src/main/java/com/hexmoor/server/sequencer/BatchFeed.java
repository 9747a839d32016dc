package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.ChunkFilter;
import com.hexmoor.server.rpc.chunks.CompactSender;
import com.hexmoor.server.rpc.chunks.RecordSelection;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.BatchesUnavailable;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.BatchEntry;
import com.hexmoor.server.sequencer.state.LogHasher;
import com.hexmoor.server.sequencer.state.LogHasher.HashedBatch;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Streams committed batches and their input hashes to subscribed relays, from memory or, for a lagging relay, from the disk. */
final class BatchFeed {
    private static final long NEWEST_BATCH = -1;
    private static final int MAX_MESSAGE_BYTES = 1 << 20;
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final long HEARTBEAT_INTERVAL_NANOS = 50_000_000;
    private static final long BACKPRESSURE_RETRY_NANOS = 2_000_000;
    private static final long READ_TIMEOUT_NANOS = 2_000_000_000;

    private static final class Subscription {
        final Link link;
        final @Nullable ChunkFilter filter;
        final boolean acceptsStalePosition;
        long sentPosition;
        long nextHeartbeatNanos;
        boolean isReading;
        boolean isEnded;

        Subscription(Link link, long afterPosition, RecordSelection selection, boolean acceptsStalePosition) {
            this.acceptsStalePosition = acceptsStalePosition;
            filter = selection.includesAll() ? null : new ChunkFilter(List.of(selection));
            this.link = link;
            sentPosition = afterPosition;
        }
    }

    private final Raft raft;
    private final SegmentLog log;
    private final LogHasher hasher;
    private final SequencerState committedState;
    private final BackgroundQueue readQueue;
    private final Map<Link, Subscription> subscriptions = new LinkedHashMap<>();
    private final ByteWriter out = new ByteWriter();
    private final IntArrayList batchOffsets = new IntArrayList();
    private final CompactSender sender;
    private final NodeRuntime runtime;
    private int pendingReadCount;

    /** When the oldest pending read reached the head of readQueue. */
    private long readStartNanos;

    BatchFeed(
            NodeRuntime runtime,
            Raft raft,
            SegmentLog log,
            LogHasher hasher,
            SequencerState committedState,
            CompactSender sender) {
        this.runtime = runtime;
        this.sender = sender;
        this.raft = raft;
        this.log = log;
        this.hasher = hasher;
        this.committedState = committedState;
        readQueue = runtime.createBackgroundQueue("batch-read");
    }

    /** Starts a subscription, replacing any earlier one on link. */
    void subscribe(Link link, ByteReader message) {
        SubscribeBatches request = SchemaMessages.parseBody(SubscribeBatches.parser(), message);
        subscriptions.put(
                link,
                new Subscription(
                        link,
                        request.getAfterPosition(),
                        RecordSelection.fromRequest(request),
                        request.getAcceptsStalePosition()));
    }

    void onClosed(Link link) {
        subscriptions.remove(link);
    }

    /** Sends what is due, and returns the time at which to call again at the latest. */
    long sendOutput(long nowNanos) {
        long deadlineNanos = Long.MAX_VALUE;
        for (Subscription subscription : subscriptions.values()) {
            deadlineNanos = Math.min(deadlineNanos, serveSubscription(subscription, nowNanos));
        }
        return deadlineNanos;
    }

    private long serveSubscription(Subscription subscription, long nowNanos) {
        while (hasUnsentBatches(subscription) && !subscription.isReading) {
            if (subscription.link.getQueuedBytes() > MAX_QUEUED_BYTES) {
                return nowNanos + BACKPRESSURE_RETRY_NANOS;
            }
            subscription.nextHeartbeatNanos = nowNanos + HEARTBEAT_INTERVAL_NANOS;
            sendNextBatches(subscription);
        }
        if (nowNanos >= subscription.nextHeartbeatNanos) {
            subscription.nextHeartbeatNanos = nowNanos + HEARTBEAT_INTERVAL_NANOS;
            boolean isReadHung = subscription.isReading && nowNanos - readStartNanos > READ_TIMEOUT_NANOS;
            // Only a current sequencer with a readable log sends the heartbeat, because silence tells the relay to move
            // to a sequencer that is current and can read its log.
            if (raft.isCurrent() && !subscription.isEnded && !isReadHung) {
                subscription.link.send(startMessage());
            }
        }
        return subscription.nextHeartbeatNanos;
    }

    private boolean hasUnsentBatches(Subscription subscription) {
        return !subscription.isEnded
                && hasher.getHead().getPosition() > Math.max(0, subscription.sentPosition)
                && (subscription.sentPosition != NEWEST_BATCH || subscription.acceptsStalePosition || raft.isCurrent());
    }

    private void sendNextBatches(Subscription subscription) {
        if (subscription.sentPosition == NEWEST_BATCH) {
            hasher.completePendingEntries();
        }
        long position = subscription.sentPosition == NEWEST_BATCH
                ? committedState.getPosition() - 1
                : subscription.sentPosition;
        long index = log.findIndexAfter(position);
        if (subscription.sentPosition == NEWEST_BATCH && log.getSegments().containsKey(index)) {
            // The log is restored, or has dropped its newest batch. An empty one tells the relay where it continues.
            LogCursor start = committedState.getCursor();
            new Batch(start, start, committedState.getTimeMillis(), List.of()).encode(startMessage());
            subscription.link.send(out);
            subscription.sentPosition = start.position();
            return;
        }
        List<HashedBatch> recent =
                hasher.findRecentBatches(log.readCached(index, hasher.getHeadIndex(), MAX_MESSAGE_BYTES));
        if (!recent.isEmpty()) {
            sendBatches(subscription, recent);
            return;
        }
        subscription.isReading = true;
        if (pendingReadCount++ == 0) {
            readStartNanos = runtime.getNanoTime();
        }
        hasher.readBatches(readQueue, position, batches -> {
            subscription.isReading = false;
            pendingReadCount--;
            readStartNanos = runtime.getNanoTime();
            if (subscription.equals(subscriptions.get(subscription.link))) {
                sendBatches(subscription, batches);
            }
        });
    }

    private void sendBatches(Subscription subscription, List<HashedBatch> batches) {
        if (batches.isEmpty() || !continuesAfter(batches.getFirst().entry(), subscription.sentPosition)) {
            subscription.isEnded = true;
            subscription.link.send(SchemaMessages.encodeMessage(BatchesUnavailable.getDefaultInstance()));
            return;
        }
        startMessage();
        batchOffsets.clear();
        for (HashedBatch batch : batches) {
            BatchEntry decoded = BatchEntry.decode(batch.entry());
            Batch.encodeInputHashes(decoded.ledgers(), batch.hashes()::getHash, out);
            ByteReader payload = batch.entry().readPayload();
            payload.skip(decoded.batchOffset() - payload.getOffset());
            batchOffsets.addInt(out.getLength());
            out.writeBytes(payload.getArray(), payload.getOffset(), payload.getRemaining());
        }
        sender.sendMessage(subscription.link, out, batchOffsets, subscription.filter);
        subscription.sentPosition = batches.getLast().entry().getPosition();
    }

    private static boolean continuesAfter(LogEntry entry, long position) {
        return position == NEWEST_BATCH
                || BatchEntry.decode(entry).batch().start().position() == position;
    }

    private ByteWriter startMessage() {
        return MessageType.BATCHES.startMessage(out.clear()).writeVarint(committedState.getPosition());
    }
}
