package com.hexmoor.server.shard;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.IdShards;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.storage.ids.IdKey;
import com.hexmoor.server.storage.ids.IdRecords;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.RecordHeader;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's operations and id index. An operation makes one claim, however many ledgers it names. */
final class ShardStore implements IdRecords {
    private static final String HISTORY_DIRECTORY = "shard/history";
    private static final int PREFETCH_COUNT = 128;
    private static final long SYNC_INTERVAL_NANOS = 1_000_000_000;

    final History history;
    final IdIndex idIndex;
    final int shardCount;
    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final NodeRuntime runtime;
    private final int shardIndex;
    private final IdKeys idKeys;
    private final long checkpointIntervalNanos;
    private final RecordHeader header = new RecordHeader();
    private final HistoryRecord record = new HistoryRecord();
    private final long[] prefetchHashes = new long[PREFETCH_COUNT];
    /** The hash, space, high and low of each record that is stored but not yet claimed. */
    private final long[] keyFields = new long[4 * PREFETCH_COUNT];

    private int unclaimedCount;
    private long nextSyncNanos;
    private long nextCheckpointNanos;

    ShardStore(NodeRuntime runtime) {
        if (!runtime.getDisk().list(HISTORY_DIRECTORY).isEmpty()) {
            throw new IllegalStateException("id shards are a prototype, and cannot restart from " + HISTORY_DIRECTORY);
        }
        this.runtime = runtime;
        var shards = new IdShards(runtime.getCluster());
        shardCount = shards.getShardCount();
        shardIndex = shards.getShardIndex(runtime.getSelf());
        idKeys = new IdKeys(runtime.getCluster().clusterId().getLeastSignificantBits());
        checkpointIntervalNanos =
                runtime.getCluster().settings().getLong("checkpoint_interval_millis", 20_000) * 1_000_000;
        history = new History(runtime, HISTORY_DIRECTORY, 0);
        idIndex = new IdIndex(runtime, 0, "shard/ids", null, runtime.getMemoryBytes() / 2, this);
    }

    boolean isBacklogged() {
        return idIndex.isBacklogged() || history.getUnwrittenBytes() > runtime.getMemoryBytes() / 32;
    }

    /** Stores and claims this shard's records. A chunk that was fetched from a sequencer has the other shards' too. */
    void addBatch(ClaimedBatch claimed) {
        long position = claimed.batch.start().position();
        for (Batch.Chunk chunk : claimed.batch.chunks()) {
            addChunk(claimed, chunk, position);
            position += chunk.operationCount();
        }
        claimIds(claimed);
        history.appendMark(claimed.batch.end());
    }

    /** Returns the time at which to call again at the latest. */
    long doWork(long nowNanos) {
        if (nowNanos >= nextSyncNanos) {
            nextSyncNanos = nowNanos + SYNC_INTERVAL_NANOS;
            history.sync(() -> {});
        }
        if (nowNanos >= nextCheckpointNanos) {
            nextCheckpointNanos = Long.MAX_VALUE;
            // The runs are flushed and synced, but nothing would read the manifest.
            idIndex.checkpoint(_ -> history.sync(() -> {
                idIndex.confirmCheckpoint();
                nextCheckpointNanos = runtime.getNanoTime()
                        + checkpointIntervalNanos / 2
                        + runtime.getRandom().nextLong(checkpointIntervalNanos);
            }));
        }
        return Math.min(
                nextSyncNanos, Math.min(history.doWork(nowNanos, history.getEndPosition()), idIndex.doWork(nowNanos)));
    }

    @Override
    public long getLocalPosition() {
        return history.getLocalPosition();
    }

    @Override
    public boolean isInMemory(long position) {
        return history.isInMemory(position);
    }

    @Override
    public boolean isSealed(long position) {
        return position <= history.getSealedPosition();
    }

    @Override
    public Matcher getMatcher() {
        return (position, key, payload) -> {
            history.read(position, record);
            return matchRecord(record, key, payload);
        };
    }

    @Override
    public void scan(long maxPosition, BackgroundQueue queue, Consumer<Matcher> task, Runnable onDone) {
        history.scanThrough(
                maxPosition,
                queue,
                scanner -> {
                    task.accept((position, key, payload) -> matchRecord(scanner.readRecord(position), key, payload));
                    return true;
                },
                _ -> onDone.run(),
                _ -> onDone.run());
    }

    private static @Nullable Original matchRecord(HistoryRecord record, IdKey key, byte[] payload) {
        var stored = new RecordHeader().parsePayload(record.bytes, record.payloadOffset, record.payloadLength);
        if (stored.space != key.space() || stored.high != key.high() || stored.low != key.low()) {
            return null;
        }
        boolean isSame = stored.hasSameContent(new RecordHeader().parsePayload(payload, 0, payload.length));
        return new Original(record.position, record.timeMillis, record.outcome, isSame);
    }

    private void addChunk(ClaimedBatch claimed, Batch.Chunk chunk, long startPosition) {
        ByteReader in = new ByteReader(chunk.bytes()).wrap(chunk.bytes(), chunk.offset(), chunk.length());
        for (long position = startPosition; in.hasRemaining(); ) {
            int length = in.readCount();
            if (length == 0) {
                position += in.readShortVarint();
            } else {
                addRecord(claimed, ++position, in.skip(length), length);
            }
        }
    }

    private void addRecord(ClaimedBatch claimed, long position, int offset, int length) {
        if (header.parsePayload(claimed.bytes, offset, length).computeShard(shardCount) != shardIndex) {
            return;
        }
        long slot = history.reserve(position, claimed.batch.timeMillis(), length);
        history.write(slot, claimed.bytes, offset);
        // The ledgers store the outcomes. This value takes no space, and lets the block be written.
        history.setOutcome(slot, Outcome.COMMITTED);
        claimed.addRecord(position, offset, length);
        long hash = idKeys.hashKey(header.space, header.high, header.low);
        prefetchHashes[unclaimedCount] = hash;
        keyFields[4 * unclaimedCount] = hash;
        keyFields[4 * unclaimedCount + 1] = header.space;
        keyFields[4 * unclaimedCount + 2] = header.high;
        keyFields[4 * unclaimedCount + 3] = header.low;
        if (++unclaimedCount == PREFETCH_COUNT) {
            claimIds(claimed);
        }
    }

    private void claimIds(ClaimedBatch claimed) {
        prefetchSum += idIndex.prefetchAll(prefetchHashes, unclaimedCount);
        for (int index = claimed.recordCount - unclaimedCount, field = 0;
                index < claimed.recordCount;
                index++, field += 4) {
            long hash = keyFields[field];
            long space = keyFields[field + 1];
            long high = keyFields[field + 2];
            long low = keyFields[field + 3];
            long result = idIndex.claim(hash, space, high, low, claimed.getPosition(index));
            if (result != IdIndex.FRESH) {
                resolveClaim(claimed, index, new IdKey(hash, space, high, low), result);
            }
        }
        unclaimedCount = 0;
    }

    private void resolveClaim(ClaimedBatch claimed, int index, IdKey key, long claimResult) {
        int offset = claimed.getOffset(index);
        byte[] payload = Arrays.copyOfRange(claimed.bytes, offset, offset + claimed.getLength(index));
        if (claimResult > 0 && history.isInMemory(claimResult)) {
            claimed.originals.put(
                    claimed.getPosition(index),
                    Objects.requireNonNull(getMatcher().matchRecord(claimResult, key, payload)));
        } else {
            idIndex.startCheck(key, claimed.getPosition(index), claimResult, payload);
            claimed.pendingCheckCount++;
        }
    }
}
