package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.PublishedLink.publishLinks;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two accounts with a balance of 100. Each transfer has leg 0 on one of them, and leg 1 on another ledger. */
class PendingSumsTest implements DependencyGraph.Listener, QueuePool.Owner, PendingSums.Store {
    /** Two participants and two legs. */
    private static final int SHAPE = 2 | 2 << 6;

    private static final long PARTICIPANTS = Decision.packParticipants(new int[] {3, 7}, 0, 2);

    private final QueuePool pool = new QueuePool(Scheduling.DEFERRED, this);
    private final PendingSums sums = new PendingSums(pool, this);
    private final DependencyGraph graph = new DependencyGraph(pool, this);
    private final ChainPublisher publisher = new ChainPublisher(graph);
    private final long[] balances = {100, 100};
    private final int[] tags = new int[2];
    private final Map<Long, Integer> outcomes = new HashMap<>();

    @Test
    void passedLegsWidenTheBoundsWithoutAQueue() {
        addPassedTransfer(1, 0, -60);
        addPassedTransfer(2, 0, 30);
        assertThat(sums.findQueue(getTag(0))).isNull();
        assertThat(evaluateDebit(0, 40)).isNotNegative();
        assertThat(evaluateDebit(0, 41)).isEqualTo(LegRead.UNSETTLED);
        assertThat(evaluateDebit(0, 130)).isEqualTo(LegRead.UNSETTLED);
        assertThat(LegRead.isFailure(evaluateDebit(0, 131))).isTrue();

        decideTransfer(2, false);
        decideTransfer(1, true);
        assertThat(balances).containsExactly(40, 100);
        assertThat(List.of(getTag(0), getTag(1))).containsOnly(0);
    }

    @Test
    void highestCodesSurviveACheckpoint() {
        addPassedTransfer(1, 0, -60);
        Decision waiting = graph.createDecision(2);
        waiting.setShape(SHAPE);
        graph.attach(waiting, getQueue(0).append(2, -60, Rank.FIRST_LEG, Outcome.MAX_CODE, 60, Long.MAX_VALUE));
        waiting.markPassed(0);
        waiting.markPassed(1);
        Decision failed = graph.createDecision(3);
        failed.setShape(SHAPE);
        graph.addOwnRead(failed, Rank.FIRST_LEG + 1, LegRead.encodeFailure(16));
        graph.drain();
        var checkpoint = new ByteWriter();
        GraphCodec.encode(graph, checkpoint);

        var restored = new PendingSumsTest();
        restored.balances[0] = 0;
        GraphCodec.decode(
                new ByteReader(checkpoint.toByteArray()), restored.graph, account -> restored.getQueue((int) account));
        restored.graph.addOutcome(restored.graph.findDecision(1), Outcome.COMMITTED);
        restored.graph.drain();
        for (int rank : new int[] {0, 1, Rank.FIRST_LEG}) {
            restored.addRemoteRead(restored.graph.findDecision(3), rank, LegRead.PASSED);
        }
        assertThat(restored.outcomes)
                .containsEntry(2L, Outcome.encodeLegFailure(Outcome.MAX_CODE, 0))
                .containsEntry(3L, Outcome.encodeLegFailure(16, 1));
    }

    @Test
    void suppliedOutcomeKeepsItsHighBits() {
        int outcome = Outcome.encodeLegFailure(Outcome.MAX_CODE, 1);
        addPassedTransfer(1, 0, -60);
        graph.addOutcome(graph.findDecision(1), outcome);
        graph.drain();
        assertThat(outcomes).isEqualTo(Map.of(1L, outcome));
    }

    @Test
    void staleTagDoesNotNameTheSumsOfTheAccountThatReusesIt() {
        addPassedTransfer(1, 0, -60);
        decideTransfer(1, true);
        long position = 2;
        for (addPassedTransfer(position, 1, -1); tags[1] != tags[0]; addPassedTransfer(++position, 1, -1)) {
            decideTransfer(position, false);
        }
        assertThat(evaluateDebit(0, 40)).isNotNegative();
        assertThat(LegRead.isFailure(evaluateDebit(0, 41))).isTrue();
        assertThat(evaluateDebit(1, 100)).isEqualTo(LegRead.UNSETTLED);
    }

    @Test
    void boundsThatWrapAroundSettleNothing() {
        balances[0] = Long.MIN_VALUE + 5;
        addPassedTransfer(1, 0, -10);
        assertThat(evaluateDebit(0, 1)).isEqualTo(LegRead.UNSETTLED);
    }

    @Test
    void amountTooLargeForTheSumsGetsAnEntry() {
        addPassedTransfer(1, 0, Bounds.WIDTH_UNIT);
        assertThat(sums.findQueue(getTag(0))).isNull();
        addPassedTransfer(2, 0, Bounds.WIDTH_UNIT + 1);
        assertThat(sums.findQueue(getTag(0)).entryCount).isEqualTo(1);
        decideTransfer(2, true);
        decideTransfer(1, true);
        assertThat(balances[0]).isEqualTo(101 + 2 * Bounds.WIDTH_UNIT);
        assertThat(List.of(getTag(0), getTag(1))).containsOnly(0);
    }

    @Test
    void balanceReadWaitsForEarlierLegsAndExcludesLaterOnes() {
        var observed = new ArrayList<Long>();
        addPassedTransfer(1, 0, -60);
        getQueue(0).observe((_, account) -> observed.add(account.balance()), 0, new AccountRecord(0, 0, 0, 0));
        addPassedTransfer(2, 0, 7);
        decideTransfer(2, true);
        assertThat(observed).isEmpty();
        decideTransfer(1, true);
        assertThat(observed).containsExactly(40L);
        assertThat(balances[0]).isEqualTo(47);
    }

    @Test
    void remoteFailureReleasesAPassedLeg() {
        addPassedTransfer(1, 0, -60);
        Decision decision = graph.findDecision(1);

        assertThat(List.of(decision.getParticipant(0), decision.getParticipant(1)))
                .containsExactly(3, 7);

        addRemoteRead(decision, Rank.FIRST_LEG + 1, LegRead.encodeFailure(Outcome.ACCOUNT_FROZEN));
        assertThat(outcomes).isEmpty();
        assertThat(List.of(getTag(0), getTag(1))).containsOnly(0);

        addRemoteRead(decision, 1, LegRead.PASSED);
        assertThat(outcomes).isEqualTo(Map.of(1L, Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 1)));
        assertThat(balances).containsOnly(100);
    }

    /** The long backlog is ordered by the first chain, and makes the log grow, compact and shrink. */
    @ParameterizedTest
    @ValueSource(ints = {3, 200_000})
    void chainHoldsEveryEarlierLegOfItsAccount(int backlogCount) {
        for (long position = 1; position <= 2L * backlogCount; position++) {
            addPassedTransfer(position, (int) position % 2, 1);
        }
        for (int account = 0; account < 2; account++) {
            long position = 2L * backlogCount + 2 + account;
            Decision decision = graph.createDecision(position);
            graph.attach(
                    decision,
                    getQueue(account)
                            .append(position, -101, Rank.FIRST_LEG, Outcome.INSUFFICIENT_FUNDS, 101, Long.MAX_VALUE));
            List<Long> linkPositions = publishLinks(publisher).stream()
                    .map(PublishedLink::position)
                    .toList();
            assertThat(linkPositions.getLast()).isEqualTo(position);
            assertThat(linkPositions.stream().sorted().toList())
                    .isEqualTo(LongStream.rangeClosed(1, position)
                            .filter(earlier -> earlier % 2 == position % 2 && earlier != 2L * backlogCount + 1)
                            .boxed()
                            .toList());
            graph.addOutcome(decision, Outcome.EXPIRED);
            graph.drain();
        }
        for (long position = 1; position <= 2L * backlogCount; position++) {
            decideTransfer(position, true);
        }
        for (long position = 3L * backlogCount + 1; position <= 11L * backlogCount; position++) {
            addPassedTransfer(position, 0, 1);
            decideTransfer(position, true);
        }
        assertThat(balances).containsExactly(100 + 9L * backlogCount, 100L + backlogCount);
        assertThat(List.of(getTag(0), getTag(1))).containsOnly(0);
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        outcomes.put(decision.position, outcome);
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        balances[(int) queue.getAccount()] = sums.releaseQueue(queue);
    }

    @Override
    public long getBalance(long account) {
        return balances[(int) account];
    }

    @Override
    public void findSlots(long[] accounts, long[] slots, int count) {
        System.arraycopy(accounts, 0, slots, 0, count);
    }

    @Override
    public void addToBalance(long slot, long amount) {
        balances[(int) slot] += amount;
    }

    private int getTag(int account) {
        return sums.resolveTag(tags[account], account);
    }

    private int getOrCreateTag(int account) {
        if (getTag(account) == 0) {
            tags[account] = sums.createTag(account);
        }
        return tags[account];
    }

    private AccountQueue getQueue(int account) {
        return sums.getOrCreateQueue(getOrCreateTag(account), balances[account]);
    }

    private long evaluateDebit(int account, long amount) {
        return sums.evaluate(getTag(account), balances[account], amount, Long.MAX_VALUE, Outcome.INSUFFICIENT_FUNDS);
    }

    private void addPassedTransfer(long position, int account, long amount) {
        int handle = sums.addPassedLeg(getOrCreateTag(account), balances[account], position, Rank.FIRST_LEG, amount);
        balances[account] += amount;
        graph.addPassedOperation(position, 0, SHAPE, 0, PARTICIPANTS, 0);
        graph.addPassedCheck(Rank.FIRST_LEG, handle, amount);
    }

    private void decideTransfer(long position, boolean committed) {
        assertThat(graph.decidePassedOperation(position, committed ? Outcome.COMMITTED : Outcome.EXPIRED))
                .isTrue();
        graph.drain();
    }

    private void addRemoteRead(Decision decision, int rank, long read) {
        var reads = new ByteWriter().writeByte(rank).writeSignedVarint(read);
        graph.addRemoteReads(decision, reads.getArray(), 0, reads.getLength());
        graph.drain();
    }
}
