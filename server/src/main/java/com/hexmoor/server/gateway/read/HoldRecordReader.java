package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Reads the records of holds on one ledger, and answers each position by itself: one that is undecided, archived or unreadable neither delays
 * the local ones nor fails any other. A query reads at most one block of the archive, so the replicas' work ends with the caller, and principals
 * take turns after each block.
 */
final class HoldRecordReader {
    private static final int MAX_PARALLEL_QUERIES = 8;

    /** An answer lists the unread positions, so this keeps the bytes of all answers linear in the positions. */
    private static final int MAX_BLOCK_QUERY_POSITIONS = 128;

    private final QueryService queries;
    private final int ledger;
    private final Supplier<QueryCaller> createCaller;
    private final BiConsumer<List<Long>, RecordPage> onRead;
    private final BiConsumer<List<Long>, Reply.Failure> onFailure;

    /**
     * @param createCaller called for each query
     * @param onRead gets positions, and the records of the committed holds among them
     */
    HoldRecordReader(
            QueryService queries,
            int ledger,
            Supplier<QueryCaller> createCaller,
            BiConsumer<List<Long>, RecordPage> onRead,
            BiConsumer<List<Long>, Reply.Failure> onFailure) {
        this.queries = queries;
        this.ledger = ledger;
        this.createCaller = createCaller;
        this.onRead = onRead;
        this.onFailure = onFailure;
    }

    /** Passes each of the ascending positions to onRead or onFailure, and then calls onDone. */
    void readAllRecords(List<Long> positions, Runnable onDone) {
        readLocalRecords(positions, unreadPositions -> {
            if (unreadPositions.isEmpty()) {
                onDone.run();
                return;
            }
            List<List<Long>> groups = unreadPositions.stream()
                    .gather(Gatherers.windowFixed(Math.ceilDiv(unreadPositions.size(), MAX_PARALLEL_QUERIES)))
                    .toList();
            var pendingGroupCount = new int[] {groups.size()};
            groups.forEach(group -> readNextBlock(new ArrayList<>(group), () -> {
                if (--pendingGroupCount[0] == 0) {
                    onDone.run();
                }
            }));
        });
    }

    /** Like {@link #readAllRecords}, but passes onDone the positions that would need the archive or an outcome, or that lie beside damage. */
    void readLocalRecords(List<Long> positions, Consumer<List<Long>> onDone) {
        sendQuery(positions, Extent.LOCAL, reply -> {
            if (reply instanceof Reply.Records records) {
                onDone.accept(deliverRecords(positions, records.page()));
            } else if (ReplicaRefusals.isUnreadable((Reply.Failure) reply)) {
                onDone.accept(positions);
            } else {
                onFailure.accept(positions, (Reply.Failure) reply);
                onDone.accept(List.of());
            }
        });
    }

    /** Removes positions from the end of the list as they are answered. */
    private void readNextBlock(List<Long> positions, Runnable onDone) {
        if (positions.isEmpty()) {
            onDone.run();
            return;
        }
        List<Long> lastPositions =
                positions.subList(Math.max(0, positions.size() - MAX_BLOCK_QUERY_POSITIONS), positions.size());
        List<Long> queriedPositions = List.copyOf(lastPositions);
        sendQuery(queriedPositions, Extent.ONE_BLOCK, reply -> {
            if (reply instanceof Reply.Records records) {
                lastPositions.clear();
                positions.addAll(deliverRecords(queriedPositions, records.page()));
            } else if (ReplicaRefusals.isUnreadable((Reply.Failure) reply)) {
                onFailure.accept(List.of(positions.removeLast()), (Reply.Failure) reply);
            } else {
                onFailure.accept(List.copyOf(positions), (Reply.Failure) reply);
                positions.clear();
            }
            readNextBlock(positions, onDone);
        });
    }

    /** Returns the positions that page leaves unread. */
    private List<Long> deliverRecords(List<Long> positions, RecordPage page) {
        HoldRecordsAnswer answer = HoldRecordsAnswer.parsePage(page);
        Set<Long> unreadPositions = answer.unreadPositions();
        onRead.accept(
                positions.stream()
                        .filter(position -> !unreadPositions.contains(position))
                        .toList(),
                answer.holds());
        return positions.stream().filter(unreadPositions::contains).toList();
    }

    private void sendQuery(List<Long> positions, Extent extent, Consumer<Reply> onReply) {
        queries.sendQuery(
                ledger, new Query.HoldRecords(positions.getLast(), positions, extent), createCaller.get(), onReply);
    }
}
