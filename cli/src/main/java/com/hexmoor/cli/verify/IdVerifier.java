package com.hexmoor.cli.verify;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.verify.ClaimTable.HashedId;
import com.hexmoor.cli.verify.ClaimTable.Resolution;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.io.PrintWriter;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Checks which operations are published as first uses, duplicates and conflicts. That depends only on the earlier
 * operations with the same id, so the uses are partitioned by id on disk, and each partition is replayed alone.
 *
 * <pre>
 * use: key hash (8), content hash (4), varint position delta, varint outcome, [varint original position, if a duplicate],
 *      participant count * 2 + 1 if it opens an account (1), varint ledgers
 * </pre>
 */
final class IdVerifier implements AutoCloseable {
    private static final int MAX_THREADS = 8;

    /** A partition with over maxIdsPerPass ids is read once for each share of its keys. */
    record Limits(int partitionCount, int blockBytes, int maxIdsPerPass) {
        static final Limits DEFAULTS = new Limits(512, 120 << 10, 1 << 20);
    }

    private final long startPosition;
    private final Limits limits;
    private final Mismatches mismatches;
    private final PartitionedFile uses;
    private final long[] lastPositions;
    private final long[] idCounts;
    private final LongAdder trustedConflictCount = new LongAdder();

    /** The uses through startPosition are unknown. */
    IdVerifier(long startPosition, Limits limits, Mismatches mismatches) {
        this.startPosition = startPosition;
        this.limits = limits;
        this.mismatches = mismatches;
        uses = new PartitionedFile(limits.partitionCount, limits.blockBytes);
        lastPositions = new long[limits.partitionCount];
        idCounts = new long[limits.partitionCount];
    }

    /** Positions must ascend. A duplicate's original must have been added. */
    void addRecord(LogRecord record) {
        Operation operation = record.operation;
        if (operation.type == Operation.CREATE_LEDGER) {
            return;
        }
        HashedId id = HashedId.hashOperation(operation, record.principal);
        int partition = (int) Math.unsignedMultiplyHigh(id.shardHash(), limits.partitionCount);
        ByteWriter out = uses.startRecord(partition);
        out.writeLong(id.keyHash()).writeInt((int) Fingerprints.hashContent(operation));
        out.writeVarint(record.position - lastPositions[partition]).writeVarint(record.outcome);
        lastPositions[partition] = record.position;
        if (Outcome.isDuplicate(record.outcome)) {
            out.writeVarint(record.originalPosition);
        } else {
            idCounts[partition]++;
        }
        out.writeByte(operation.participantCount << 1 | (operation.type == Operation.OPEN_ACCOUNT ? 1 : 0));
        for (int index = 0; index < operation.participantCount; index++) {
            out.writeVarint(operation.participants[index]);
        }
    }

    /** Call once, after the last record. */
    void verifyIds(PrintWriter diagnostics) {
        var progress = new Progress(diagnostics, "id partitions checked", limits.partitionCount);
        try (var threads =
                new ForkJoinPool(Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()))) {
            threads.submit(() -> IntStream.range(0, limits.partitionCount)
                            .parallel()
                            .forEach(partition -> {
                                long passCount = idCounts[partition] / limits.maxIdsPerPass + 1;
                                for (long pass = 0; pass < passCount; pass++) {
                                    uses.readRecords(partition, new Pass(pass, passCount)::readUse);
                                }
                                progress.addCount(1);
                            }))
                    .join();
        }
    }

    /** Returns the count of conflicts whose id has no earlier use after startPosition. */
    long getTrustedConflictCount() {
        return trustedConflictCount.sum();
    }

    @Override
    public void close() {
        uses.close();
    }

    private final class Pass {
        private final long passIndex;
        private final long passCount;
        private final ClaimTable claims = new ClaimTable();
        private final Operation operation = new Operation();
        private long position;

        Pass(long passIndex, long passCount) {
            this.passIndex = passIndex;
            this.passCount = passCount;
        }

        void readUse(ByteReader in) {
            long keyHash = in.readLong();
            int content = in.readInt();
            position += in.readVarint();
            int outcome = in.readVarintAsInt();
            long originalPosition = Outcome.isDuplicate(outcome) ? in.readVarint() : 0;
            int shape = in.readByte();
            operation.type = (shape & 1) == 1 ? Operation.OPEN_ACCOUNT : Operation.TRANSFER;
            operation.participantCount = shape >> 1;
            for (int index = 0; index < operation.participantCount; index++) {
                operation.participants[index] = in.readVarintAsInt();
            }
            if (Math.unsignedMultiplyHigh(keyHash, passCount) == passIndex) {
                checkUse(new HashedId(keyHash, keyHash), content, outcome, originalPosition);
            }
        }

        private void checkUse(HashedId id, int content, int outcome, long originalPosition) {
            Resolution expected;
            if (startPosition > 0 && outcome == Outcome.getConflict(operation.type == Operation.OPEN_ACCOUNT)) {
                // It claims nothing, because the ledgers on which its id was still free are unknown.
                expected = claims.findResolution(id, operation, content);
                if (expected.isFirstUse()) {
                    trustedConflictCount.add(outcome == Outcome.ID_CONFLICT ? 1 : 0);
                    return;
                }
            } else {
                expected = claims.findResolution(id, operation, content);
                claims.addClaims(id, operation, content, position, outcome);
            }
            if (expected.isFirstUse()
                    ? !Outcome.isFirstUse(outcome)
                    : expected.outcome() != outcome || expected.originalPosition() != originalPosition) {
                mismatches.addOutcomeMismatch(position, new Resolution(outcome, originalPosition), expected);
            }
        }
    }
}
