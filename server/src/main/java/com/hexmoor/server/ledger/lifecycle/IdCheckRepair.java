package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchIdResults;
import com.hexmoor.server.schema.IdResults;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finishes cold checks that wait for the archive or for a hung disk with the results in two siblings' histories. Those siblings have the
 * files locally, or have answered the gateway's lookup.
 */
final class IdCheckRepair {
    private static final long INTERVAL_NANOS = 200_000_000;
    private static final int MAX_REQUEST_POSITIONS = 8192;
    private static final int MAX_RUNNING_SCANS = 4;
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final int ledger;
    private final History history;
    private final IdIndex idIndex;
    private final IdCheckListener listener;
    private final ReplicaClient siblings;
    private final BackgroundQueue queue;

    /** The votes on each requested check, by position. An empty value says that the id was unused. */
    private final TreeMap<Long, Quorum<Optional<Original>>> votesByPosition = new TreeMap<>();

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

        this.ledger = ledger;
        this.history = history;
        this.idIndex = idIndex;
        this.listener = listener;
        siblings = new ReplicaClient(runtime, peers, MAX_QUEUED_BYTES);
        queue = runtime.createBackgroundQueue("id-results");
    }

    /** Takes the results that a restore's image has for the records being loaded, by position. */
    void setRestoredResults(Map<Long, Optional<Original>> results) {
        restoredResults = results;
    }

    long doWork(long nowNanos) {
        if (!idIndex.hasOverdueChecks(nowNanos)) {
            votesByPosition.clear();
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextRoundNanos) {
            nextRoundNanos = nowNanos + INTERVAL_NANOS;
            if (!restoredResults.isEmpty()) {
                idIndex.completeChecks(restoredResults, listener);
            }
            long[] positions = idIndex.listSlowChecks(requestedPosition, MAX_REQUEST_POSITIONS);
            prepareVotes(positions);
            requestedPosition = positions.length < MAX_REQUEST_POSITIONS ? 0 : positions[positions.length - 1];
            requestResults(positions);
        }
        return nextRoundNanos;
    }

    void onFetchResults(Link link, ByteReader message) {
        if (runningScanCount == MAX_RUNNING_SCANS || link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        List<Long> positions =
                SchemaMessages.parseBody(FetchIdResults.parser(), message).getPositionsList();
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

    void onResults(int peer, ByteReader message) {
        Map<Long, Optional<Original>> originalsByPosition = new HashMap<>();
        for (IdResults.Result result :
                SchemaMessages.parseBody(IdResults.parser(), message).getResultsList()) {
            long position = result.getPosition();
            var original = new Original(
                    result.getOriginalPosition(),
                    result.getOriginalTimeMillis(),
                    Outcome.UNDECIDED,
                    result.getHasEqualContent());
            Quorum<Optional<Original>> votes = votesByPosition.get(position);
            Optional<Original> agreedResult = votes == null
                    ? null
                    : votes.addVote(peer, original.position() == 0 ? Optional.empty() : Optional.of(original));
            if (agreedResult != null) {
                originalsByPosition.put(position, agreedResult);
                votesByPosition.remove(position);
            }
        }
        idIndex.completeChecks(originalsByPosition, listener);
    }

    /** Keeps a quorum for each of positions, the slow checks after requestedPosition, and for no finished check among them. */
    private void prepareVotes(long[] positions) {
        long lastPosition = positions.length < MAX_REQUEST_POSITIONS ? Long.MAX_VALUE : positions[positions.length - 1];
        votesByPosition
                .subMap(requestedPosition, false, lastPosition, true)
                .keySet()
                .removeIf(position -> Arrays.binarySearch(positions, position) < 0);
        for (long position : positions) {
            votesByPosition.computeIfAbsent(position, _ -> new Quorum<>());
        }
    }

    private void requestResults(long[] positions) {
        if (positions.length > 0) {
            var request = FetchIdResults.newBuilder();
            Arrays.stream(positions).forEach(request::addPositions);
            siblings.sendToAll(siblings.listReplicas(ledger), SchemaMessages.encodeMessage(ledger, request.build()));
        }
    }

    /** A decided record names an original exactly if its id was in use on this ledger. */
    private ByteWriter encodeResults(HistoryScanner scanner, List<Long> positions) {
        var reply = IdResults.newBuilder();
        HistoryRecord record = scanner.record;
        for (long position : positions) {
            if (position > scanner.getLocalPosition()
                    && position <= scanner.getEndPosition()
                    && scanner.seekPosition(position)
                    && record.position == position
                    && record.outcome != Outcome.UNDECIDED) {
                reply.addResults(IdResults.Result.newBuilder()
                        .setPosition(position)
                        .setOriginalPosition(record.originalPosition)
                        .setOriginalTimeMillis(record.originalTimeMillis)
                        .setHasEqualContent(record.outcome == Outcome.REPEAT));
            }
        }
        return SchemaMessages.encodeMessage(ledger, reply.build());
    }
}
