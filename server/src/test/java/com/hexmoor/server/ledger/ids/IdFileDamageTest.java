package com.hexmoor.server.ledger.ids;

import static com.hexmoor.server.ledger.ids.IdIndexFixture.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage after which every block of a file still has a valid checksum. */
class IdFileDamageTest {
    private final IdIndexFixture fixture = new IdIndexFixture(1, 1 << 20, Map.of("id_partition_positions", "1000"));
    private final SimulatedDisk disk = fixture.harness.getDisk();

    @Test
    void aStaleOpenSummaryIsDetectedByALookupASnapshotAndOpening() {
        addIds(1500);
        byte[] stale = readFile(fixture.listFiles(".open-0").getFirst());
        addIds(2000);
        String path = fixture.listFiles(".open-0").getFirst();
        writeFile(path, stale);
        assertThatThrownBy(() -> fixture.lookUp(fixture.log.get(2500))).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> verifyCopy(path)).isInstanceOf(CorruptDataException.class);
        assertIndexIsRefused();
    }

    /** After eight more partitions, the stale summary has as many ids as the current one. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 8000})
    void aStaleOpenSummaryWithoutAHashInItsNameIsDetectedByOpening(int laterIdCount) {
        addIds(1500);
        byte[] stale = readFile(fixture.listFiles(".open-0").getFirst());
        addIds(laterIdCount);
        String path = fixture.listFiles(".open-0").getFirst();
        String name = path.substring(DIRECTORY.length() + 1);
        disk.rename(path, path.replace('-', '_'));
        byte[] renamed = new String(fixture.confirmed.manifest(), StandardCharsets.ISO_8859_1)
                .replace(name, name.replace('-', '_'))
                .getBytes(StandardCharsets.ISO_8859_1);
        var out = new ByteWriter().writeBytes(renamed, 0, renamed.length - Integer.BYTES);
        IdManifest.appendChecksum(out);
        byte[] manifest = out.toByteArray();
        fixture.harness.restartAfterCrash();
        fixture.openIndex(
                new IdIndexFixture.Checkpoint(manifest, fixture.log.size(), fixture.confirmed.pendingPositions()));
        writeFile(path.replace('-', '_'), stale);
        assertIndexIsRefused();
    }

    @ParameterizedTest
    @ValueSource(strings = {".run", ".partition", ".summary", ".open-0", ".open-1"})
    void everyTruncatedOrMissingFileIsDetected(String extension) {
        addIds(9500);
        assertThat(fixture.listFiles(extension)).isNotEmpty();
        for (String path : fixture.listFiles(extension)) {
            verifyCopy(path);
            verifySnapshot();
            byte[] intact = readFile(path);
            for (int size = 0; size < intact.length; size += IdLayout.PAGE_BYTES) {
                writeFile(path, Arrays.copyOf(intact, size));
                assertThatThrownBy(() -> verifyCopy(path)).isInstanceOf(CorruptDataException.class);
                assertIndexIsRefused();
            }
            disk.delete(path);
            assertIndexIsRefused();
            writeFile(path, intact);
        }
    }

    @Test
    void aRunWithTheContentOfAnEquallyLargeOneIsDetected() {
        addIds(100);
        addIds(100);
        List<String> paths = fixture.listFiles(".run");
        assertThat(paths).hasSize(2);
        writeFile(paths.getFirst(), readFile(paths.getLast()));
        assertThatThrownBy(() -> verifyCopy(paths.getFirst())).isInstanceOf(CorruptDataException.class);
        assertIndexIsRefused();
    }

    /** The run is replaced after the opening, so only the check of each page can find it. */
    @ParameterizedTest
    @ValueSource(ints = {100, 101})
    void aPageOfAnotherRunHidesNoId(int otherIdCount) {
        addIds(100);
        addIds(otherIdCount);
        List<String> paths = fixture.listFiles(".run");
        assertThat(paths).hasSize(2);
        fixture.restartAfterPowerLoss();

        writeFile(paths.getFirst(), readFile(paths.getLast()));

        assertThatThrownBy(() -> fixture.checkLookups(1)).hasStackTraceContaining("belongs to another file");
    }

    @ParameterizedTest
    @ValueSource(strings = {".run", ".partition"})
    void aFileOfAnotherLedgerWithTheSameIdsButOneMakesNoRepeatFresh(String extension) {
        int idCount = extension.equals(".run") ? 100 : 1500;
        var other = new IdIndexFixture(2, 1, 1 << 20, Map.of("id_partition_positions", "1000"));
        for (int index = 0; index < idCount; index++) {
            fixture.submit(IdPattern.createKey(1, 0, 2L * index));
            other.submit(IdPattern.createKey(1, 0, index == 50 ? 101 : 2L * index));
        }
        sealPartitions(fixture);
        sealPartitions(other);
        String path = fixture.listFiles(extension).getFirst();
        byte[] foreign =
                other.harness.getDisk().readFile(other.listFiles(extension).getFirst());
        assertThat(foreign).hasSameSizeAs(readFile(path));
        fixture.restartAfterPowerLoss();

        writeFile(path, foreign);

        assertThatThrownBy(() -> {
                    fixture.submit(fixture.log.get(50));
                    fixture.awaitChecks();
                })
                .hasStackTraceContaining("belongs to another file");
    }

    @Test
    void theScrubFindsDamageInsideAPartitionThatIsOnlyLocal() {
        addIds(9500);
        disk.flipBit(fixture.listFiles(".partition").get(3), 3 * IdLayout.PAGE_BYTES, 0);
        assertThatThrownBy(() -> fixture.harness.runFor(400 * Scheduler.SECOND))
                .hasMessageContaining("does not match its hash");
    }

    @Test
    void aSealedOriginalWithoutAnOutcomeIsCorruption() {
        addIds(100);
        fixture.recordOutcome = Outcome.UNDECIDED;
        fixture.submit(fixture.log.getFirst());
        assertThatThrownBy(() -> fixture.harness.runFor(10 * Scheduler.SECOND))
                .hasMessageContaining("position=1 has no outcome");
    }

    private void addIds(int count) {
        fixture.submitSteadily(IdPattern.COUNTER, count);
        sealPartitions(fixture);
    }

    private static void sealPartitions(IdIndexFixture target) {
        // The first checkpoint's flush lets the partitions be sealed.
        for (int round = 0; round < 2; round++) {
            target.completeCheckpoint();
            target.harness.runFor(30 * Scheduler.SECOND);
        }
    }

    private void assertIndexIsRefused() {
        fixture.harness.restartAfterCrash();
        assertThatThrownBy(() -> fixture.openIndex(fixture.confirmed)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(this::verifySnapshot).isInstanceOf(CorruptDataException.class);
    }

    private void verifySnapshot() {
        IdIndex.verifySnapshot(
                fixture.confirmed.manifest(),
                name -> disk.exists(DIRECTORY + "/" + name) ? disk.open(DIRECTORY + "/" + name) : null);
    }

    private void verifyCopy(String path) {
        try (DiskFile file = disk.open(path)) {
            ReplicaPart.IDS.verifyFile(file, path, false);
        }
    }

    private byte[] readFile(String path) {
        try (DiskFile file = disk.open(path)) {
            return new IdFile(path, file).readAll();
        }
    }

    private void writeFile(String path, byte[] content) {
        try (DiskFile file = disk.open(path)) {
            file.truncate(0);
            file.write(0, content, 0, content.length);
        }
    }

    @Test
    void aRunWithAnotherKeyIsDetectedByASnapshotTheScrubAndTheCheckpointAfterAMerge() {
        addIds(100);
        String path = fixture.listFiles(".run").getFirst();
        var page = new ByteWriter().writeBytes(readFile(path), 0, IdLayout.PAGE_BYTES);
        page.getArray()[100] ^= 1;
        ChecksummedBlock.seal(page, 0, 0);
        try (DiskFile file = disk.open(path)) {
            file.write(0, page.getArray(), 0, IdLayout.PAGE_BYTES);
        }
        verifyCopy(path);

        assertThatThrownBy(this::verifySnapshot).hasMessageContaining(".run");
        assertThatThrownBy(() -> fixture.harness.runFor(70 * Scheduler.SECOND)).hasMessageContaining(".run");

        fixture.harness.restartAfterCrash();
        fixture.openIndex(fixture.confirmed);
        assertThatThrownBy(() -> {
                    fixture.submitSteadily(IdPattern.COUNTER, 1400);
                    fixture.completeCheckpoint();
                    fixture.harness.runFor(5 * Scheduler.SECOND);
                    fixture.completeCheckpoint();
                })
                .hasMessageContaining("but their claims have");
    }

    @Test
    void aClaimWithAWrongKeyIsNotFlushed() {
        IdKey key = IdPattern.createKey(1, 2, 3);
        fixture.appendToLog(key);
        fixture.index.claim(key.hash() ^ Long.MIN_VALUE, key.space(), key.high(), key.low(), 1);

        assertThatThrownBy(fixture::completeCheckpoint).hasMessageContaining("fail their checksum");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sealed", "open", "evicted", "local"})
    void anIntervalOrDomainThatChangesInMemoryEntersNoCheckpoint(String part) throws ReflectiveOperationException {
        fixture.index.setMemoryBytes(4096);
        fixture.submitSteadily(IdPattern.RANDOM, 6000);
        addIds(2500);
        assertThat(fixture.index.getStatistics().coldCount()).isPositive();
        FieldSupport fields = FieldSupport.extraction();
        switch (part) {
            case "sealed" ->
                fields.fieldValue("partitions.catalog.intervals.ranges.fields", long[].class, fixture.index)[4] -= 1024;
            case "evicted" ->
                fields.fieldValue("tiers.hotDomains.coldTags", BitSet.class, fixture.index)
                        .clear();
            case "local" ->
                fields.fieldValue("partitions.localIntervals.ranges.fields", long[].class, fixture.index)[3] = 0;
            default -> {
                Object histogram = fields.fieldValue("partitions.histograms", TreeMap.class, fixture.index)
                        .firstEntry()
                        .getValue();
                Object bucket = Stream.of(fields.fieldValue("lastDomain.table", Object[].class, histogram))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow();
                Field maxLow = bucket.getClass().getDeclaredField("maxLow");
                maxLow.setAccessible(true);
                maxLow.setLong(bucket, 0);
            }
        }

        assertThatThrownBy(fixture::completeCheckpoint).hasMessageContaining("have lost");
    }

    @Test
    void aHistogramThatLosesAnIdDuringAFlushIsDetected() {
        addIds(500);
        var histogram = (PartitionHistogram) FieldSupport.extraction()
                .fieldValue("partitions.histograms", TreeMap.class, fixture.index)
                .firstEntry()
                .getValue();

        Arrays.fill(FieldSupport.extraction().fieldValue("lastDomain.table", Object[].class, histogram), null);

        fixture.submitFresh(IdPattern.COUNTER, 10);
        assertThatThrownBy(fixture::completeCheckpoint).hasMessageContaining("have lost a part");
    }

    @Test
    void aFlushThatCountsAClaimInAnotherDomainIsDetected() throws ReflectiveOperationException {
        addIds(500);
        var histogram = (PartitionHistogram) FieldSupport.extraction()
                .fieldValue("partitions.histograms", TreeMap.class, fixture.index)
                .firstEntry()
                .getValue();
        Field lastDomain = PartitionHistogram.class.getDeclaredField("lastDomain");
        lastDomain.setAccessible(true);
        lastDomain.set(histogram, new DomainHistogram(IdKey.getDomain(1, 0, 0), 0, fixture.index.getHasher()));
        fixture.submitFresh(IdPattern.COUNTER, 10);

        assertThatThrownBy(fixture::completeCheckpoint).hasMessageContaining("intervals lack the claim");
    }

    @Test
    void aManifestThatChangesAfterItsVerificationIsRefused() {
        addIds(2500);
        byte[] manifest = fixture.confirmed.manifest();
        manifest[manifest.length - 10] ^= 1;
        assertIndexIsRefused();
    }
}
