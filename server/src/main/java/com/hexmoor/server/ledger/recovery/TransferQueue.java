package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends a node's histories and snapshots to recovering siblings. All of its ledgers share one limit on memory and one
 * on the rate, and requests take turns in small pieces, so that serving them never occupies the node thread for long.
 */
public final class TransferQueue {
    /** One request, whose reply has one or more pieces. */
    public interface Transfer {
        Link getLink();

        /** Returns false after the last piece, and once the request is obsolete or its replica has closed. */
        boolean isActive();

        /** Reads about maxBytes in the background. onRead need not run once the transfer is inactive. */
        void readPiece(int maxBytes, Consumer<ByteWriter> onRead);
    }

    private static final int MAX_PIECE_BYTES = 256 << 10;
    private static final int MAX_READ_COUNT = 4;
    private static final int MAX_QUEUED_PIECES_PER_LINK = 4;
    private static final long BYTES_PER_SECOND_PER_WORKER = 64 << 20;
    /** Unused rate accumulates for this long, which covers a late timer. */
    private static final long BURST_NANOS = 5_000_000;

    private final NodeRuntime runtime;
    private final int pieceBytes;
    private final long bytesPerSecond;
    private final ArrayDeque<Transfer> waiting = new ArrayDeque<>();
    private final List<Transfer> reading = new ArrayList<>();
    private long nextReadNanos;
    private long sentBytes;

    public TransferQueue(NodeRuntime runtime) {
        this.runtime = runtime;
        pieceBytes = Math.clamp(runtime.getMemoryBytes() / 256, 2048, MAX_PIECE_BYTES);
        bytesPerSecond = BYTES_PER_SECOND_PER_WORKER * runtime.getWorkers().getWorkerCount();
        runtime.registerMetric(
                "hexmoor_recovery_sent_bytes_total", "Bytes sent to recovering siblings.", () -> sentBytes);
    }

    public void addTransfer(Transfer transfer) {
        waiting.add(transfer);
    }

    /** Starts the reads that the limits allow, and returns a deadline. */
    public long doWork(long nowNanos) {
        if (waiting.isEmpty() && reading.isEmpty()) {
            return Long.MAX_VALUE;
        }
        reading.removeIf(transfer -> !transfer.isActive());
        for (int remaining = waiting.size(); remaining > 0 && reading.size() < MAX_READ_COUNT; remaining--) {
            if (nowNanos < nextReadNanos) {
                return nextReadNanos;
            }
            Transfer transfer = waiting.remove();
            if (!transfer.isActive() || !transfer.getLink().isOpen()) {
                continue;
            }
            if (transfer.getLink().getQueuedBytes() >= (long) MAX_QUEUED_PIECES_PER_LINK * pieceBytes) {
                waiting.add(transfer);
            } else {
                reading.add(transfer);
                transfer.readPiece(pieceBytes, piece -> sendPiece(transfer, piece));
            }
        }
        return waiting.isEmpty() || reading.size() == MAX_READ_COUNT ? Long.MAX_VALUE : nowNanos + BURST_NANOS;
    }

    private void sendPiece(Transfer transfer, ByteWriter piece) {
        MessageFragments.sendMessage(transfer.getLink(), piece);
        sentBytes += piece.getLength();
        nextReadNanos = Math.max(nextReadNanos, runtime.getNanoTime() - BURST_NANOS)
                + piece.getLength() * 1_000_000_000L / bytesPerSecond;
        reading.remove(transfer);
        waiting.add(transfer);
    }
}
