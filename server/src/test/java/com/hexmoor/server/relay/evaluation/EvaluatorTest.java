package com.hexmoor.server.relay.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.gateways.Gateways;
import com.hexmoor.server.relay.gateways.OutcomeRouter;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.peers.Feeds;
import com.hexmoor.server.scheduling.Entry;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every transfer debits account 1 of ledger 0 (leg 0) and account 1 of ledger 1 (leg 2). */
class EvaluatorTest {
    private static final int WINDOW = 16;
    private static final int MAX_LINKS = 12;
    private static final int MAX_OPERATION_BYTES = 20_000;
    private static final int FAILED_ON_FIRST = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0);
    private static final int FAILED_ON_SECOND = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2);

    private final ResultStream stream = new ResultStream();
    private final ChainSet first = new ChainSet();
    private final ChainSet second = new ChainSet();
    private final Set<ChainSet> started = new HashSet<>();
    private Evaluator evaluator = createEvaluator(WINDOW);

    /** The publishers that the root does not take as its zone's own. */
    private final Map<ChainSet, Publication.Origin> origins = new HashMap<>();

    private long head;

    @Test
    void chainsThroughTwoLedgersAreDecidedInOneExchange() {
        sliceTransfers(4);
        publishAlternatingChains();
        assertThat(getOutcomes(1, 4))
                .containsExactly(FAILED_ON_SECOND, Outcome.COMMITTED, FAILED_ON_FIRST, FAILED_ON_SECOND);
    }

    @Test
    void chainsOfSiblingsAreNotMerged() {
        sliceTransfers(2);
        for (ChainSet sibling : List.of(first, new ChainSet())) {
            addLink(1, 0, 100, 60, true);
            addLink(2, 0, 0, 60, false);
            publish(sibling);
        }
        addLink(1, 1, 100, 1, true);
        addLink(2, 1, 0, 1, true);
        publish(second);
        assertThat(getOutcomes(1, 2)).containsExactly(Outcome.COMMITTED, FAILED_ON_FIRST);
    }

    @Test
    void linkOfADecidedTransferUsesItsOutcome() {
        sliceTransfers(2);
        stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
        evaluator.applySharedOutcomes(drainStream());
        addLink(1, 0, 100, 60, true);
        addLink(2, 0, 0, 60, false);
        publish(first);
        addLink(2, 1, 100, 1, true);
        publish(second);
        assertThat(getOutcomes(2, 2)).containsExactly(FAILED_ON_FIRST);
    }

    @Test
    void linkOutsideTheWindowWaitsForThePublishersOutcome() {
        sliceTransfers(1);
        stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
        evaluator.applySharedOutcomes(drainStream());
        sliceTransfers(WINDOW);
        sliceTransfers(2);
        addLink(1, 0, 100, 60, true);
        addLink(head - 1, 0, 0, 40, false);
        addLink(head, 0, 0, 50, false);
        publish(first);
        addLink(head - 1, 1, 100, 1, true);
        addLink(head, 1, 0, 1, true);
        publish(second);
        evaluator.evictExpired();
        // The bounds settle the first debit although the transfer before it is unknown.
        assertThat(getOutcomes(head - 1, head)).containsExactly(Outcome.COMMITTED, Outcome.UNDECIDED);
        stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
        publish(first);
        assertThat(getOutcomes(head, head)).containsExactly(FAILED_ON_FIRST);
    }

    @Test
    void outcomeOfAnotherZonesCopyResolvesOnlyItsOwnLinks() {
        ChainSet copy = createCopy(1, 0);
        sliceTransfers(2);
        addLink(1, 0, 100, 60, true);
        addLink(2, 0, 0, 60, false);
        publish(copy);
        stream.addPassed(2, 1, 0);
        publish(second);
        stream.addOutcome(1, FAILED_ON_SECOND, 0, 0);
        stream.addOutcome(2, FAILED_ON_FIRST, 0, 0);
        publish(createCopy(2, 0));
        assertThat(getOutcomes(1, 2)).containsOnly(Outcome.UNDECIDED);

        stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
        publish(copy);
        assertThat(getOutcomes(1, 2)).containsExactly(Outcome.UNDECIDED, FAILED_ON_FIRST);
    }

    @Test
    void verdictNeedsTwoCopiesWhateverTheirMargins() {
        sliceTransfers(1);
        stream.addPassed(1, 1, 0);
        publish(second);
        ChainSet diverged = createCopy(1, 0);
        for (int count = 0; count < 2; count++) {
            stream.addPassed(1, 0, 32);
            publish(diverged);
        }
        addLink(1, 0, 50, 60, false);
        publish(createCopy(2, 0));
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.UNDECIDED);

        addLink(1, 0, 40, 60, false);
        publish(createCopy(3, 0));
        assertThat(getOutcomes(1, 1)).containsExactly(FAILED_ON_FIRST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeOfOneCopyConfirmsOnlyTheSingleLedgerCommitOfAnother(boolean isRangeFirst) {
        sliceTransfers(1);
        sliceOperations(new Operation().resetTransfer(0, 0).addLeg(0, 1, -1).addLeg(0, 2, 1), 1);
        for (boolean publishesRange : new boolean[] {isRangeFirst, !isRangeFirst}) {
            assertThat(getOutcomes(1, 2)).containsOnly(Outcome.UNDECIDED);
            if (publishesRange) {
                stream.addCommittedRange(0, 1, 2);
            } else {
                stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
                stream.addOutcome(2, Outcome.COMMITTED, 0, 0);
            }
            publish(createCopy(publishesRange ? 1 : 2, 0));
        }
        assertThat(getOutcomes(1, 2)).containsExactly(Outcome.UNDECIDED, Outcome.COMMITTED);
    }

    @Test
    void repeatNeedsTwoCopiesWithTheSameOriginal() {
        sliceTransfers(3);
        stream.addRepeat(3, 1, 0);
        publish(createCopy(1, 0));
        stream.addRepeat(3, 2, 0);
        publish(createCopy(2, 0));
        assertThat(getOutcomes(3, 3)).containsExactly(Outcome.UNDECIDED);

        stream.addOutcome(3, Outcome.markDuplicate(Outcome.COMMITTED), 2, 0);
        publish(createCopy(3, 0));
        assertThat(getOutcomes(3, 3)).containsExactly(Outcome.REPEAT);
    }

    @ParameterizedTest
    @ValueSource(ints = {Outcome.COMMITTED, Outcome.ID_CONFLICT})
    void outcomeIsConfirmedOnlyByAnEqualVote(int outcome) {
        sliceTransfers(1);
        stream.addOutcome(1, outcome, 0, 0);
        publish(first);
        addVotes(0, FAILED_ON_FIRST);
        evaluator.doWork(600_000_000);
        assertThat(getConfirmedOutcomes(1, 1)).containsExactly(Outcome.UNDECIDED);

        addVotes(1, outcome);
        assertThat(getConfirmedOutcomes(1, 1)).containsExactly(outcome);
    }

    @Test
    void neitherTheMemoryLimitNorATimeoutConfirmsAnOutcome() {
        evaluator = createEvaluator(256);
        for (int count = 0; count < 200; count++) {
            sliceTransfers(1);
            stream.addPassed(head, 0, 0);
            stream.addPassed(head, 1, 0);
            publish(first);
        }
        assertThat(evaluator.table.getEvictedPosition()).isBetween(100L, head - 1);
        LongStream.rangeClosed(1, 60).forEach(seconds -> evaluator.doWork(seconds * 1_000_000_000));
        assertThat(evaluator.table.getEvictedPosition()).isEqualTo(head);
        assertThat(evaluator.sharedOutcomes.isEmpty()).isTrue();
        assertThat(getConfirmedOutcomes(1, head)).containsOnly(Outcome.UNDECIDED);
    }

    @Test
    void isolatedRootForgetsTheVerdictsOfItsOwnZone() {
        sliceTransfers(2);
        stream.addPassed(1, 0, 0);
        stream.addPassed(1, 1, 0);
        stream.addPassed(2, 0, 0);
        publish(first);
        evaluator.setIsolated(true);
        stream.addOutcome(2, Outcome.COMMITTED, 0, 0);
        publish(first);
        assertThat(getOutcomes(1, 2)).containsOnly(Outcome.UNDECIDED);

        for (int computation = 1; computation <= 2; computation++) {
            stream.addOutcome(1, FAILED_ON_FIRST, 0, 0);
            stream.addPassed(2, 1, 0);
            publish(createCopy(computation, 1));
        }
        assertThat(getConfirmedOutcomes(1, 2)).containsExactly(FAILED_ON_FIRST, Outcome.UNDECIDED);
    }

    @Test
    void linksOfAnOperationThatProvesToBeARepeatHaveNoEffect() {
        sliceTransfers(2);
        addLink(1, 0, 100, 60, true);
        addLink(2, 0, 0, 60, false);
        stream.addPassed(2, 1, 0);
        publish(first);
        stream.addRepeat(1, 0, 0);
        publish(first);

        assertThat(getOutcomes(1, 2)).containsExactly(Outcome.REPEAT, Outcome.COMMITTED);
    }

    @Test
    void repeatedPassingReadCountsOnce() {
        sliceTransfers(1);
        stream.addPassed(1, 0, 32);
        stream.addPassed(1, 0, 32);
        publish(first);
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.UNDECIDED);
        stream.addPassed(1, 1, 16);
        publish(second);
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void passingReadsCombineWithChainsInEitherOrder() {
        sliceTransfers(2);
        stream.addPassed(1, 0, 32);
        publish(first);
        addLink(1, 1, 10, 6, false);
        addLink(2, 1, 0, 6, false);
        publish(second);
        stream.addPassed(2, 0, 32);
        publish(first);
        assertThat(getOutcomes(1, 2)).containsExactly(Outcome.COMMITTED, FAILED_ON_SECOND);
    }

    @Test
    void rescanSettlesChecksBehindAStalledOneAndKeepsTheirAmounts() {
        sliceTransfers(4);
        addLink(1, 0, 100, 60, true);
        addLink(2, 0, 0, 60, false);
        addLink(3, 0, 50, 30, false);
        publish(first);
        LongStream.rangeClosed(2, 4).forEach(position -> stream.addPassed(position, 1, 0));
        publish(second);
        evaluator.doWork(1);
        evaluator.doWork(20_000_000);
        assertThat(getOutcomes(1, 3)).containsExactly(Outcome.UNDECIDED, Outcome.UNDECIDED, Outcome.COMMITTED);

        addLink(4, 0, 0, 61, false);
        publish(first);
        stream.addPassed(1, 1, 0);
        publish(second);
        assertThat(getOutcomes(1, 4))
                .containsExactly(Outcome.COMMITTED, FAILED_ON_FIRST, Outcome.COMMITTED, FAILED_ON_FIRST);
    }

    @Test
    void chainAboveTheLinkLimitIsRequestedAgainOnceItsFirstPartIsDecided() {
        sliceTransfers(MAX_LINKS + 2);
        LongStream.rangeClosed(1, head).forEach(position -> addLink(position, 0, 1, 1, false));
        publish(first);
        assertThat(evaluator.receivedLinkCount).isEqualTo(MAX_LINKS);
        assertThat(evaluator.pollRestartRequest()).isFalse();

        LongStream.rangeClosed(1, head).forEach(position -> stream.addPassed(position, 1, 0));
        publish(second);
        assertThat(getOutcomes(MAX_LINKS, head))
                .containsExactly(Outcome.COMMITTED, Outcome.UNDECIDED, Outcome.UNDECIDED);
        assertThat(evaluator.pollRestartRequest()).isTrue();
    }

    @Test
    void publisherThatReachesTheLinkLimitLeavesRoomForTheOldestLinksOfAnother() {
        sliceTransfers(MAX_LINKS);
        for (int ledger : new int[] {0, 1}) {
            LongStream.rangeClosed(1, head).forEach(position -> addLink(position, ledger, 1, 1, false));
            publish(ledger == 0 ? first : second);
        }

        assertThat(getOutcomes(1, MAX_LINKS / 3)).containsOnly(Outcome.COMMITTED);
        assertThat(evaluator.pollRestartRequest()).isTrue();
    }

    @Test
    void operationWithTheMostParticipantsKeepsTheChecksOfEach() {
        var transfer = new Operation().resetTransfer(0, 0);
        for (int leg = 0; leg < Operation.MAX_LEGS; leg++) {
            transfer.addLeg(leg / 2 % Operation.MAX_LEG_LEDGERS, leg + 1, leg % 2 == 0 ? -1 : 1);
        }
        for (int condition = 0; condition < Operation.MAX_CONDITIONS; condition++) {
            transfer.addCondition(Operation.MAX_LEG_LEDGERS + condition, 1, 5, 9);
        }
        sliceOperations(transfer, 1);
        int lastIndex = Operation.MAX_PARTICIPANTS - 1;
        var idRead = new ByteWriter().writeByte(lastIndex).writeSignedVarint(LegRead.PASSED);
        stream.addReads(1, lastIndex, idRead.getArray(), 0, idRead.getLength());
        stream.addChainLink(1, 1, 10, 0, Rank.ACCOUNT - 1, Outcome.CONDITION_FAILED, 5, 9);
        for (int index = lastIndex - 1; index >= 0; index--) {
            assertThat(getOutcomes(1, 1)).containsExactly(Outcome.UNDECIDED);
            stream.addPassed(1, index, 0);
            publish(first);
        }

        assertThat(getOutcomes(1, 1))
                .containsExactly(
                        Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, Operation.MAX_CONDITIONS - 1));
        assertThat(evaluator.operations.getRecordCount()).isZero();
    }

    @Test
    void highestCodeOfAChainLinkReachesTheOutcome() {
        sliceTransfers(1);
        stream.addChainLink(1, 1, 10, -60, Rank.FIRST_LEG, Outcome.MAX_CODE, 60, Long.MAX_VALUE);
        var idRead = new ByteWriter().writeByte(0).writeSignedVarint(LegRead.PASSED);
        stream.addReads(1, 0, idRead.getArray(), 0, idRead.getLength());
        stream.addPassed(1, 1, 0);
        publish(first);
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.encodeLegFailure(Outcome.MAX_CODE, 0));
    }

    @Test
    void operationsAboveTheBudgetAreForgottenUnlessAChainNamesThem() {
        sliceTransfers(1);
        addLink(1, 0, 100, 60, true);
        publish(first);
        for (int batch = 0; batch < 1000; batch++) {
            sliceTransfers(10);
            assertThat(evaluator.table.getOperationCount()).isLessThan(MAX_OPERATION_BYTES / 200);
        }
        assertThat(evaluator.table.findOperation(1)).isPositive();
        assertThat(evaluator.table.findOperation(head)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootKeepsNoPublishedOutcomeOfAnEvictedOperation(boolean publishesReads) {
        checkOutcomeAfterEviction(publishesReads, () -> publish(first));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leafKeepsNoPublishedOutcomeOfAnEvictedOperation(boolean publishesReads) {
        checkOutcomeAfterEviction(
                publishesReads,
                () -> new ReadMerger(evaluator.table, evaluator.feeds, evaluator.router)
                        .applyPublication(drainStream()));
    }

    @Test
    void chainsOutsideTheWindowAreDecidedFromRepublishedShapes() {
        sliceTransfers(4);
        sliceTransfers(WINDOW);
        var transfer = new Operation().resetTransfer(0, 0);
        transfer.addLeg(0, 1, -1)
                .addLeg(0, 2, 1)
                .addLeg(1, 1, -1)
                .addLeg(1, 2, 1)
                .collectParticipants();
        var shape = new ByteWriter().writeByte(Rank.SHAPE).writeSignedVarint(OperationCodec.getShape(transfer));
        for (long position = 1; position <= 4; position++) {
            stream.addReads(position, 0, shape.getArray(), 0, shape.getLength());
        }
        evaluator.hasLeaves = true;
        publishAlternatingChains();
        assertThat(evaluator.leafResults.isEmpty()).isTrue();
        addVotes(0, FAILED_ON_SECOND, Outcome.COMMITTED, FAILED_ON_FIRST, FAILED_ON_SECOND);
        var bytes = new ByteWriter();
        evaluator.leafResults.drainTo(bytes);
        var forwarded = new TreeMap<Long, Integer>();
        ResultStream.decode(new ByteReader(bytes.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                forwarded.put(position, outcome);
            }
        });
        assertThat(forwarded.values())
                .containsExactly(FAILED_ON_SECOND, Outcome.COMMITTED, FAILED_ON_FIRST, FAILED_ON_SECOND);
    }

    /** A joining replica gets the table's confirmed outcomes. With publishesReads, the evicted operation returns with only one participant. */
    private void checkOutcomeAfterEviction(boolean publishesReads, Runnable publishStream) {
        evaluator = createEvaluator(256);
        sliceTransfers(200);
        assertThat(evaluator.table.isInWindow(1)).isTrue();
        assertThat(evaluator.table.findOperation(1)).isEqualTo(RecordPool.NONE);
        long lastEvictedPosition = evaluator.table.getEvictedPosition();
        sliceOperations(new Operation().resetTransfer(0, 0).addLeg(0, 1, -1).addLeg(0, 2, 1), 1);

        var idRead = new ByteWriter().writeByte(0).writeSignedVarint(LegRead.PASSED);
        for (long position : new long[] {1, lastEvictedPosition}) {
            if (publishesReads) {
                stream.addReads(position, 0, idRead.getArray(), 0, idRead.getLength());
            }
            stream.addOutcome(position, Outcome.COMMITTED, 0, 0);
        }
        stream.addOutcome(head, FAILED_ON_FIRST, 0, 0);
        publishStream.run();

        assertThat(getConfirmedOutcomes(1, lastEvictedPosition)).containsOnly(Outcome.UNDECIDED);
        assertThat(getOutcomes(head, head)).containsExactly(FAILED_ON_FIRST);
    }

    private void publishAlternatingChains() {
        addLink(1, 0, 100, 60, true);
        addLink(2, 0, 0, 60, false);
        addLink(3, 0, 0, 60, false);
        addLink(4, 0, 0, 40, false);
        publish(first);
        addLink(1, 1, 10, 11, false);
        addLink(2, 1, 0, 6, false);
        addLink(3, 1, 0, 4, false);
        addLink(4, 1, 0, 5, false);
        publish(second);
    }

    private Evaluator createEvaluator(int windowPositions) {
        var table = new OperationTable(0, new RelayLimits(windowPositions, 0, 0, MAX_OPERATION_BYTES, MAX_LINKS, 0, 0));
        return new Evaluator(
                table, new Feeds(0), new OutcomeRouter(new Gateways(0), 0, windowPositions), MAX_LINKS, () -> 0);
    }

    private void sliceTransfers(int count) {
        var transfer = new Operation().resetTransfer(0, 0);
        sliceOperations(
                transfer.addLeg(0, 1, -1).addLeg(0, 2, 1).addLeg(1, 1, -1).addLeg(1, 2, 1), count);
    }

    private void sliceOperations(Operation operation, int count) {
        var payload = new ByteWriter().writeVarint(1);
        OperationCodec.encode(operation, payload);
        var records = new ByteWriter();
        for (int index = 0; index < count; index++) {
            records.writeSizedBytes(payload.toByteArray());
        }
        var chunk = new Batch.Chunk(1, 1, count, records.getArray(), 0, records.getLength());
        var batch = new Batch(new LogCursor(head, 0), new LogCursor(head + count, 0), 0, List.of(chunk));
        var sliced = new SlicedBatch(new BitSet(), true);
        sliced.split(batch);
        evaluator.addBatch(batch, sliced);
        head += count;
    }

    private void addLink(long position, int ledger, long delta, long debit, boolean settled) {
        int rank = Rank.FIRST_LEG + 2 * ledger;
        var reads = new ByteWriter();
        for (int passedRank : settled ? new int[] {ledger, rank, rank + 1} : new int[] {ledger, rank + 1}) {
            reads.writeByte(passedRank).writeSignedVarint(LegRead.PASSED);
        }
        stream.addReads(position, ledger, reads.getArray(), 0, reads.getLength());
        int code = settled ? Entry.SETTLED : Outcome.INSUFFICIENT_FUNDS;
        stream.addChainLink(position, 1, delta, -debit, rank, code, debit, Long.MAX_VALUE);
    }

    private void publish(ChainSet chains) {
        var mode = started.add(chains) ? Publication.ChainMode.RESTART : Publication.ChainMode.CONTINUE;
        evaluator.applyPublication(new Publication(0, head, mode, drainStream(), origins.get(chains)), chains, false);
    }

    private ByteReader drainStream() {
        var bytes = new ByteWriter();
        stream.drainTo(bytes);
        return new ByteReader(bytes.toByteArray());
    }

    private List<Integer> getOutcomes(long firstPosition, long lastPosition) {
        return LongStream.rangeClosed(firstPosition, lastPosition)
                .mapToObj(evaluator.table::findOutcome)
                .toList();
    }

    private List<Integer> getConfirmedOutcomes(long firstPosition, long lastPosition) {
        return LongStream.rangeClosed(firstPosition, lastPosition)
                .mapToObj(evaluator.table::findConfirmedOutcome)
                .toList();
    }

    private ChainSet createCopy(int computation, int ledger) {
        var chains = new ChainSet();
        origins.put(chains, new Publication.Origin(computation, ledger));
        return chains;
    }

    /** Adds another root's votes on the positions from 1 on. */
    private void addVotes(int rootIndex, int... outcomes) {
        for (int index = 0; index < outcomes.length; index++) {
            stream.addOutcome(index + 1, outcomes[index], 0, 0);
        }
        evaluator.proposals.addVotes(rootIndex, drainStream());
    }
}
