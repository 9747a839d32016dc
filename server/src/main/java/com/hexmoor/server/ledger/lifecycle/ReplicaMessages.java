package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.recovery.HistoryPiece;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;

/** Routes a message to the part of an open replica that handles it. */
final class ReplicaMessages {
    private ReplicaMessages() {}

    /** The message's type and ledger have been read. */
    static void routeMessage(Replica replica, Link link, int type, ByteReader message, long nowNanos) {
        switch (type) {
            case MessageType.FETCH_OUTCOMES -> replica.outcomeServer.onFetchOutcomes(link, message);
            case MessageType.OUTCOMES -> replica.repair.onOutcomes(link.getPeer(), message, nowNanos);
            case MessageType.FETCH_HISTORY -> replica.onFetchHistory(link, message);
            case MessageType.HISTORY -> replica.catchUp.onHistory(link, HistoryPiece.decode(message), nowNanos);
            case MessageType.OPEN_SNAPSHOT ->
                replica.snapshotServer.onOpenSnapshot(link, message.readVarint(), nowNanos);
            case MessageType.FETCH_SNAPSHOT_RANGE -> replica.snapshotServer.onFetchRange(link, message, nowNanos);
            case MessageType.CLOSE_SNAPSHOT -> replica.snapshotServer.onCloseSnapshot(link);
            case MessageType.FETCH_SEGMENT -> replica.maintenance.onFetchSegment(link, message);
            case MessageType.SEGMENT -> replica.maintenance.onSegment(link, message);
            case MessageType.SLICE -> replica.catchUp.onSlice(link, message, nowNanos);
            case MessageType.RELEASE_DEBITS -> replica.input.onReleaseDebits(message);
            case MessageType.FIND_ORIGINALS -> replica.retryServer.onFindOriginals(link, message, nowNanos);
            case MessageType.FETCH_ID_INTERVALS -> replica.retryServer.onFetchIntervals(link);
            case MessageType.FETCH_ID_RESULTS -> replica.idRepair.onFetchResults(link, message);
            case MessageType.ID_RESULTS -> replica.idRepair.onResults(link.getPeer(), message);
            case MessageType.QUERY -> replica.queries.onQuery(link, message);
            case MessageType.FETCH_OUTCOME_DIGEST -> replica.digestServer.onFetchDigest(link, message);
            case MessageType.OUTCOME_DIGEST -> replica.outcomeCheck.onDigest(link.getPeer(), message, nowNanos);
            case MessageType.COMPARE_STATE -> replica.certifier.onCompareState(link, message);
            case MessageType.STATE_MATCH -> replica.certifier.onStateMatch(message);
            default -> throw new IllegalStateException("unexpected message type=" + type);
        }
    }
}
