package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.chunks.RecordSelection;
import com.hexmoor.server.config.IdShards;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Subscribes a relay to every id shard of its zone, and joins their parts of each batch. */
final class ShardSubscription {
    private static final long SILENCE_TIMEOUT_NANOS = 400_000_000;
    private static final long RETRY_INTERVAL_NANOS = 100_000_000;
    private static final int MAX_QUEUED_BATCHES = 4096;

    private record Source(Link link, ArrayDeque<Batch> batches) {}

    private final NodeRuntime runtime;
    private final List<Source> sources = new ArrayList<>();
    private BitSet requiredLedgers = new BitSet();
    private RecordSelection selection = RecordSelection.ALL;
    private long retryNanos;
    private long liveUntilNanos;

    ShardSubscription(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    boolean isLive(long nowNanos) {
        return nowNanos < liveUntilNanos;
    }

    void requireLedgers(BitSet ledgers) {
        requiredLedgers = ledgers;
        if (selection.omittedLedgers().intersects(ledgers)) {
            closeLinks();
        }
    }

    /** Returns the time at which to call again at the latest. */
    long doWork(long nowNanos) {
        if (nowNanos < retryNanos) {
            return retryNanos;
        }
        retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        if (sources.isEmpty()
                || sources.stream()
                        .anyMatch(source -> !source.link.isOpen() || source.batches.size() > MAX_QUEUED_BATCHES)) {
            closeLinks();
            selection = RecordSelection.createForRelay(runtime.getCluster(), runtime.getSelf(), requiredLedgers);
            for (NodeConfig shard : new IdShards(runtime.getCluster())
                    .findInZone(runtime.getSelf().zone())) {
                Link link = runtime.connect(shard.index());
                link.send(selection.encode(new ByteWriter().writeByte(MessageType.SUBSCRIBE_LEGS)));
                sources.add(new Source(link, new ArrayDeque<>()));
            }
        }
        return retryNanos;
    }

    /** Adds a LEG_BATCHES message after its type, and returns the encoded batches that it completes. */
    ByteReader addMessage(Link link, ByteReader message, long nowNanos) {
        for (Source source : sources) {
            while (source.link.equals(link) && message.hasRemaining()) {
                source.batches.add(Batch.decode(message));
            }
        }
        if (!hasAllParts()) {
            return new ByteReader();
        }
        liveUntilNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
        var joined = new ByteWriter(message.getArray().length * sources.size() * 5 / 4);
        while (hasAllParts()) {
            joinFirstBatches(joined);
        }
        return new ByteReader().wrap(joined.getArray(), 0, joined.getLength());
    }

    private boolean hasAllParts() {
        for (Source source : sources) {
            if (source.batches.isEmpty()) {
                return false;
            }
        }
        return !sources.isEmpty();
    }

    /** Subscriptions start at different batches, so it drops a part that precedes another shard's first. */
    private void joinFirstBatches(ByteWriter joined) {
        long startPosition = 0;
        for (Source source : sources) {
            startPosition =
                    Math.max(startPosition, source.batches.element().start().position());
        }
        for (Source source : sources) {
            Batch part = source.batches.element();
            if (part.end().position() <= startPosition) {
                if (source.batches.remove().start().position() == startPosition) {
                    part.encode(joined);
                }
                return;
            }
        }
        Batch first = sources.getFirst().batches.remove();
        sources.subList(1, sources.size())
                .forEach(source ->
                        first.chunks().add(source.batches.remove().chunks().getLast()));
        first.encode(joined);
    }

    private void closeLinks() {
        sources.forEach(source -> source.link.close());
        sources.clear();
    }
}
