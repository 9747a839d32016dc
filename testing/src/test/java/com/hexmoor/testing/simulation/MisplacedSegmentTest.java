package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An archived segment of USD is overwritten with EUR's, and so are its receipts. */
class MisplacedSegmentTest {
    static final List<String> KEY_SUFFIXES = List.of("", ".receipt", ".confirmation");
    private static final String KEY = "ledgers/USD/history/00000000/0000000000000001.segment";

    /** What distinguishes EUR's segment. Except with RECEIPT_KEY, its receipts are an earlier build's, which name no key. */
    enum Evidence {
        RECEIPT_KEY,
        PARTICIPANTS,
        RANGE
    }

    @ParameterizedTest
    @EnumSource(names = {"RECEIPT_KEY", "PARTICIPANTS"})
    void scrubUploadsTheLocalFile(Evidence evidence) {
        DamageCluster cluster = createCluster(evidence);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        byte[] expected = archive.readAll(KEY);
        misplaceSegment(archive, evidence);

        cluster.runFor(660);

        assertThat(archive.readAll(KEY)).isEqualTo(expected);
        assertThat(new ArchiveReceipts(archive, "test").matchesConfirmedHash(KEY))
                .isTrue();
    }

    @Test
    void scrubReportsAnotherRangeThanTheLocalFiles() {
        DamageCluster cluster = createCluster(Evidence.RANGE);
        misplaceSegment(cluster.context.getCluster().getArchive(), Evidence.RANGE);

        cluster.runFor(660);

        assertThat(cluster.replicas)
                .allSatisfy(machine -> assertThat(machine.getStatus().warnings())
                        .contains("the archive has had missing or damaged objects: USD"));
    }

    @ParameterizedTest
    @EnumSource
    void changeOfTheStoreCopiesTheRightSegment(Evidence evidence) {
        DamageCluster cluster = createCluster(evidence);
        SimulatedArchive previousStore = cluster.context.getCluster().getArchive();
        var newStore = new SimulatedArchive(cluster.context.getScheduler().getRandom());
        newStore.getObjects().putAll(previousStore.getObjects());
        misplaceSegment(newStore, evidence);
        cluster.context.getCluster().addStore("file:/new", newStore);

        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", "file:/new"));
            cluster.restartMachine(machine, _ -> {});
            cluster.runFor(5);
        }
        cluster.runFor(20);

        assertThat(newStore.readAll(KEY)).isEqualTo(previousStore.readAll(KEY));
        assertThat(new ArchiveReceipts(newStore, "test").matchesConfirmedHash(KEY))
                .isTrue();
    }

    /** Segments are cut by size, so one short record that only USD has can leave both ledgers' ranges equal. */
    @Test
    @ExpectedFailure("EUR's segment counts as damaged")
    void segmentWithTheSameRangeAndOnlySharedRecordsIsRejected() {
        SimulatedArchive archive = IntStream.range(1, 10)
                .mapToObj(MisplacedSegmentTest::createArchiveWithOneUsdTransfer)
                .filter(candidate -> listSegmentEnds(candidate, "USD").equals(listSegmentEnds(candidate, "EUR")))
                .findFirst()
                .orElseThrow();
        String key = IntStream.range(1, listSegmentEnds(archive, "USD").size())
                .mapToObj(new ArchivedHistory(archive, "USD")::getSegmentKey)
                .filter(usdKey ->
                        !Arrays.equals(archive.readAll(usdKey), archive.readAll(usdKey.replace("USD", "EUR"))))
                .findFirst()
                .orElseThrow();

        misplaceSegment(archive, Evidence.RANGE, key);

        assertThat(RestoreSource.isRequiredAndDamaged(archive, key, 0))
                .as("EUR's segment counts as damaged")
                .isTrue();
    }

    static DamageCluster createCluster(Evidence evidence) {
        var settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("archive_interval_millis", "1000");
        var cluster = new DamageCluster(settings);
        if (evidence == Evidence.PARTICIPANTS) {
            cluster.commitTransfers("EUR", 1000);
            cluster.commitTransfers("USD", 900);
            cluster.commitTransfers("USD", 200);
        } else {
            cluster.commitTransfers("EUR", 20);
            commitFxTransfers(cluster, 1200, List.of("USD", "EUR"));
        }
        return cluster;
    }

    private static void commitFxTransfers(DamageCluster cluster, int transferCount, List<String> ledgerCodes) {
        Workload workload = cluster.started.workload;
        RestoredBackupTest.commitOperations(
                cluster.context,
                workload,
                Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                .createPairTransfer(ledgerCodes, AccountUniverse.FUNDED_ACCOUNTS))
                        .limit(transferCount)
                        .toList());
    }

    private static SimulatedArchive createArchiveWithOneUsdTransfer(int longTransferCount) {
        var cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
        commitFxTransfers(cluster, 150, List.of("USD", "EUR"));
        commitFxTransfers(cluster, longTransferCount, List.of("USD", "EUR", "USD"));
        cluster.commitTransfers("USD", 1);
        commitFxTransfers(cluster, 300, List.of("USD", "EUR"));
        return cluster.context.getCluster().getArchive();
    }

    private static List<Long> listSegmentEnds(SimulatedArchive archive, String ledgerCode) {
        return new ArchivedHistory(archive, ledgerCode).listSegmentEnds(0, Long.MAX_VALUE);
    }

    /** Returns the key of the overwritten segment. */
    static String misplaceSegment(SimulatedArchive archive, Evidence evidence) {
        return misplaceSegment(archive, evidence, KEY);
    }

    private static String misplaceSegment(SimulatedArchive archive, Evidence evidence, String key) {
        for (String suffix : KEY_SUFFIXES) {
            archive.getObjects().put(key + suffix, archive.readAll(key.replace("USD", "EUR") + suffix));
            if (evidence != Evidence.RECEIPT_KEY && !suffix.isEmpty()) {
                ByteReader in = Objects.requireNonNull(ChecksummedObjects.read(archive, key + suffix));
                ByteWriter out = ArchiveReceipts.Hash.decode(in).encode(new ByteWriter());
                ChecksummedObjects.write(
                        archive, key + suffix, out.writeString(in.readString()).writeBoolean(in.readBoolean()));
            }
        }
        return key;
    }
}
