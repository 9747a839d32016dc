package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.recovery.BranchCheck;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps each request from a replica until its {@link BranchCheck} has succeeded, and refuses it if that fails or takes too long. */
final class DeferredRequests {
    /** Other copies' results, which could make a copy of an abandoned log discard its files. They wait while the replica is suspect. */
    private static final Set<MessageType> COMPARED_TYPES = EnumSet.of(
            MessageType.OUTCOMES,
            MessageType.OUTCOME_CONFLICT,
            MessageType.OUTCOME_DIGEST,
            MessageType.ID_RESULTS,
            MessageType.STATE_MATCH);

    /** The other replies to the replica's own requests, and the request for its status. Any further type waits. */
    private static final Set<MessageType> UNCHECKED_TYPES = EnumSet.of(
            MessageType.HISTORY,
            MessageType.SLICE,
            MessageType.FILE_PIECE,
            MessageType.SNAPSHOT_MANIFEST,
            MessageType.SNAPSHOT_RANGE,
            MessageType.POSITION,
            MessageType.FETCH_POSITION);

    private static final long TIMEOUT_NANOS = 1_000_000_000;
    private static final int MAX_BYTES = 256 << 10;
    private static final int REQUEST_OVERHEAD_BYTES = 128;

    /** body follows the ledger. */
    record Request(Link link, MessageType type, ByteReader body, long receivedNanos) {}

    private final Replica replica;
    private final ArrayDeque<Request> requests = new ArrayDeque<>(0);
    private long byteCount;

    DeferredRequests(Replica replica) {
        this.replica = replica;
    }

    /** Returns false if the replica may handle the message now. */
    boolean deferIfUnconfirmed(Link link, MessageType type, ByteReader body, long nowNanos) {
        if ((replica.branchCheck.isConfirmed() && requests.isEmpty())
                || UNCHECKED_TYPES.contains(type)
                || (COMPARED_TYPES.contains(type) && !replica.branchCheck.isSuspect())) {
            return false;
        }
        requests.add(new Request(link, type, body, nowNanos));
        byteCount += body.getRemaining() + REQUEST_OVERHEAD_BYTES;
        return true;
    }

    /** Removes the oldest request if the replica may handle it now, or else refuses those that can wait no longer. */
    @Nullable
    Request pollRequest(long nowNanos) {
        while (!requests.isEmpty()) {
            if (replica.branchCheck.isConfirmed()
                    || (COMPARED_TYPES.contains(requests.element().type) && !replica.branchCheck.isSuspect())) {
                return removeOldest();
            }
            if (!replica.branchCheck.isContradicted()
                    && byteCount <= MAX_BYTES
                    && nowNanos - requests.element().receivedNanos < TIMEOUT_NANOS) {
                break;
            }
            Request refused = removeOldest();
            // The senders of the other types repeat their requests.
            if (refused.type == MessageType.QUERY) {
                replica.queries.refuseQuery(refused.link, refused.body, "is not known to follow the current log");
            }
        }
        return null;
    }

    private Request removeOldest() {
        Request oldest = requests.remove();
        byteCount -= oldest.body.getRemaining() + REQUEST_OVERHEAD_BYTES;
        return oldest;
    }
}
