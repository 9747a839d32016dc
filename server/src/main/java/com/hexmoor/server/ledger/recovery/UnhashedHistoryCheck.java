package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.RecordVerifier;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides which of a sibling's history a replica takes while its input hash is INITIAL. Records from before format version 4 or a
 * restore have no hash, so they must come from the log, the archive or a certified snapshot. Only if none of those can exist does
 * the replica take them from the one sibling that has them.
 */
final class UnhashedHistoryCheck {
    enum Result {
        /** The inbox decides by the input hash. */
        ACCEPTED,
        UNHASHED,
        /** The sibling's records before the cursor do not end like this replica's. */
        OTHER_LOG
    }

    private final NodeRuntime runtime;
    private final int ledger;
    private final Inbox inbox;
    private final LongSupplier lastUnhashedPosition;
    private final long restoredPosition;
    /** By node index, for the current catch-up. */
    private final Map<Integer, SiblingStatus> statuses = new HashMap<>();
    /** A position through which the siblings are known to have unhashed records. */
    private long refusedPosition;

    private boolean isLastRecordConfirmed;
    private boolean acceptsUnhashed;

    UnhashedHistoryCheck(NodeRuntime runtime, int ledger, Inbox inbox, LongSupplier lastUnhashedPosition) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.inbox = inbox;
        this.lastUnhashedPosition = lastUnhashedPosition;
        restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
    }

    void onSiblingStatus(int node, SiblingStatus status) {
        statuses.put(node, status);
    }

    void finishCatchUp() {
        statuses.clear();
        acceptsUnhashed = false;
    }

    /** Returns the position of the replica's last record if the input hash covers none of its records, and otherwise 0. */
    long getLastUnhashedPosition() {
        return inbox.getCursor().inputHash() == InputHash.INITIAL ? lastUnhashedPosition.getAsLong() : 0;
    }

    /** Returns false if no sibling's history would be accepted now. Queued records would be missing from the comparison of the last one. */
    boolean mayFetchHistory() {
        return !isBeforeRestore() && (!needsLastRecord() || inbox.isEmpty());
    }

    /** Returns the position after which to request records. It precedes the last record while that is to be compared. */
    long getRequestPosition() {
        return needsLastRecord() ? getLastUnhashedPosition() - 1 : getPosition();
    }

    boolean isBeforeRestore() {
        return getPosition() < restoredPosition;
    }

    long getRefusedPosition() {
        return refusedPosition;
    }

    /** Returns whether the replica lacks unhashed records, and a sibling's snapshot has them. */
    boolean needsSnapshot(boolean isBehindLog) {
        long neededPosition = Math.max(restoredPosition, isBehindLog && !acceptsUnhashed ? refusedPosition : 0);
        return getPosition() < neededPosition
                && statuses.values().stream()
                        .anyMatch(status ->
                                !status.hasUncertifiedInput() && status.report().executedPosition() >= neededPosition);
    }

    /** Does not consume piece. isBehindLog is this replica's, and siblings are the node indexes of all other copies. */
    Result checkPiece(int peer, HistoryPiece piece, boolean isBehindLog, List<Integer> siblings) {
        if (isBeforeRestore()) {
            return Result.UNHASHED;
        }
        if (inbox.getCursor().inputHash() != InputHash.INITIAL
                || !piece.records().hasRemaining()) {
            return Result.ACCEPTED;
        }
        if (needsLastRecord() && !hasSameLastRecord(piece)) {
            // The replica may have executed more since the request.
            return piece.afterPosition() == getRequestPosition() && inbox.isEmpty()
                    ? Result.OTHER_LOG
                    : Result.UNHASHED;
        }
        long unhashedPosition = RecordVerifier.findUnhashedPosition(inbox.getCursor(), piece.records());
        if (unhashedPosition > 0 && !acceptsUnhashed) {
            if (!isBehindLog || !isOnlySource(peer, siblings)) {
                refusedPosition = Math.max(refusedPosition, unhashedPosition);
                return Result.UNHASHED;
            }
            acceptsUnhashed = true;
            runtime.log(
                    Level.WARNING,
                    "unhashed_history_accepted",
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger),
                    "peer",
                    runtime.getCluster().getPeer(peer).id());
        }
        isLastRecordConfirmed |= needsLastRecord() || acceptsUnhashed;
        return Result.ACCEPTED;
    }

    private long getPosition() {
        return inbox.getCursor().position();
    }

    private boolean needsLastRecord() {
        return !isLastRecordConfirmed && getLastUnhashedPosition() > 0;
    }

    private boolean hasSameLastRecord(HistoryPiece piece) {
        ByteReader records = piece.records();
        var record = new HistoryRecord();
        long lastPosition = 0;
        for (int offset = records.getOffset(), limit = offset + records.getRemaining(); offset < limit; ) {
            offset = record.parse(records.getArray(), offset);
            lastPosition = record.isMark() || record.position > getPosition() ? lastPosition : record.position;
        }
        return lastPosition == getLastUnhashedPosition();
    }

    /** Every other copy must have answered, so no timeout leads here. A shadow knows only one of them. */
    private boolean isOnlySource(int peer, List<Integer> siblings) {
        return !NodeConfig.isShadow(runtime.getSelf().index())
                && siblings.contains(peer)
                && siblings.stream().allMatch(sibling -> {
                    SiblingStatus status = statuses.get(sibling);
                    return status != null && (sibling == peer ? status.hasUncertifiedInput() : status.isBehindLog());
                });
    }
}
