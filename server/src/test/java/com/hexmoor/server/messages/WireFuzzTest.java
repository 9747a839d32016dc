package com.hexmoor.server.messages;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.schema.ReplicaReportProto;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The first byte of an input selects the decoder. */
class WireFuzzTest {
    static Stream<byte[]> listMessages() {
        ByteWriter records = new ByteWriter();
        int prefixOffset = SubmitFrame.startItem(records);
        OperationCodec.encode(
                new Operation().resetTransfer(0, 1).addLeg(0, 1, -5).addLeg(1, 2, 5), records.writeVarint(1));
        SubmitFrame.finishItem(records, prefixOffset);
        var chunk = new Batch.Chunk(7, 1, 1, records.getArray(), 0, records.getLength());
        var batch = new Batch(LogCursor.START, new LogCursor(1, 99), 1000, List.of(chunk));
        var results = new ResultStream();
        results.addPlacement(1, 1, 1000);
        results.addOutcome(2, Outcome.markDuplicate(Outcome.COMMITTED), 1, 1000);
        results.addBalance(3, 2, new AccountRecord(1, -5, 10, Operation.STATE_OPEN));
        results.addReads(4, 1, new byte[] {1, 2}, 0, 2);
        results.addChainLink(5, 1, 2, 3, 0, Outcome.INSUFFICIENT_FUNDS, 0, Long.MAX_VALUE);
        results.addChainEnd(1);
        var ledger = new ClusterHealth.Ledger(true, 3, false, List.of(5L), List.of(8));
        var health = new RelayHealth(9, BitSet.valueOf(new long[] {1}), new TreeMap<>(Map.of(0, ledger)));
        var report = new ReplicaReport(
                9, true, false, List.of(5L), List.of(new ReplicaReport.Hash(9, ReplicaReport.Scope.ACCOUNTS, 77)));
        return Stream.<Consumer<ByteWriter>>of(
                        out -> batch.encode(MessageType.BATCHES.startMessage(out)),
                        out -> results.copyTo(MessageType.RESULTS.startMessage(out)),
                        out -> health.encodeMessages(100, out::writeBytes),
                        out -> SchemaMessages.appendBody(
                                report.toProto(100), MessageType.PUBLICATION.startMessage(out)))
                .flatMap(Fuzzing::listVariants);
    }

    @MethodSource("listMessages")
    @FuzzTest(maxDuration = "1m")
    void messageIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> {
            switch (MessageType.read(in)) {
                case BATCHES -> new Slice(LogCursor.START).addBatch(Batch.decode(in), 0);
                case RESULTS -> ResultStream.decode(in, new ResultStream.Handler() {});
                case HEALTH -> RelayHealth.decode(in);
                case PUBLICATION -> ReplicaReport.fromProto(SchemaMessages.parseBody(ReplicaReportProto.parser(), in));
                default -> {}
            }
        });
    }
}
