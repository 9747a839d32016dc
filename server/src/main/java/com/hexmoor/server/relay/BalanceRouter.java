package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.relay.gateways.Gateways;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Routes balance reads to replicas. All items of a request get the relay's position at one
 * moment, which is what makes a read of several ledgers one snapshot. If those ledgers have different relays, each relay
 * gets the same target position, and uses the end of the first batch that reaches it.
 */
final class BalanceRouter {
    private static final int REQUEST_OVERHEAD_BYTES = 128;

    // A round of reads costs a message to and from each of the other zones' nodes. The next round therefore waits in
    // proportion to the items of the last, which delays a sequential reader little. Under load it follows every second
    // batch.
    private static final long INTERVAL_NANOS_PER_ITEM = 500_000;
    private static final long MAX_INTERVAL_NANOS = 4_000_000;

    /** The request waits for targetPosition until deadlineNanos, and for minPosition without a limit. */
    private record WaitingRead(
            Link gateway, long minPosition, long targetPosition, long deadlineNanos, ByteReader items, int byteCount) {}

    final BalanceVotes votes;

    private final LedgerPeers peers;
    private final TickPolicy ticks;
    private final long maxWaitingBytes;
    private final ArrayDeque<WaitingRead> waiting = new ArrayDeque<>();
    private final List<ReplicaPeer> readers = new ArrayList<>();
    private long waitingBytes;
    private long nextRoundNanos;

    BalanceRouter(Gateways gateways, LedgerPeers peers, RelayLimits limits, TickPolicy ticks) {
        this.ticks = ticks;
        this.peers = peers;
        maxWaitingBytes = limits.deferredBytes() / 2;
        votes = new BalanceVotes(gateways, Math.max(limits.windowPositions() / 16, 256), peers::reportTie);
    }

    void addRequest(Link gateway, ByteReader message, long nowNanos) {
        long minPosition = message.readVarint();
        long targetPosition = message.readVarint();
        long deadlineNanos = nowNanos + message.readVarint();
        int byteCount = message.getRemaining() + REQUEST_OVERHEAD_BYTES;
        waiting.add(new WaitingRead(gateway, minPosition, targetPosition, deadlineNanos, message, byteCount));
        waitingBytes += byteCount;
        while (waitingBytes > maxWaitingBytes) {
            waitingBytes -= waiting.remove().byteCount;
        }
    }

    /** Dispatches the reads whose target the batch that ends at head has reached; the others wait for the tick. */
    void onBatch(LogCursor head, long nowNanos) {
        dispatchReads(head, false, nowNanos);
    }

    /** Dispatches the reads that are due, and returns the earliest deadline of the others. */
    long onTick(LogCursor head, long nowNanos) {
        return dispatchReads(head, true, nowNanos);
    }

    /**
     * Dispatches the reads whose minPosition this relay has not reached, each at a position that its ledgers' replicas report.
     * It is for a relay without a sequencer, whose own position cannot advance.
     */
    void dispatchBeyondHead(LogCursor head) {
        for (int remaining = waiting.size(); remaining > 0; remaining--) {
            WaitingRead read = waiting.remove();
            long position = read.minPosition > head.position() ? findExecutedPosition(read) : 0;
            if (position == 0 || position < read.minPosition) {
                waiting.add(read);
                continue;
            }
            waitingBytes -= read.byteCount;
            dispatchItems(read, reader -> reader.writeBalanceReads(position));
            readers.forEach(reader -> reader.writeBalanceReads(position));
            readers.clear();
        }
    }

    /** Returns the highest position that a copy of each of read's ledgers has executed, or 0. */
    private long findExecutedPosition(WaitingRead read) {
        ByteReader items =
                new ByteReader().wrap(read.items.getArray(), read.items.getOffset(), read.items.getRemaining());
        var ledgers = new BitSet();
        while (items.hasRemaining()) {
            items.readVarint();
            ledgers.set(items.readVarintAsInt());
            items.readVarint();
        }
        return ledgers.stream()
                .mapToLong(ledger -> peers.findReaders(ledger).stream()
                        .mapToLong(
                                reader -> Objects.requireNonNull(reader.report).executedPosition())
                        .max()
                        .orElse(0))
                .min()
                .orElse(0);
    }

    private long dispatchReads(LogCursor head, boolean isTick, long nowNanos) {
        long deadlineNanos = Long.MAX_VALUE;
        boolean isRoundDue = isTick && nowNanos >= nextRoundNanos;
        int itemCount = 0;
        for (int remaining = waiting.size(); remaining > 0; remaining--) {
            WaitingRead read = waiting.remove();
            boolean isDue = read.targetPosition == 0
                    ? isRoundDue
                    : read.targetPosition <= head.position() || (isTick && nowNanos >= read.deadlineNanos);
            if (isDue && read.minPosition <= head.position()) {
                itemCount += dispatchItems(read, reader -> reader.writeSections(head, nowNanos));
            } else if (read.gateway.isOpen()) {
                waiting.add(read);
                long dueNanos = read.targetPosition == 0 ? nextRoundNanos : read.deadlineNanos;
                deadlineNanos = Math.min(deadlineNanos, dueNanos > nowNanos ? dueNanos : Long.MAX_VALUE);
                continue;
            }
            waitingBytes -= read.byteCount;
        }
        if (isRoundDue && itemCount > 0) {
            long maxIntervalNanos = Math.max(MAX_INTERVAL_NANOS, ticks.getRoundTimeoutNanos());
            nextRoundNanos = nowNanos + Math.min(maxIntervalNanos, (itemCount - 1) * INTERVAL_NANOS_PER_ITEM);
        }
        readers.forEach(reader -> reader.writeSections(head, nowNanos));
        readers.clear();
        return deadlineNanos;
    }

    /** Returns the number of items. writeReads is called for a reader whose pending reads fill half of a message. */
    private int dispatchItems(WaitingRead read, Consumer<ReplicaPeer> writeReads) {
        int itemCount = 0;
        for (; read.items.hasRemaining(); itemCount++) {
            long gatewayItemId = read.items.readVarint();
            int ledger = read.items.readVarintAsInt();
            long account = read.items.readVarint();
            List<ReplicaPeer> ledgerReaders = peers.findReaders(ledger);
            long itemId = votes.startVote(read.gateway, gatewayItemId, ledger, ledgerReaders.size());
            for (ReplicaPeer reader : ledgerReaders) {
                if (reader.balanceReads.isEmpty()) {
                    readers.add(reader);
                }
                reader.balanceReads.writeVarint(itemId).writeVarint(account);
                if (reader.balanceReads.getLength() > reader.node.output.getMaxPayloadBytes() / 2) {
                    writeReads.accept(reader);
                }
            }
        }
        return itemCount;
    }
}
