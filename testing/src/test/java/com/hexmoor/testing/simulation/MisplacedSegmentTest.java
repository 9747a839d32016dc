package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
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

/** An archived segment of USD is overwritten with EUR's. */
class MisplacedSegmentTest {

    /** What distinguishes EUR's segment.  */
    enum Evidence {
        PARTICIPANTS,
        RANGE
    }

    @ParameterizedTest
    @EnumSource
    void scrubUploadsTheLocalFile(Evidence evidence) {
        DamageCluster cluster = createCluster(evidence);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        byte[] expected = archive.readAll(getSegmentKey(archive, 0, 1));
        String key = misplaceSegment(archive, 1);

        cluster.runFor(660);

        assertThat(archive.readAll(key)).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void changeOfTheStoreCopiesTheRightSegment(Evidence evidence) {
        DamageCluster cluster = createCluster(evidence);
        SimulatedArchive previousStore = cluster.context.getCluster().getArchive();
        var newStore = new SimulatedArchive(cluster.context.getScheduler().getRandom());
        newStore.getObjects().putAll(previousStore.getObjects());
        String key = misplaceSegment(newStore, 1);
        cluster.context.getCluster().addStore("file:/new", newStore);

        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", "file:/new"));
            cluster.restartMachine(machine, _ -> {});
            cluster.runFor(5);
        }
        cluster.runFor(20);

        assertThat(newStore.readAll(key)).isEqualTo(previousStore.readAll(key));
    }

    /** Segments are cut by size, so one short record that only USD has can leave both ledgers' ranges equal. */
    @Test
    void segmentWithTheSameRangeAndOnlySharedRecordsIsRejected() {
        SimulatedArchive archive = IntStream.range(1, 10)
                .mapToObj(MisplacedSegmentTest::createArchiveWithOneUsdTransfer)
                .filter(candidate -> listSegmentEnds(candidate, 0).equals(listSegmentEnds(candidate, 1)))
                .findFirst()
                .orElseThrow();
        int number = IntStream.range(1, listSegmentEnds(archive, 0).size())
                .filter(candidate -> !Arrays.equals(
                        archive.readAll(getSegmentKey(archive, 0, candidate)),
                        archive.readAll(getSegmentKey(archive, 1, candidate))))
                .findFirst()
                .orElseThrow();
        String key = misplaceSegment(archive, number);

        assertThatThrownBy(() -> SimulatedRestores.findPosition(archive))
                .hasMessageContaining(key + " is missing or damaged");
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

    private static List<Long> listSegmentEnds(SimulatedArchive archive, int ledger) {
        return SimulatedRestores.loadTree(archive, ledger)
                .streamEntries(EntryKind.SEGMENT)
                .map(TreeEntry::lastPosition)
                .toList();
    }

    /** Returns the key of the overwritten segment. */
    private static String misplaceSegment(SimulatedArchive archive, int number) {
        String key = getSegmentKey(archive, 0, number);
        archive.getObjects().put(key, archive.readAll(getSegmentKey(archive, 1, number)));
        return key;
    }

    static String getSegmentKey(SimulatedArchive archive, int ledger, int number) {
        TreeEntry entry = SimulatedRestores.loadTree(archive, ledger).findEntry(EntryKind.SEGMENT, number);
        return Objects.requireNonNull(entry).objects().getFirst().key();
    }
}
