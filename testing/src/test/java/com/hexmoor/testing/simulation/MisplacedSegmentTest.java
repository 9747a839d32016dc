package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.storage.archive.ArchiveReceipts;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
            Workload workload = cluster.started.workload;
            RestoredBackupTest.commitOperations(
                    cluster.context,
                    workload,
                    Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                    .createPairTransfer(List.of("USD", "EUR"), AccountUniverse.FUNDED_ACCOUNTS))
                            .limit(1200)
                            .toList());
        }
        return cluster;
    }

    /** Returns the key of the overwritten segment. */
    static String misplaceSegment(SimulatedArchive archive, Evidence evidence) {
        for (String suffix : KEY_SUFFIXES) {
            archive.getObjects().put(KEY + suffix, archive.readAll(KEY.replace("USD", "EUR") + suffix));
            if (evidence != Evidence.RECEIPT_KEY && !suffix.isEmpty()) {
                ByteReader in = Objects.requireNonNull(ChecksummedObjects.read(archive, KEY + suffix));
                ByteWriter out = ArchiveReceipts.Hash.decode(in).encode(new ByteWriter());
                ChecksummedObjects.write(
                        archive, KEY + suffix, out.writeString(in.readString()).writeBoolean(in.readBoolean()));
            }
        }
        return KEY;
    }
}
