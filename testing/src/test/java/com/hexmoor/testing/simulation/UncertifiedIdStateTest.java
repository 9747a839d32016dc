package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.lifecycle.Replica;
import com.hexmoor.server.messages.IdRanges;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One USD replica has a wrong id interval or digest, which no sibling's hash covers. The ledger has no standby. */
class UncertifiedIdStateTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final int DIGEST_PAGE_BYTES = 1024;
    private static final int DIGEST_COUNT_OFFSET = ChecksummedBlock.HEADER_BYTES + 2 * Long.BYTES;
    private static final int DIGEST_ENTRIES_OFFSET = DIGEST_COUNT_OFFSET + Short.BYTES + Long.BYTES;

    enum Fault {
        INTERVAL,
        DIGEST
    }

    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "500",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "256"));
    private final SimulatedMachine faulty = cluster.replicas.getFirst();

    @ParameterizedTest
    @EnumSource
    void retriesGetTheirFirstResults(Fault fault) {
        plantFault(fault);
        requireDuplicates(fault);
    }

    @ParameterizedTest
    @EnumSource
    void aCopyOfTheFaultyReplicaDoesNotConfirmIt(Fault fault) {
        plantFault(fault);
        submitTransfers(fault, 1000, 1010);
        cluster.runFor(3);
        SimulatedMachine correct = cluster.replicas.getLast();
        correct.crash();
        cluster.restartWithEmptyDisk(cluster.replicas.get(1));
        cluster.runFor(10);
        cluster.context.getScheduler().schedule(5 * Scheduler.SECOND, () -> correct.start(NodeFactory::createNode));
        requireDuplicates(fault);
    }

    @Test
    void rebuiltReplicaDerivesItsOwnDigests() {
        archiveTransfers(Fault.DIGEST);
        SimulatedMachine rebuilt = cluster.replicas.get(1);
        List<String> earlierNames = cluster.replicas.stream()
                .flatMap(machine -> listDigestNames(machine).stream())
                .toList();

        // Only the archive has the first history segments, so without it the catch-up cannot overtake the snapshot.
        cluster.context.getCluster().getArchive().setFailureProbability(1);
        cluster.restartWithEmptyDisk(rebuilt);
        cluster.waitUntil(
                "it installs a snapshot",
                () -> !cluster.findEvents(rebuilt, "snapshot_installed").isEmpty());
        cluster.context.getCluster().getArchive().setFailureProbability(0);
        cluster.waitUntilReady(rebuilt);
        submitTransfers(Fault.DIGEST, 1000, 1010);
        cluster.runFor(10);

        assertThat(cluster.findEvents(rebuilt, "snapshot_installed")).isNotEmpty();
        assertThat(listDigestNames(rebuilt)).isNotEmpty().doesNotContainAnyElementsOf(earlierNames);
        faulty.crash();
        cluster.runFor(5);
        cluster.context.getCluster().getArchive().setFailureProbability(1);
        assertThat(submitTransfers(Fault.DIGEST, 300, 350))
                .allMatch(call -> call.getLastResult().duplicate());
    }

    @Test
    @ExpectedFailure("the retries of a lost segment's ids")
    void digestsOfALostSegmentOutlastRebuilds() {
        requireDuplicatesOfALostSegment(cluster.replicas);
    }

    @Test
    void digestsOfALostSegmentAnswerRetries() {
        requireDuplicatesOfALostSegment(List.of());
    }

    private void requireDuplicatesOfALostSegment(List<SimulatedMachine> rebuiltReplicas) {
        archiveTransfers(Fault.DIGEST);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        archive.delete(MisplacedSegmentTest.getSegmentKey(archive, 0, 1));
        for (SimulatedMachine replica : rebuiltReplicas) {
            cluster.restartWithEmptyDisk(replica);
            cluster.waitUntilReady(replica);
            cluster.runFor(10);
        }

        List<SimulatedClient.Call> calls = startTransfers(Fault.DIGEST, 1, 400);
        cluster.runFor(20);

        assertThat(calls)
                .as("the retries of a lost segment's ids")
                .allMatch(call -> call.isFinished() && call.getLastResult().duplicate());
    }

    private static List<String> listDigestNames(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .filter(path -> path.contains("USD") && path.endsWith(".claims"))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }

    private void archiveTransfers(Fault fault) {
        for (int start = 1; start < 1000; start += 100) {
            submitTransfers(fault, start, Math.min(1000, start + 100));
            cluster.runFor(1);
        }
        cluster.runFor(10);
    }

    private void plantFault(Fault fault) {
        archiveTransfers(fault);
        if (fault == Fault.INTERVAL) {
            Replica replica = ReplicaMemory.findReplica(faulty, 0).orElseThrow().replica();
            for (String owner : List.of("partitions.catalog.intervals", "view.sealedIntervals")) {
                long[] fields = FieldSupport.extraction()
                        .fieldValue("idIndex." + owner + ".ranges.fields", long[].class, replica);
                // The last range now starts after the ids that are retried.
                fields[fields.length - IdRanges.FIELD_COUNT + 2] = 400;
            }
        } else {
            assertThat(faulty.getDisk().listPaths())
                    .filteredOn(path -> path.contains("USD") && path.endsWith(".claims"))
                    .isNotEmpty()
                    .allSatisfy(this::alterDigests);
        }
    }

    /** Changes the hash of every id, so that its reuse looks fresh, and keeps the checksums valid. */
    private void alterDigests(String path) {
        try (DiskFile file = faulty.getDisk().open(path)) {
            var bytes = new byte[DIGEST_PAGE_BYTES];
            for (long offset = 0; offset < file.getSize(); offset += DIGEST_PAGE_BYTES) {
                file.read(offset, bytes, 0, bytes.length);
                var entries = new ByteReader().wrap(bytes, DIGEST_ENTRIES_OFFSET, bytes.length - DIGEST_ENTRIES_OFFSET);
                for (int remaining = Bytes.getUnsignedShort(bytes, DIGEST_COUNT_OFFSET); remaining > 0; remaining--) {
                    for (int field = 0; field < 3; field++) {
                        entries.readVarint();
                    }
                    bytes[entries.skip(2 * Long.BYTES)] ^= 1;
                }
                var page = new ByteWriter().writeBytes(bytes, 0, bytes.length);
                ChecksummedBlock.seal(page, 0, offset);
                file.write(offset, page.getArray(), 0, bytes.length);
            }
        }
    }

    private void requireDuplicates(Fault fault) {
        assertThat(submitTransfers(fault, 300, 350))
                .allMatch(call -> call.getLastResult().duplicate());
        cluster.auditCluster();
    }

    private List<SimulatedClient.Call> submitTransfers(Fault fault, long firstNumber, long endNumber) {
        List<SimulatedClient.Call> calls = startTransfers(fault, firstNumber, endNumber);
        cluster.started.requireFinished(90 * Scheduler.SECOND);
        return calls;
    }

    private List<SimulatedClient.Call> startTransfers(Fault fault, long firstNumber, long endNumber) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(
                workload.getAdmin(),
                LongStream.range(firstNumber, endNumber)
                        .<LedgerOperation>mapToObj(
                                number -> Transfer.of(createId(fault, number), "USD", PAYER, PAYEE, 1))
                        .toList());
    }

    private static TransferId createId(Fault fault, long number) {
        return fault == Fault.INTERVAL
                ? TransferId.of(number)
                : new TransferId(BitMixer.mix(number), BitMixer.mix(-number));
    }
}
