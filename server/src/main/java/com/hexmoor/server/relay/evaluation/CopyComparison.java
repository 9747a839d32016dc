package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Publication.Origin;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.VerdictQuorum.Vote;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongLongConsumer;

/**
 * Compares the results of the copies that a root does not take as its zone's own. A verdict enters the reads of an operation
 * only once two computations have it, so the error of one such copy never becomes this zone's vote.
 */
final class CopyComparison {
    /** A range takes at most 32 bytes, so the ranges add at most an eighth to the table's budget. */
    private static final int TABLE_BYTES_PER_RANGE = 256;

    /** One copy can commit an operation in a range while another has it in a chain. */
    private static final class LedgerRanges {
        final Map<Integer, CommittedRanges> rangesByComputation = new TreeMap<>();

        /** The single-ledger operations with a vote. Some may have left the table. */
        final TreeSet<Long> votedPositions = new TreeSet<>();
    }

    private final OperationTable table;
    private final PendingOperations operations;
    private final IntConsumer onVerdicts;
    private final Int2ObjectHashMap<LedgerRanges> ledgers = new Int2ObjectHashMap<>();

    /** An upper bound on the number of ranges. */
    private long rangeCount;

    /** onVerdicts gets each operation whose reads may have changed, and may remove it from table. */
    CopyComparison(OperationTable table, IntConsumer onVerdicts) {
        this.table = table;
        operations = table.operations;
        this.onVerdicts = onVerdicts;
    }

    void addRead(Origin origin, int operation, int rank, long read) {
        Vote vote = table.getOrAddVote(operation, origin);
        vote.addRead(rank, read);
        countVote(origin, operation, vote);
    }

    void addReads(Origin origin, int operation, ByteReader reads) {
        Vote vote = table.getOrAddVote(operation, origin);
        while (reads.hasRemaining()) {
            int rank = reads.readByte();
            long read = reads.readSignedVarint();
            vote.addRead(rank, read);
            if (rank == Rank.SHAPE) {
                operations.setShapeParticipantCount(operation, (int) read);
            }
        }
        countVote(origin, operation, vote);
    }

    /** Adds that every check of a participant passes. Without the operation's record, those checks are unknown. */
    void addPassed(Origin origin, int operation, int participantIndex) {
        if ((operations.getPendingParticipants(operation) >>> participantIndex & 1) != 0) {
            Vote vote = table.getOrAddVote(operation, origin);
            operations.copyPassedReads(operation, participantIndex, vote);
            countVote(origin, operation, vote);
        }
    }

    /** outcome must not be a duplicate. */
    void addOutcome(Origin origin, int operation, int outcome) {
        Vote vote = table.getOrAddVote(operation, origin);
        vote.setOutcome(outcome);
        countVote(origin, operation, vote);
    }

    /** Passes onAgreed each part of the range that another computation has committed too. */
    void addCommittedRange(Origin origin, long firstPosition, long lastPosition, LongLongConsumer onAgreed) {
        LedgerRanges ledger = getLedger(origin);
        ledger.rangesByComputation.forEach((computation, ranges) -> {
            if (computation != origin.computation()) {
                ranges.visitIntersections(firstPosition, lastPosition, onAgreed);
            }
        });
        ledger.rangesByComputation
                .computeIfAbsent(origin.computation(), _ -> new CommittedRanges())
                .addRange(firstPosition, lastPosition);
        for (long position : List.copyOf(ledger.votedPositions.subSet(firstPosition, true, lastPosition, true))) {
            int operation = table.findOperation(position);
            if (operation != NONE) {
                addOutcome(origin, operation, Outcome.COMMITTED);
            }
        }
        if (++rangeCount > table.getMaxBytes() / TABLE_BYTES_PER_RANGE) {
            removeOlderRanges();
        }
    }

    /** Forgets the positions of the operations that have left the table. */
    void removeStalePositions() {
        ledgers.values()
                .forEach(ledger -> ledger.votedPositions.removeIf(position -> table.findOperation(position) == NONE));
    }

    private void countVote(Origin origin, int operation, Vote vote) {
        if (table.isSingleLedger(operation)) {
            addVotesOfRanges(origin, operation);
        }
        operations.addVerdicts(
                operation, table.getOrCreateVotes(operation).verdicts.countVote(vote));
        onVerdicts.accept(operation);
    }

    private void addVotesOfRanges(Origin origin, int operation) {
        long position = operations.getPosition(operation);
        LedgerRanges ledger = getLedger(origin);
        ledger.votedPositions.add(position);
        ledger.rangesByComputation.forEach((computation, ranges) -> {
            if (computation != origin.computation() && ranges.containsPosition(position)) {
                Vote vote = table.getOrAddVote(operation, new Origin(computation, origin.ledger()));
                vote.setOutcome(Outcome.COMMITTED);
                table.getOrCreateVotes(operation).verdicts.countVote(vote);
            }
        });
    }

    private LedgerRanges getLedger(Origin origin) {
        return ledgers.computeIfAbsent(origin.ledger(), (int _) -> new LedgerRanges());
    }

    private void removeOlderRanges() {
        rangeCount = 0;
        for (LedgerRanges ledger : ledgers.values()) {
            for (CommittedRanges ranges : ledger.rangesByComputation.values()) {
                ranges.removeOlderHalf();
                rangeCount += ranges.getRangeCount();
            }
        }
    }
}
