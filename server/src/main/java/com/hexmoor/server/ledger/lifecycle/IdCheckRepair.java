package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.ledger.recovery.SiblingPositions;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finishes cold checks that wait for the archive with the results in a sibling's history. That sibling has the files
 * locally, or has answered the gateway's lookup.
 */
final class IdCheckRepair {
    private static final long INTERVAL_NANOS = 200_000_000;
    private static final int MAX_REQUEST_POSITIONS = 8192;
    private static final int MAX_RUNNING_SCANS = 4;
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final NodeRuntime runtime;
    private final int ledger;
    private final History history;
    private final IdIndex idIndex;
    private final IdCheckListener listener;
    private final PeerLinks peers;
    private final BackgroundQueue queue;
    private long nextRoundNanos;

    /** The next round continues after this position, so that checks which no replica can finish block no others. */
    private long requestedPosition;

    private int runningScanCount;
    private Map<Long, Optional<Original>> restoredResults = Map.of();

    IdCheckRepair(
            NodeRuntime runtime,
            int ledger,
            History history,
            IdIndex idIndex,
            IdCheckListener listener,
            PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.history = history;
        this.idIndex = idIndex;
        this.listener = listener;
        this.peers = peers;
        queue = runtime.createBackgroundQueue("id-results");
    }

    /** Takes the results that a restore's image has for the records being loaded, by position. */
    void setRestoredResults(Map<Long, Optional<Original>> results) {
        restoredResults = results;
    }

    long doWork(long nowNanos) {
        if (!idIndex.hasSlowChecks()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextRoundNanos) {
            nextRoundNanos = nowNanos + INTERVAL_NANOS;
            if (!restoredResults.isEmpty()) {
                idIndex.completeChecks(restoredResults, listener);
            }
            long[] positions = idIndex.listSlowChecks(requestedPosition, MAX_REQUEST_POSITIONS);
            requestedPosition = positions.length < MAX_REQUEST_POSITIONS ? 0 : positions[positions.length - 1];
            requestResults(positions);
        }
        return nextRoundNanos;
    }

    void onFetchResults(Link link, ByteReader positions) {
        if (runningScanCount == MAX_RUNNING_SCANS || link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        runningScanCount++;
        history.scan(
                queue,
                scanner -> encodeResults(scanner, positions),
                reply -> {
                    runningScanCount--;
                    MessageFragments.sendMessage(link, reply);
                },
                _ -> runningScanCount--);
    }

    void onResults(ByteReader message) {
        Map<Long, Optional<Original>> originalsByPosition = new HashMap<>();
        while (message.hasRemaining()) {
            long position = message.readVarint();
            var original =
                    new Original(message.readVarint(), message.readVarint(), Outcome.UNDECIDED, message.readBoolean());
            originalsByPosition.put(position, original.position() == 0 ? Optional.empty() : Optional.of(original));
        }
        idIndex.completeChecks(originalsByPosition, listener);
    }

    private void requestResults(long[] positions) {
        var request = new ByteWriter().writeByte(MessageType.FETCH_ID_RESULTS).writeVarint(ledger);
        for (int index = 0; index < positions.length; index++) {
            request.writeVarint(positions[index] - (index == 0 ? 0 : positions[index - 1]));
        }
        for (NodeConfig sibling : SiblingPositions.findSiblings(runtime, ledger)) {
            Link link = peers.getLink(sibling.index());
            if (positions.length > 0 && link.getQueuedBytes() <= MAX_QUEUED_BYTES) {
                MessageFragments.sendMessage(link, request);
            }
        }
    }

    /** A decided record names an original exactly if its id was in use on this ledger. */
    private ByteWriter encodeResults(HistoryScanner scanner, ByteReader positions) {
        var reply = new ByteWriter().writeByte(MessageType.ID_RESULTS).writeVarint(ledger);
        HistoryRecord record = scanner.record;
        for (long position = 0; positions.hasRemaining(); ) {
            position += positions.readVarint();
            if (position > scanner.getLocalPosition()
                    && position <= scanner.getEndPosition()
                    && scanner.seekPosition(position)
                    && record.position == position
                    && record.outcome != Outcome.UNDECIDED) {
                reply.writeVarint(position).writeVarint(record.originalPosition);
                reply.writeVarint(record.originalTimeMillis).writeBoolean(record.outcome == Outcome.REPEAT);
            }
        }
        return reply;
    }
}
