package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.runtime.OutcomeConflictException;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.ReadSet;
import com.hexmoor.server.scheduling.VerdictQuorum;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Passes the engine the fetched verdicts on which two computations agree. A fetched outcome counts as its sender's verdict on
 * every check through the one that failed.
 */
final class FetchedVerdicts {
    /** The heap of an operation with three votes. */
    private static final int OPERATION_BYTES = 320;

    private static final int MIN_OPERATION_COUNT = 1024;

    /** Takes the place of the ledger in the vote of an outcome, which covers all of them. */
    private static final int ALL_LEDGERS = -1;

    private record Repeat(long position, long originalPosition) {}

    private final LedgerEngine engine;
    private final Quorum<Repeat> repeatVotes = new Quorum<>();
    private final long maxOperationCount;
    private final LongConsumer onDispute;
    private final Map<Long, VerdictQuorum> quorumsByPosition = new TreeMap<>();

    /** The current round drops the votes on earlier positions. */
    private long firstAdmittedPosition;

    /** The lowest position whose vote the current round has dropped at maxOperationCount. */
    private long firstDroppedPosition = Long.MAX_VALUE;

    /** onDispute gets the position of an operation on which two votes differ. */
    FetchedVerdicts(LedgerEngine engine, long maxBytes, LongConsumer onDispute) {
        this.onDispute = onDispute;
        this.engine = engine;
        maxOperationCount = Math.max(MIN_OPERATION_COUNT, maxBytes / OPERATION_BYTES);
    }

    /** Continues after the operations that the last round had memory for, so that those without a second vote block no others. */
    void startRound() {
        boolean hasDroppedVotes = firstDroppedPosition != Long.MAX_VALUE;
        quorumsByPosition.keySet().removeIf(position -> hasDroppedVotes || engine.findUndecided(position) == null);
        firstAdmittedPosition = hasDroppedVotes ? firstDroppedPosition : 0;
        firstDroppedPosition = Long.MAX_VALUE;
    }

    /** Frees all votes. The engine must have no undecided operation. */
    void clearVotes() {
        quorumsByPosition.clear();
    }

    /** Counts the results of an OUTCOMES message from the peer computation. */
    void applyReply(int computation, ByteReader results) {
        var accepted = new ResultStream();
        ResultStream.decode(results, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                if (Outcome.isDuplicate(outcome)) {
                    onRepeat(position, originalPosition, originalTimeMillis);
                } else {
                    replaceVote(position, computation, ALL_LEDGERS, vote -> vote.setOutcome(outcome), accepted);
                }
            }

            @Override
            public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
                addRepeatVote(computation, new Repeat(position, originalPosition));
            }

            @Override
            public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
                ByteReader reads = new ByteReader().wrap(bytes, offset, length);
                replaceVote(position, computation, ledger, vote -> vote.addReads(reads), accepted);
            }
        });
        if (!accepted.isEmpty()) {
            var encoded = new ByteWriter();
            accepted.drainTo(encoded);
            engine.applyResults(new ByteReader(encoded.toByteArray()));
        }
    }

    /** Each participant finds a repeat by its own id check, so one that has found the id fresh would wait forever. */
    private void addRepeatVote(int computation, Repeat repeat) {
        Decision oldest = engine.getOldestUndecided();
        if (oldest != null
                && oldest.position == repeat.position
                && oldest.getPendingIdRank() < 0
                && repeat.equals(repeatVotes.addVote(computation, repeat))) {
            throw new OutcomeConflictException(repeat.position, Outcome.REPEAT, "elsewhere, but has a fresh id here");
        }
    }

    /** Adds to accepted what two computations now agree on, and the engine lacks. */
    private void replaceVote(
            long position, int computation, int ledger, Consumer<ReadSet> addVerdicts, ResultStream accepted) {
        Decision decision = engine.findUndecided(position);
        if (decision == null) {
            return;
        }
        VerdictQuorum quorum = quorumsByPosition.computeIfAbsent(position, _ -> new VerdictQuorum());
        VerdictQuorum.Vote vote = quorum.getOrAddVote(computation, ledger);
        vote.clearReads();
        addVerdicts.accept(vote);
        if (quorum.isContradicted(vote)) {
            onDispute.accept(position);
        }
        ReadSet agreed = quorum.countVote(vote);
        int outcome = agreed.decide();
        if (outcome != Outcome.UNDECIDED) {
            // Unlike reads, an outcome is compared with this replica's own checks.
            accepted.addOutcome(position, outcome, 0, 0);
        } else if (decision.lacksVerdictOf(agreed)) {
            var reads = new ByteWriter();
            agreed.writeMissingReads(decision, reads);
            // The engine identifies a check by its rank, and ignores the record's ledger.
            accepted.addReads(position, 0, reads.getArray(), 0, reads.getLength());
        }
        quorum.removeRedundantVotes(decision);
        if (outcome != Outcome.UNDECIDED || quorum.getVoteCount() == 0 || position < firstAdmittedPosition) {
            quorumsByPosition.remove(position);
        } else if (quorumsByPosition.size() > maxOperationCount) {
            quorumsByPosition.remove(position);
            firstDroppedPosition = Math.min(firstDroppedPosition, position);
        }
    }
}
