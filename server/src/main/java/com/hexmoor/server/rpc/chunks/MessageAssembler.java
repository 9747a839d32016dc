package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Restores compact messages, so that a node receives a prefix of each link's original messages, in order. A chunk that
 * does not arrive from its gateway is fetched from the message's sender; if that fails too, the link is closed.
 */
public final class MessageAssembler {
    private static final long FETCH_DELAY_NANOS = 5_000_000;

    /** Bounds the queue of a link whose sender's replies are delayed. */
    private static final int MAX_QUEUED_MESSAGES = 4096;

    private final long maxQueuedBytes;

    private final NodeRuntime runtime;
    private final ChunkCache cache;
    private final BiConsumer<Link, ByteReader> receiver;

    /** A sequencer passes chunks on. A relay drops each at its first use, so that the collector need not copy it. */
    private final boolean retainsUsedChunks;

    /** The messages of each link from its first incomplete one on. */
    private final Map<Link, ArrayDeque<PartialMessage>> queues = new LinkedHashMap<>();

    private final Set<Link> closedLinks = new HashSet<>();
    private final ByteWriter out = new ByteWriter();
    private BitSet requiredLedgers = new BitSet();
    private boolean requiresMultiLedgerRecords;
    private long fetchedCount;

    public MessageAssembler(NodeRuntime runtime, ChunkCache cache, BiConsumer<Link, ByteReader> receiver) {
        this.runtime = runtime;
        this.cache = cache;
        this.receiver = receiver;
        maxQueuedBytes = Math.clamp(runtime.getMemoryBytes() / 8, 4 << 20, 64 << 20);
        retainsUsedChunks = runtime.getSelf().role() == Role.SEQUENCER;
        runtime.registerMetric(
                "hexmoor_chunk_fetches_total",
                "Chunks that did not arrive from their gateway in time.",
                () -> fetchedCount);
    }

    /** From now on, delivers only batches that have every record of ledgers, which must not change. */
    public void requireLedgers(BitSet ledgers) {
        if (!ledgers.equals(requiredLedgers)) {
            requiredLedgers = ledgers;
            queues.values().forEach(queue -> queue.forEach(message -> message.dropCopiesWithout(ledgers)));
        }
    }

    /** Makes a root relay ignore the copies of a gateway whose older layout has it as a leaf. */
    public void requireMultiLedgerRecords() {
        requiresMultiLedgerRecords = true;
    }

    /** Handles any message of the node, from its type on. */
    public void onMessage(Link link, ByteReader message) {
        switch (MessageType.peek(message)) {
            case CHUNK_COPY -> onCopy(link, ChunkCopy.decode(skipType(message)));
            case CHUNK_UNAVAILABLE -> onUnavailable(link, ChunkId.decode(skipType(message)));
            case COMPACT -> onCompact(link, skipType(message));
            default -> {
                if (queues.isEmpty() || !queues.containsKey(link)) {
                    receiver.accept(link, message);
                } else {
                    addMessage(link, PartialMessage.wrapComplete(message, runtime.getNanoTime()));
                }
            }
        }
    }

    /** Returns whether the messages of link are queued behind an incomplete one. */
    public boolean isWaiting(Link link) {
        return queues.containsKey(link);
    }

    /** Returns whether this class closed link, in which case its peer has not failed. */
    public boolean onClosed(Link link) {
        queues.remove(link);
        return closedLinks.remove(link);
    }

    /** Fetches overdue chunks, and returns the time at which to call again at the latest. */
    public long doWork(long nowNanos) {
        cache.evictEntries(nowNanos);
        long deadlineNanos = Long.MAX_VALUE;
        for (var queue : queues.entrySet()) {
            MessageType.FETCH_CHUNKS.startMessage(out.clear());
            for (PartialMessage message : queue.getValue()) {
                long dueNanos = message.receivedNanos + FETCH_DELAY_NANOS;
                if (nowNanos < dueNanos) {
                    deadlineNanos = Math.min(deadlineNanos, dueNanos);
                    break;
                }
                if (!message.isFetching) {
                    message.isFetching = true;
                    message.findMissingRevisions().forEach(revision -> addFetch(queue.getKey(), revision.id()));
                }
            }
            if (out.getLength() > 1) {
                queue.getKey().send(out);
            }
        }
        return deadlineNanos;
    }

    private void addFetch(Link link, ChunkId id) {
        if (out.getLength() + ChunkId.MAX_BYTES > link.getMaxMessageBytes()) {
            link.send(out);
            out.truncate(1);
        }
        id.encode(out);
        fetchedCount++;
    }

    private void onCopy(Link link, ChunkCopy copy) {
        if (copy.omittedLedgers().intersects(requiredLedgers)
                || (requiresMultiLedgerRecords && !copy.hasMultiLedgerRecords())) {
            return;
        }
        ChunkId id = copy.computeId();
        var revision = new ChunkRevision(id, copy.chunk().operationCount());
        boolean isUsed = false;
        for (ArrayDeque<PartialMessage> queue : queues.values()) {
            for (PartialMessage message : queue) {
                if (message.isMissing(revision)) {
                    message.addChunk(revision, copy);
                    isUsed = true;
                }
            }
        }
        if (retainsUsedChunks || !isUsed) {
            cache.addCopy(id, copy);
        }
        if (isUsed) {
            List.copyOf(queues.keySet()).forEach(this::deliverCompleteMessages);
        }
        // A sequencer caches one revision for each id, so it cannot supply any other that its messages still lack.
        onUnavailable(link, id);
    }

    private void onUnavailable(Link link, ChunkId id) {
        ArrayDeque<PartialMessage> queue = queues.get(link);
        if (queue != null
                && queue.stream()
                        .flatMap(message -> message.findMissingRevisions().stream())
                        .anyMatch(revision -> revision.id().equals(id))) {
            closeLink(link);
        }
    }

    private void onCompact(Link link, ByteReader in) {
        PartialMessage message = PartialMessage.decodeCompact(in, runtime.getNanoTime());
        for (ChunkRevision revision : message.findMissingRevisions()) {
            ChunkId id = revision.id();
            ChunkCache.Entry entry = retainsUsedChunks ? cache.findEntry(id) : cache.removeEntry(id);
            if (entry != null
                    && entry.copy().chunk().operationCount() == revision.operationCount()
                    && !entry.copy().omittedLedgers().intersects(requiredLedgers)) {
                message.addChunk(revision, entry.copy());
            }
        }
        addMessage(link, message);
    }

    private void addMessage(Link link, PartialMessage message) {
        ArrayDeque<PartialMessage> queue = queues.computeIfAbsent(link, _ -> new ArrayDeque<>());
        queue.add(message);
        if (queue.size() > MAX_QUEUED_MESSAGES
                || queue.stream().mapToLong(PartialMessage::getByteCount).sum() > maxQueuedBytes) {
            closeLink(link);
        } else {
            deliverCompleteMessages(link);
        }
    }

    private void deliverCompleteMessages(Link link) {
        ArrayDeque<PartialMessage> queue = queues.get(link);
        while (queue != null && !queue.isEmpty() && queue.getFirst().isComplete() && link.isOpen()) {
            receiver.accept(link, queue.removeFirst().assemble());
        }
        if (queue != null && (queue.isEmpty() || !link.isOpen())) {
            queues.remove(link);
        }
    }

    private void closeLink(Link link) {
        runtime.log(System.Logger.Level.WARNING, "chunk_unavailable", "peer", link.getPeer());
        queues.remove(link);
        closedLinks.add(link);
        link.close();
    }

    private static ByteReader skipType(ByteReader message) {
        message.readByte();
        return message;
    }
}
