package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;

/** Routes a message to the part of an open replica that handles it. */
final class ReplicaMessages {
    private ReplicaMessages() {}

    /** The message's type and ledger have been read. */
    static void routeMessage(Replica replica, Link link, MessageType type, ByteReader message, long nowNanos) {
        switch (type) {
            case FETCH_OUTCOMES -> replica.outcomeServer.onFetchOutcomes(link, message);
            case OUTCOMES -> replica.repair.onOutcomes(link.getPeer(), message, nowNanos);
            case FETCH_HISTORY -> replica.onFetchHistory(link, message);
            case HISTORY -> replica.catchUp.onReply(link, message);
            case SLICE -> {
                if (!replica.branchCheck.onReply(message)) {
                    replica.catchUp.onReply(link, message);
                }
            }
            case OPEN_SNAPSHOT -> replica.snapshotServer.onOpenSnapshot(link, message.readVarint(), nowNanos);
            case FETCH_SNAPSHOT_RANGE -> replica.snapshotServer.onFetchRange(link, message, nowNanos);
            case CLOSE_SNAPSHOT -> replica.snapshotServer.onCloseSnapshot(link);
            case FETCH_FILE_PIECE, FILE_PIECE -> replica.maintenance.onMessage(link, type, message);

            case RELEASE_DEBITS -> {}
            case FIND_ORIGINALS -> replica.retryServer.onFindOriginals(link, message, nowNanos);
            case FETCH_ID_INTERVALS -> replica.retryServer.onFetchIntervals(link);
            case FETCH_ID_RESULTS -> {
                // A replica answers only after its replay, because the history beyond a replay's cursor may be a copy
                // of another computation's results.
                if (!replica.isRecovering()) {
                    replica.idRepair.onFetchResults(link, message);
                }
            }
            case ID_RESULTS -> replica.idRepair.onResults(link.getPeer(), message);
            case CANCEL_QUERY -> replica.queries.onCancellation(link, message);
            case QUERY -> replica.queries.onQuery(link, message);
            case FETCH_OUTCOME_DIGEST -> replica.digestServer.onFetchDigest(link, message);
            case OUTCOME_DIGEST -> replica.outcomeCheck.onDigest(link.getPeer(), message, nowNanos);
            case COMPARE_STATE -> replica.certifier.onCompareState(link, message);
            case STATE_MATCH -> replica.certifier.onStateMatch(message);
            default -> throw new IllegalStateException("unexpected message type=" + type);
        }
    }
}
