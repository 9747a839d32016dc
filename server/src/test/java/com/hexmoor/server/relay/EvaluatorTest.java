package com.hexmoor.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.graph.Entry;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ResultStream;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every transfer debits account 1 of ledger 0 (leg 0) and account 1 of ledger 1 (leg 2). */
class EvaluatorTest {
    private static final int WINDOW = 16;
    private static final int RING_BYTES = 4096;
    private static final int FAILED_ON_FIRST = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0);
    private static final int FAILED_ON_SECOND = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2);

    private final ResultStream stream = new ResultStream();
    private final ReplicaPeer first = createReplica(0);
    private final ReplicaPeer second = createReplica(1);
    private final BatchWindow window = new BatchWindow(LogCursor.START, RING_BYTES);
    private Evaluator evaluator = createEvaluator(true);
    private boolean packsLayouts;
    private long head;

    @Test
    void chainsThroughTwoLedgersAreDecidedInOneExchange() {
        sliceTransfers(4);
        publishAlternatingChains();
        assertThat(getOutcomes(1, 4))
                .containsExactly(FAILED_ON_SECOND, Outcome.COMMITTED, FAILED_ON_FIRST, FAILED_ON_SECOND);
    }

    @Test
    void nothingIsDecidedWithEvaluationOff() {
        evaluator = createEvaluator(false);
        sliceTransfers(4);
        publishAlternatingChains();
        assertThat(getOutcomes(1, 4)).containsOnly(Outcome.UNDECIDED);
    }

    @Test
    void chainsOfSiblingsAreNotMerged() {
        sliceTransfers(2);
        for (ReplicaPeer sibling : List.of(first, createReplica(0))) {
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
        evaluator.forgetExpired();
        // The bounds settle the first debit although the transfer before it is unknown.
        assertThat(getOutcomes(head - 1, head)).containsExactly(Outcome.COMMITTED, Outcome.UNDECIDED);
        stream.addOutcome(1, Outcome.COMMITTED, 0, 0);
        publish(first);
        assertThat(getOutcomes(head, head)).containsExactly(FAILED_ON_FIRST);
    }

    @Test
    void passingReadsAreMergedWithoutTheGraph() {
        sliceTransfers(1);
        stream.addPassed(1, 0, 32);
        stream.addPassed(1, 0, 32);
        publish(first);
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.UNDECIDED);
        assertThat(evaluator.graph.getUndecidedCount()).isZero();
        stream.addPassed(1, 1, 16);
        publish(second);
        assertThat(getOutcomes(1, 1)).containsExactly(Outcome.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passingReadsCombineWithChainsInEitherOrder(boolean packsLayouts) {
        this.packsLayouts = packsLayouts;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyLayoutDecidesTransferWhoseRecordIsOverwritten(boolean packsLayouts) {
        this.packsLayouts = packsLayouts;
        sliceTransfers(1);
        window.reserve(RING_BYTES, 0);
        addLink(1, 1, 10, 11, false);
        publish(second);
        stream.addPassed(1, 0, 32);
        publish(first);
        assertThat(getOutcomes(1, 1)).containsExactly(packsLayouts ? FAILED_ON_SECOND : Outcome.UNDECIDED);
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
        first.publishing = true;
        publishAlternatingChains();
        var bytes = new ByteWriter();
        first.results.drainTo(bytes);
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

    private Evaluator createEvaluator(boolean evaluates) {
        return new Evaluator(new Feeds(2), new Gateways(1), window, WINDOW, evaluates);
    }

    private static ReplicaPeer createReplica(int ledger) {
        var config = new NodeConfig(0, "ledger", Role.LEDGER, 0, "localhost", 0, 0, 0, List.of(ledger));
        return new LedgerPeer(null, config).getReplica(ledger);
    }

    private void sliceTransfers(int count) {
        var payload = new ByteWriter().writeVarint(1);
        var transfer = new Operation().resetTransfer(0, 0);
        OperationCodec.encode(
                transfer.addLeg(0, 1, -1).addLeg(0, 2, 1).addLeg(1, 1, -1).addLeg(1, 2, 1), payload);
        var records = new ByteWriter();
        for (int index = 0; index < count; index++) {
            records.writeSizedBytes(payload.toByteArray());
        }
        var chunk = new Batch.Chunk(1, 1, count, records.getArray(), 0, records.getLength());
        var batch = new Batch(new LogCursor(head, 0), new LogCursor(head + count, 0), 0, List.of(chunk));
        long ringOffset = window.reserve(records.getLength(), 0);
        window.copyBytes(ringOffset, records.getArray(), 0, records.getLength());
        var sliced = new SlicedBatch(2);
        sliced.split(batch, packsLayouts);
        evaluator.addBatch(batch, sliced, ringOffset);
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

    private void publish(ReplicaPeer replica) {
        evaluator.applyPublication(replica, drainStream());
    }

    private ByteReader drainStream() {
        var bytes = new ByteWriter();
        stream.drainTo(bytes);
        return new ByteReader(bytes.toByteArray());
    }

    private List<Integer> getOutcomes(long firstPosition, long lastPosition) {
        return LongStream.rangeClosed(firstPosition, lastPosition)
                .mapToObj(evaluator::findOutcome)
                .toList();
    }
}
