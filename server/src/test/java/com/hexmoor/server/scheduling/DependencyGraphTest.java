package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.PublishedLink.publishLinks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One account's queue. Each transfer has leg 1 on this account, and leg 0 and leg 2 on another ledger. */
class DependencyGraphTest implements DependencyGraph.Listener, QueuePool.Owner {
    private static final int OWN_RANK = Rank.FIRST_LEG + 1;
    private static final int OWN_FAILURE = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 1);
    private static final long FAILED = LegRead.encodeFailure(Outcome.ACCOUNT_FROZEN);

    private final Map<Long, Integer> outcomes = new HashMap<>();
    private DependencyGraph graph;
    private AccountQueue queue;
    private ChainPublisher publisher;

    @Test
    void debitThatTheLowBoundCoversDoesNotWait() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -60);
        addTransfer(2, -40);
        passRemoteLegs(2);
        assertThat(outcomes).isEqualTo(Map.of(2L, Outcome.COMMITTED));
    }

    @Test
    void debitThatTheHighBoundCannotCoverDoesNotWait() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, 50);
        addTransfer(2, -151);
        passRemoteLegs(2);
        assertThat(outcomes).isEqualTo(Map.of(2L, OWN_FAILURE));
    }

    @Test
    void locksWaitForEveryEarlierTransfer() {
        startAccount(Scheduling.LOCKS, 100);
        addTransfer(1, -1);
        addTransfer(2, -1);
        passRemoteLegs(2);
        assertThat(outcomes).isEmpty();
        passRemoteLegs(1);
        assertThat(outcomes).isEqualTo(Map.of(1L, Outcome.COMMITTED, 2L, Outcome.COMMITTED));
    }

    @Test
    void laterCreditNeverCoversAQueuedDebit() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        queue.addCommitted(1000);
        passRemoteLegs(2);
        graph.rescan();
        graph.rescan();
        assertThat(outcomes).isEmpty();
        passRemoteLegs(1);
        assertThat(outcomes).containsEntry(2L, OWN_FAILURE);
        assertThat(queue.getBalance()).isEqualTo(1040);
    }

    @Test
    void chainWhoseReadsArriveTogetherIsDecidedByOneDrain() {
        startAccount(Scheduling.BOUNDS, 100);
        long[] amounts = {-60, -60, 30, -60, -11};
        var reads = new ByteWriter().writeByte(Rank.FIRST_LEG).writeSignedVarint(LegRead.PASSED);
        reads.writeByte(Rank.FIRST_LEG + 2).writeSignedVarint(LegRead.PASSED);
        for (int index = 0; index < amounts.length; index++) {
            addTransfer(index + 1, amounts[index]);
        }
        for (long position = 1; position <= amounts.length; position++) {
            graph.addRemoteReads(graph.findDecision(position), reads.getArray(), 0, reads.getLength());
        }
        graph.drain();
        int committed = Outcome.COMMITTED;
        assertThat(outcomes)
                .isEqualTo(Map.of(1L, committed, 2L, OWN_FAILURE, 3L, committed, 4L, committed, 5L, OWN_FAILURE));
        assertThat(queue.getBalance()).isEqualTo(10);
    }

    @Test
    void failingLegReleasesItsAmountBeforeTheOutcomeIsFinal() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        passRemoteLegs(2);
        addRemoteRead(1, 2, FAILED);
        assertThat(outcomes).isEqualTo(Map.of(2L, Outcome.COMMITTED));
        addRemoteRead(1, 0, FAILED);
        assertThat(outcomes).containsEntry(1L, Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 0));
    }

    @Test
    void unsettledLowerLegStillNamesTheCode() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        addRemoteRead(2, 0, LegRead.PASSED);
        addRemoteRead(2, 2, FAILED);
        assertThat(outcomes).isEmpty();
        passRemoteLegs(1);
        assertThat(outcomes).containsEntry(2L, OWN_FAILURE);
    }

    @Test
    void stalledAccountIsSaturatedOnlyWhileItsLowerBoundIsNearItsLimit() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -100);
        for (long position = 2; position <= 17; position++) {
            addTransfer(position, -1);
        }
        assertThat(findSaturatedAccountsAfter(50)).isEmpty();
        assertThat(findSaturatedAccountsAfter(60)).hasSize(1);

        // The bounds are [-16, 100], so the lower one reaches their width after 132 more.
        queue.addCommitted(131);
        assertThat(findSaturatedAccountsAfter(1)).hasSize(1);
        queue.addCommitted(1);
        assertThat(findSaturatedAccountsAfter(1)).isEmpty();
    }

    @Test
    void rescanSettlesChecksBehindAStalledOne() {
        startAccount(Scheduling.BOUNDS, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        addTransfer(3, 500);
        addTransfer(4, -300);
        passRemoteLegs(4);
        passRemoteLegs(3);
        graph.rescan();
        graph.rescan();
        assertThat(outcomes).isEqualTo(Map.of(3L, Outcome.COMMITTED, 4L, Outcome.COMMITTED));
    }

    @Test
    void waitingDebitsDoNotLowerTheBoundBelowTheOverdraftLimit() {
        startAccount(Scheduling.BOUNDS, 100);
        long[] amounts = {-60, -50, -50, -50, 120, -100, -21};
        for (int index = 0; index < amounts.length; index++) {
            addTransfer(index + 1, amounts[index]);
        }
        for (long position = 2; position <= amounts.length; position++) {
            passRemoteLegs(position);
        }
        graph.rescan();
        graph.rescan();

        assertThat(outcomes).isEqualTo(Map.of(5L, Outcome.COMMITTED, 6L, Outcome.COMMITTED));
    }

    @Test
    void boundsSettleACreditWhileHalfOfTheRangeIsUndecided() {
        startAccount(Scheduling.BOUNDS, 1L << 62);
        addTransfer(1, -(1L << 62));
        addTransfer(2, 1);
        passRemoteLegs(2);

        assertThat(outcomes).isEqualTo(Map.of(2L, Outcome.COMMITTED));
    }

    @Test
    void aLongStalledQueueIsVisitedRarely() {
        int transferCount = 100_000;
        startAccount(Scheduling.BOUNDS, 100);
        for (int position = 1; position <= transferCount; position++) {
            addTransfer(position, -60);
        }
        graph.rescanIfDue(10_000_000);
        graph.rescanIfDue(20_000_000);
        addTransfer(transferCount + 1, 100_000_000);
        addTransfer(transferCount + 2, -1);
        passRemoteLegs(transferCount + 2);
        passRemoteLegs(transferCount + 1);

        graph.rescanIfDue(500_000_000);
        assertThat(outcomes).doesNotContainKey(transferCount + 2L);
        graph.rescanIfDue(1_000_000_000);
        assertThat(outcomes).containsEntry(transferCount + 2L, Outcome.COMMITTED);
    }

    @Test
    void chainDeltaCoversOnlyUnpublishedAmounts() {
        startAccount(Scheduling.DEFERRED, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        assertThat(publishLinks(publisher))
                .containsExactly(new PublishedLink(1, 100, false), new PublishedLink(2, 0, true));
        assertThat(publishLinks(publisher)).isEmpty();
        addTransfer(3, 7);
        queue.addCommitted(2);
        addTransfer(4, -30);
        passRemoteLegs(3);
        addRemoteRead(2, 0, FAILED);
        addTransfer(5, -30);
        assertThat(publishLinks(publisher))
                .containsExactly(new PublishedLink(4, 9, false), new PublishedLink(5, 0, true));
    }

    @Test
    void restartedChainBeginsWithAnExactValue() {
        startAccount(Scheduling.DEFERRED, 100);
        addTransfer(1, -10);
        addTransfer(2, -60);
        addTransfer(3, -60);
        publishLinks(publisher);
        passRemoteLegs(1);
        publisher.restart();
        assertThat(publishLinks(publisher))
                .containsExactly(new PublishedLink(2, 90, false), new PublishedLink(3, 0, true));
    }

    @Test
    void outcomeThatContradictsOwnReadIsRefused() {
        startAccount(Scheduling.BOUNDS, 0);
        addTransfer(1, -1);
        graph.addOutcome(graph.findDecision(1), Outcome.COMMITTED);
        assertThatThrownBy(graph::drain).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void commitIsRefusedIfAnOutcomeOfTheSameDrainFailsItsCheck() {
        startAccount(Scheduling.DEFERRED, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        graph.addOutcome(graph.findDecision(1), Outcome.COMMITTED);
        graph.addOutcome(graph.findDecision(2), Outcome.COMMITTED);

        assertThatThrownBy(graph::drain).isInstanceOf(CorruptDataException.class);
        assertThat(outcomes).containsOnlyKeys(1L);
    }

    @Test
    void rejectionIsRefusedIfADecisionOfTheSameDrainPassesItsCheck() {
        startAccount(Scheduling.DEFERRED, 100);
        addTransfer(1, -60);
        addTransfer(2, -60);
        addTransfer(3, -40);
        passRemoteLegs(2);
        graph.addOutcome(graph.findDecision(1), Outcome.COMMITTED);
        graph.addOutcome(graph.findDecision(3), OWN_FAILURE);

        assertThatThrownBy(graph::drain).isInstanceOf(CorruptDataException.class);
        assertThat(outcomes).containsOnlyKeys(1L, 2L);
    }

    @Test
    void rejectionAtALaterLegThanTheOwnFailureIsRefused() {
        startAccount(Scheduling.DEFERRED, 0);
        addTransfer(1, -1);
        graph.addOutcome(graph.findDecision(1), Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 2));

        assertThatThrownBy(graph::drain).isInstanceOf(CorruptDataException.class);
    }

    /** Format version 1 stores a repeat with its original's outcome, which the repeat's own checks need not match. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storedRepeatOfARejectionWaitsForItsIdCheck(boolean hasOwnFailure) {
        startAccount(Scheduling.DEFERRED, 0);
        List<Integer> originalOutcomes = List.of(
                OWN_FAILURE,
                Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2),
                Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0));
        long position = 0;
        for (int originalOutcome : originalOutcomes) {
            Decision decision = graph.createDecision(++position);
            decision.waitForIdCheck(0);
            graph.addOutcome(decision, Outcome.markDuplicate(originalOutcome));
            graph.addOwnRead(decision, OWN_RANK, hasOwnFailure ? FAILED : LegRead.PASSED);
            graph.addOwnRead(decision, Rank.FIRST_CONDITION, LegRead.PASSED);
            graph.drain();
            assertThat(outcomes).doesNotContainKey(position);

            graph.completeIdCheck(decision);
            decision.clearReads();
            graph.addOutcome(decision, Outcome.REPEAT);
            graph.drain();
            assertThat(outcomes).containsEntry(position, Outcome.REPEAT);
        }
    }

    @Test
    void rejectionAtALegOfAPassedOperationIsRefused() {
        startAccount(Scheduling.DEFERRED, 0);
        graph.addPassedOperation(1, 0, 0, 0, 0, 0);
        graph.addPassedCheck(OWN_RANK, 0, 0);

        assertThatThrownBy(() -> graph.decidePassedOperation(1, OWN_FAILURE)).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @EnumSource(Scheduling.class)
    void anyArrivalOrderGivesTheSerialOutcomes(Scheduling scheduling) {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new Random(seed);
            long scale = seed % 3 == 0 ? Long.MAX_VALUE : 100;
            BigInteger balance = BigInteger.valueOf(random.nextLong(scale));
            startAccount(scheduling, balance.longValueExact());
            var expected = new HashMap<Long, Integer>();
            var arrivals = new ArrayList<Runnable>();
            for (long next = 1; next <= 30; next++) {
                long position = next;
                long amount = random.nextLong(-scale, scale);
                int failingLeg = random.nextInt(8);
                BigInteger after = balance.add(BigInteger.valueOf(amount));
                int outcome = computeSerialOutcome(failingLeg, after);
                balance = outcome == Outcome.COMMITTED ? after : balance;
                expected.put(position, outcome);
                addTransfer(position, amount);
                for (int leg : new int[] {0, 2}) {
                    arrivals.add(() -> addRemoteRead(position, leg, leg == failingLeg ? FAILED : LegRead.PASSED));
                }
                arrivals.add(graph::rescan);
                Collections.shuffle(arrivals, random);
                while (!arrivals.isEmpty() && random.nextInt(3) > 0) {
                    arrivals.removeLast().run();
                }
            }
            arrivals.forEach(Runnable::run);
            assertThat(outcomes).as("seed=%d", seed).isEqualTo(expected);
            assertThat(queue.getBalance()).as("seed=%d", seed).isEqualTo(balance.longValueExact());
        }
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        outcomes.put(decision.position, outcome);
    }

    @Override
    public void onEmpty(AccountQueue emptied) {}

    private static int computeSerialOutcome(int failingLeg, BigInteger balanceAfter) {
        if (failingLeg == 0) {
            return Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 0);
        }
        if (balanceAfter.signum() < 0) {
            return OWN_FAILURE;
        }
        if (balanceAfter.bitLength() > 63) {
            return Outcome.encodeLegFailure(Outcome.BALANCE_OVERFLOW, 1);
        }
        return failingLeg == 2 ? Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 2) : Outcome.COMMITTED;
    }

    private List<Long> findSaturatedAccountsAfter(int rescanCount) {
        for (int index = 0; index < rescanCount; index++) {
            graph.rescan();
        }
        var accounts = new ArrayList<Long>();
        graph.findSaturatedAccounts(2048, accounts);
        return accounts;
    }

    private void startAccount(Scheduling scheduling, long balance) {
        var pool = new QueuePool(scheduling, this);
        graph = new DependencyGraph(pool, this);
        publisher = new ChainPublisher(graph);
        queue = pool.takeQueue(7, balance);
        outcomes.clear();
    }

    private void addTransfer(long position, long amount) {
        var shape = new Operation()
                .resetTransfer(0, 0)
                .addLeg(0, 0, 0)
                .addLeg(0, 0, 0)
                .addLeg(0, 0, 0);
        Decision decision = graph.createDecision(position);
        decision.setShape(OperationCodec.getShape(shape));
        long minimum = amount < 0 ? -amount : Long.MIN_VALUE;
        long maximum = amount < 0 ? Long.MAX_VALUE : Long.MAX_VALUE - amount;
        int code = amount < 0 ? Outcome.INSUFFICIENT_FUNDS : Outcome.BALANCE_OVERFLOW;
        long read = queue.evaluate(minimum, maximum, code);
        boolean settled = read != LegRead.UNSETTLED;
        graph.attach(
                decision, queue.append(position, amount, OWN_RANK, settled ? Entry.SETTLED : code, minimum, maximum));
        if (settled) {
            graph.addOwnRead(decision, OWN_RANK, read);
        }
        graph.drain();
    }

    private void passRemoteLegs(long position) {
        addRemoteRead(position, 0, LegRead.PASSED);
        addRemoteRead(position, 2, LegRead.PASSED);
    }

    private void addRemoteRead(long position, int leg, long read) {
        Decision decision = graph.findDecision(position);
        if (decision != null) {
            var reads = new ByteWriter().writeByte(Rank.FIRST_LEG + leg).writeSignedVarint(read);
            graph.addRemoteReads(decision, reads.getArray(), 0, reads.getLength());
            graph.drain();
        }
    }
}
