package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ResultFrame;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Results that are known but sent later, to slow closed-loop clients; see {@link AdmissionControl#getMinLatencyNanos}. */
final class DelayedResults {
    private static final int MAX_FRAME_BYTES = 256 << 10;

    private record Pending(ResultFrame results, long dueNanos) {}

    private final Map<ClientConnection, Pending> pendingByConnection = new LinkedHashMap<>();
    private final BiConsumer<ClientConnection, ByteWriter> sendFrame;
    private long nextDueNanos = Long.MAX_VALUE;

    DelayedResults(BiConsumer<ClientConnection, ByteWriter> sendFrame) {
        this.sendFrame = sendFrame;
    }

    /** Returns the frame for one more result. It is sent at the dueNanos of its first result, or when it is full. */
    ResultFrame prepareResults(ClientConnection connection, long dueNanos) {
        Pending pending = pendingByConnection.get(connection);
        if (pending == null || pending.results.getFrame().getLength() > MAX_FRAME_BYTES) {
            sendResults(connection);
            pending = new Pending(new ResultFrame(), dueNanos);
            pendingByConnection.put(connection, pending);
            nextDueNanos = Math.min(nextDueNanos, dueNanos);
        }
        return pending.results;
    }

    void sendResults(ClientConnection connection) {
        Pending pending = pendingByConnection.remove(connection);
        if (pending != null) {
            sendFrame.accept(connection, pending.results.getFrame());
        }
    }

    /** Sends the frames that are due at or before limitNanos, and returns when the next one is due. */
    long sendDueResults(long limitNanos) {
        if (nextDueNanos <= limitNanos && nextDueNanos != Long.MAX_VALUE) {
            nextDueNanos = Long.MAX_VALUE;
            pendingByConnection.entrySet().removeIf(entry -> {
                Pending pending = entry.getValue();
                if (pending.dueNanos > limitNanos) {
                    nextDueNanos = Math.min(nextDueNanos, pending.dueNanos);
                    return false;
                }
                sendFrame.accept(entry.getKey(), pending.results.getFrame());
                return true;
            });
        }
        return nextDueNanos;
    }
}
