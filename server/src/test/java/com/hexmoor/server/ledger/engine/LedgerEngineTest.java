package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.ReadSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerEngineTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 6, 10, 11, Operation.MAX_PARTICIPANTS})
    void passedTransferKeepsAllOfItsParticipants(int participantCount) {
        var harness = new EngineHarness(Map.of());
        Operation transfer = new Operation().resetTransfer(0, 1);
        int[] expected =
                IntStream.range(0, participantCount).map(index -> 31 * index).toArray();
        for (int ledger : expected) {
            transfer.addLeg(ledger, 1, -1).addLeg(ledger, 2, 1);
        }
        harness.executeSlice(List.of(EngineHarness.createOpening(1, 1), EngineHarness.createOpening(2, 0), transfer));

        Decision decision = requireNonNull(harness.engine.findUndecided(3));
        assertThat(IntStream.range(0, decision.getParticipantCount())
                        .map(decision::getParticipant)
                        .toArray())
                .isEqualTo(expected);
    }

    @Test
    void repeatsOfAnUndecidedTransferTakeNoMemory() {
        var harness = new EngineHarness(Map.of());
        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0), createExchange(3, 60)));
        long byteCount = harness.engine.estimateUndecidedBytes();

        harness.executeSlice(Collections.nCopies(1000, createExchange(3, 60)));

        assertThat(harness.engine.getUndecidedCount()).isEqualTo(1);
        assertThat(harness.engine.estimateUndecidedBytes()).isEqualTo(byteCount);
        harness.executeSlice(List.of(), 3);
        assertThat(harness.engine.getDecidedPosition()).isEqualTo(1003);
        assertThat(harness.engine.estimateUndecidedBytes()).isZero();
    }

    /** A repeat of an id conflict reaches the other replicas as a conflict. */
    @Test
    void resultRightAfterAnIdCheckDoesNotDecideItsRepeatAgain() {
        var harness = new EngineHarness(Map.of());
        harness.executeSlice(
                List.of(createOpening(1, 100), createOpening(2, 0), createExchange(3, 1), createExchange(4, 1)));
        long decidedCount = harness.engine.getDecidedCount();
        var results = new ResultStream();
        results.addOutcome(4, Outcome.ID_CONFLICT, 0, 0);
        var resultBytes = new ByteWriter();
        results.drainTo(resultBytes);

        harness.engine.getIdCheckListener().onRepeat(4, 3, 1, Outcome.ID_CONFLICT, true);
        harness.engine.applyResults(new ByteReader(resultBytes.toByteArray()));

        assertThat(harness.engine.getDecidedCount()).isEqualTo(decidedCount + 1);
        assertThat(harness.readStoredOutcome(4)).isEqualTo(Outcome.REPEAT);
    }

    /** The other ledger needs the result of this ledger's debit, which settles only just before the decision. */
    @Test
    void readsThatDecideATransferArePublishedWithItsOutcome() {
        var harness = new EngineHarness(Map.of());
        harness.executeSlice(
                List.of(createOpening(1, 100), createOpening(2, 0), createExchange(3, 60), createExchange(4, 60)));
        harness.engine.collectPublication(false).clear();
        var idRead = new ByteWriter().writeByte(1).writeSignedVarint(LegRead.PASSED);
        var results = new ResultStream();
        results.addReads(4, 1, idRead.getArray(), 0, idRead.getLength());
        results.addOutcome(3, Outcome.COMMITTED, 0, 0);
        var bytes = new ByteWriter();
        results.drainTo(bytes);

        harness.engine.applyResults(new ByteReader(bytes.toByteArray()));

        assertThat(harness.engine.getUndecidedCount()).isZero();
        harness.engine.collectPublication(false).drainTo(bytes.clear());
        var published = new ReadSet();
        ResultStream.decode(new ByteReader(bytes.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onReads(long position, int ledger, byte[] reads, int offset, int length) {
                published.addReads(new ByteReader().wrap(reads, offset, length));
            }
        });
        assertThat(published.getFailedRank()).isEqualTo(Rank.FIRST_LEG);
    }

    @Test
    void boundaryListenerSeesExactlyTheOperationsThroughItsPosition() {
        var harness = new EngineHarness(Map.of());
        var accountCounts = new TreeMap<Long, Long>();
        harness.engine.addBoundaryListener(
                4, position -> accountCounts.put(position, harness.engine.getAccountCount()));

        harness.executeSlice(LongStream.rangeClosed(1, 12)
                .mapToObj(account -> createOpening(account, 0))
                .toList());

        assertThat(accountCounts).isEqualTo(Map.of(4L, 4L, 8L, 8L, 12L, 12L));
    }

    /** With hashRangeBits=2, the last slice starts a hash range; with 1, it also contains the start of one. */
    @ParameterizedTest
    @CsvSource({"1, 20", "1, 2", "1, 1", "1024, 20", "1024, 1"})
    void appliesTheFollowingResultsToEarlierSlicesAndToTheSliceItself(String parallelThreshold, String hashRangeBits) {
        var harness =
                new EngineHarness(Map.of("parallel_threshold", parallelThreshold, "hash_range_bits", hashRangeBits));

        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0), createExchange(3, 60)));

        // Position 5 repeats position 3, so it reads the outcome that the same results have stored.
        harness.executeSlice(List.of(createExchange(4, 30), createExchange(3, 60), createExchange(6, 10)), 4, 3, 6);

        assertThat(harness.engine.getUndecidedCount()).isZero();
        assertThat(List.of(3, 4, 6)).map(id -> harness.readStoredOutcome(id)).containsOnly(Outcome.COMMITTED);
        assertThat(harness.accounts.getHash())
                .isEqualTo(AccountTable.hashValues(new AccountRecord(1, 0, 0, Operation.STATE_OPEN))
                        + AccountTable.hashValues(new AccountRecord(2, 100, 0, Operation.STATE_OPEN)));
    }

    @Test
    void approversAreStoredButAreNotPartOfTheContent() {
        var harness = new EngineHarness(Map.of());
        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0)));
        Operation transfer =
                new Operation().resetTransfer(0, 3).addLeg(0, 1, -60).addLeg(0, 2, 60);

        harness.executeApproved(transfer, 7, 300, 9, 10);
        harness.executeApproved(transfer);
        harness.executeApproved(transfer, 8);
        harness.executeApproved(transfer.resetTransfer(0, 3).addLeg(0, 1, -6).addLeg(0, 2, 6), 7, 300, 9, 10);

        var record = new HistoryRecord();
        assertThat(LongStream.rangeClosed(3, 6).map(position -> {
                    harness.history.read(position, record);
                    return record.outcome;
                }))
                .containsExactly((long) Outcome.COMMITTED, (long) Outcome.REPEAT, (long) Outcome.REPEAT, (long)
                        Outcome.ID_CONFLICT);
        harness.history.read(3, record);
        assertThat(RecordPayload.decodeApprovers(record.wrapPayload(new ByteReader()), transfer))
                .containsExactly(7, 300, 9, 10);
        assertThat(harness.accounts.getBalance(2)).isEqualTo(60);
    }

    /** The engine executes effects, whichever kinds have them. The gateway refuses a transfer without legs. */
    @ParameterizedTest
    @CsvSource({"40, true", "41, false"})
    void conditionWithoutLegsIsDecidedAfterItsWait(long minBalance, boolean commits) {
        var harness = new EngineHarness(Map.of());
        Operation check = new Operation().resetTransfer(0, 4).addCondition(0, 1, minBalance, 99);
        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0), createExchange(3, 60), check));
        assertThat(harness.readStoredOutcome(4)).isEqualTo(Outcome.UNDECIDED);

        harness.executeSlice(List.of(), 3);

        assertThat(harness.readStoredOutcome(4))
                .isEqualTo(commits ? Outcome.COMMITTED : Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0));
    }
}
