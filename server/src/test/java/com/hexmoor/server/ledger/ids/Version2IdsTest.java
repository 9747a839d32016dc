package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An index that starts from files of format version 2, whose hash a client can invert. */
class Version2IdsTest {
    private static final int PARTITION_POSITIONS = 8192;
    /** The low half of the harness's cluster id. */
    private static final Version2Hash HASH = new Version2Hash(1);

    private static final SipHash KEYED_HASH = createFixture().index.getHasher();

    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void findsEveryIdThroughSealsEvictionsAndPowerLosses(IdPattern pattern) {
        IdIndexFixture fixture = openVersion2Index(
                LongStream.range(0, 5000)
                        .mapToObj(number -> pattern.createKey(number, random))
                        .toList(),
                List.of());
        fixture.checkLookups(3);
        for (int round = 0; round < 8; round++) {
            for (int step = 0; step < 30; step++) {
                fixture.runRandomStep(pattern, 40);
            }
            fixture.restartAfterPowerLoss();
            fixture.submitSteadily(pattern, 4000);
        }
        assertThat(pattern != IdPattern.RANDOM || fixture.index.getStatistics().coldCount() >= 5000)
                .isTrue();
        List.copyOf(fixture.log.subList(0, 5000)).forEach(fixture::submit);
        fixture.checkLookups(3);
    }

    @Test
    void intervalsForTheGatewaysCoverTheOrderedIdsOfOpenPartitions() {
        List<IdKey> stored = LongStream.rangeClosed(1, 5000)
                .mapToObj(low -> new IdKey(KEYED_HASH.hashLongs(1, 0, low), 1, 0, low))
                .toList();
        IdIndexFixture fixture = openVersion2Index(stored, List.of());
        fixture.localHistoryPosition = stored.size();

        fixture.index.pollArchivedIntervals();
        fixture.harness.runFor(Scheduler.SECOND);

        IdIntervals intervals = fixture.index.pollArchivedIntervals().intervals();
        assertThat(stored).allMatch(key -> intervals.contains(IdKey.getDomain(1, 0, key.low()), 0, key.low()));
    }

    @Test
    void sequencedCollidingIdsReadEachStoredRecordAFewTimes() {
        List<IdKey> stored =
                Stream.generate(() -> createKeyWithHash(42)).limit(2000).toList();
        List<IdKey> pending = Stream.concat(
                        Stream.generate(() -> createKeyWithHash(42)).limit(1500),
                        stored.stream().limit(500))
                .toList();
        IdIndexFixture fixture = openVersion2Index(stored, pending);
        fixture.awaitChecks();
        assertThat(fixture.recordReadCount).isLessThan(5L * stored.size());
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();
        fixture.checkLookups(1);
    }

    @Test
    void aLookupAmongClusteredKeysSkipsTheOverflowPages() {
        List<IdKey> stored = LongStream.range(0, 8000)
                .mapToObj(key -> createKeyWithHash(key << IdSource.KEY_SHIFT))
                .toList();
        IdIndexFixture fixture = openVersion2Index(stored, List.of());
        assertThat(fixture.lookUp(fixture.log.getLast())).isEqualTo(8000);
        assertThat(fixture.index.getStatistics().readCount()).isLessThan(15);
        fixture.checkLookups(1);
    }

    /** An insertion sort would move 5 * 10^11 entries. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void sortsClusteredKeysInLinearTime() {
        int count = 1_000_000;
        var entries = new IdEntries();
        entries.ensureSpace(count);
        entries.count = count;
        Arrays.setAll(entries.keys, index -> count - index);
        Arrays.setAll(entries.values, index -> count - index);
        entries.sort(0, 0, IdSource.KEY_LIMIT);
        long[] expected = LongStream.rangeClosed(1, count).toArray();
        assertThat(Arrays.mismatch(entries.keys, expected)).isEqualTo(-1);
        assertThat(Arrays.mismatch(entries.values, expected)).isEqualTo(-1);
    }

    @Test
    void aPageOfAnEquallyLargeRunHidesNoId() {
        checkMisplacedPage(100);
    }

    @Test
    void aPageOfALargerRunHidesNoId() {
        checkMisplacedPage(101);
    }

    @Test
    void manyCollidingIdsStayWithinTheMemoryBudget() {
        checkCollisionMemory(8000);
    }

    @Test
    void fewCollidingIdsStayWithinTheMemoryBudget() {
        checkCollisionMemory(100);
    }

    /** The ledgers share every transfer but one, and have equal entry counts on each page. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runOfALedgerWithSharedTransfersMakesNoRepeatFresh(boolean isHistoryArchived) {
        List<IdKey> keys = createRandomKeys(2000);
        IdIndexFixture fixture = openVersion2Index(keys, List.of());
        IdIndexFixture other = openVersion2Index(replaceLastKey(keys), List.of());
        String path = fixture.listFiles(".run").getFirst();
        fixture.harness.restartAfterCrash();
        fixture.harness.getDisk().replaceFile(path, other.harness.getDisk().readFile(path));
        fixture.localHistoryPosition = isHistoryArchived ? keys.size() : 0;
        fixture.openIndex(fixture.confirmed);

        fixture.submit(keys.getLast());
        assertThatThrownBy(fixture::awaitChecks).hasStackTraceContaining("other ids than the history");
    }

    @Test
    void lostRecordMakesNoRepeatFresh() {
        checkLostRecord(false);
    }

    @Test
    @ExpectedFailure("the lookup of the lost record's id")
    void foreignPageThatDiffersOnlyInALostRecordMakesNoRepeatFresh() {
        checkLostRecord(true);
    }

    @Test
    void runWithTheContentOfAnotherOfItsLedgerMakesNoRepeatFresh() {
        List<IdKey> keys = createRandomKeys(2000);
        IdIndexFixture fixture = createClosedFixture(keys);
        var manifest = new ByteWriter()
                .writeVarint(2)
                .writeBoolean(false)
                .writeVarint(0)
                .writeVarint(2);
        for (String name : List.of("0000000000000001.run", "0000000000000002.run")) {
            encodeVersion2Layout(writeVersion2File(fixture, name, keys.subList(0, 1000)), manifest.writeString(name));
        }
        // No cold runs and no uploads; then no sealed intervals and no summaries.
        manifest.writeVarint(0)
                .writeVarint(0)
                .writeByte(0)
                .writeVarint(PARTITION_POSITIONS)
                .writeVarint(PARTITION_POSITIONS);
        coverKeys(keys).encode(manifest.writeVarint(0).writeVarint(0));
        fixture.openIndex(new IdIndexFixture.Checkpoint(manifest.writeVarint(0).toByteArray(), keys.size(), Set.of()));

        fixture.submit(keys.getLast());
        assertThatThrownBy(fixture::awaitChecks).hasStackTraceContaining("repeats position=");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealedPartitionOfAnotherLedgerMakesNoRepeatFresh(boolean wasSearched) {
        List<IdKey> keys = createRandomKeys(2000);
        IdIndexFixture fixture = createClosedFixture(keys);
        var disk = fixture.harness.getDisk();
        String prefix = IdIndexFixture.DIRECTORY + "/";
        IdLayout layout = writeVersion2File(fixture, "partition.tmp", keys);
        var file = new IdFile("partition.tmp", disk.open(prefix + "partition.tmp"));
        var name = SealedName.create(1, PARTITION_POSITIONS, file, SealedName.PARTITION);
        file.release();
        disk.rename(prefix + file.name, prefix + name.text());
        byte[] summary = new IdSummary(List.of(new IdSummary.Child(name, coverKeys(keys), layout))).encode();
        try (var handle = disk.open(prefix + "summary.open-0")) {
            handle.write(0, summary, 0, summary.length);
        }
        // No checks, runs or uploads.
        var manifest =
                new ByteWriter().writeVarint(2).writeInt(0).writeVarint(0).writeVarint(0);
        coverKeys(keys).encode(manifest.writeVarint(PARTITION_POSITIONS).writeVarint(PARTITION_POSITIONS));
        manifest.writeVarint(1).writeString("summary.open-0").writeVarint(0).writeVarint(0);
        fixture.openIndex(new IdIndexFixture.Checkpoint(manifest.toByteArray(), keys.size(), Set.of()));
        if (wasSearched) {
            fixture.checkLookups(10);
            assertThat(createRandomKeys(20)).allMatch(key -> fixture.lookUp(key) == IdIndex.NOT_FOUND);
        }

        writeVersion2File(fixture, name.text(), replaceLastKey(keys));
        fixture.submit(keys.getLast());
        assertThatThrownBy(fixture::awaitChecks)
                .hasStackTraceContaining(wasSearched ? "belongs to another file" : "does not match its hash");
    }

    @Test
    void verifiedRunIsRewrittenAndNotVerifiedAgain() {
        IdIndexFixture fixture = openVersion2Index(createRandomKeys(2000), List.of());
        assertThat(fixture.index.isVerifying()).isTrue();
        createRandomKeys(200).forEach(fixture::submit);
        fixture.harness.runFor(Scheduler.SECOND);
        assertThat(fixture.pendingPositions).isEmpty();
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.index.isVerifying()).isFalse();
        fixture.checkLookups(1);
    }

    @Test
    void mergeOfCollidingIdsHoldsFewEntries() {
        List<IdKey> keys = Stream.concat(
                        Stream.generate(() -> createKeyWithHash(42)).limit(7000), createRandomKeys(1000).stream())
                .toList();
        IdIndexFixture fixture = openVersion2Index(keys, List.of());
        fixture.harness.runFor(Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().writtenBytes()).isPositive();
        IdRunJobs jobs = FieldSupport.extraction().fieldValue("jobs", IdRunJobs.class, fixture.index);
        assertThat(jobs.scratch.entries().keys.length).isLessThan(1000);
        fixture.checkLookups(1);
    }

    @Test
    void pageMisplacedBetweenVerificationAndRewriteHidesNoId() {
        IdIndexFixture fixture = openVersion2Index(createRandomKeys(100), List.of());
        IdIndexFixture other = openVersion2Index(createRandomKeys(100), List.of());
        var disk = fixture.harness.getDisk();
        disk.setCapacityBytes(disk.getUsedBytes());
        fixture.harness.runUntil(() -> !fixture.index.isVerifying());
        String path = fixture.listFiles(".run").getFirst();
        try (var file = disk.open(path)) {
            file.write(0, other.harness.getDisk().readFile(path), 0, disk.getSize(path));
        }

        var position = new AtomicLong();
        Throwable failure = catchThrowable(() -> position.set(fixture.lookUp(fixture.log.getFirst())));
        if (failure == null) {
            assertThat(position.get()).as("the position of a stored id").isOne();
        } else {
            assertThat(failure).hasStackTraceContaining(CorruptDataException.class.getName());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 1000})
    void changedPageIsDetectedWithAnyGroupSize(int groupPageCount) {
        List<IdKey> keys = createRandomKeys(2000);
        IdIndexFixture fixture = createClosedFixture(keys);
        IdLayout layout = writeVersion2File(fixture, "1.run", keys);
        var file = new IdFile("1.run", fixture.harness.getDisk().open(IdIndexFixture.DIRECTORY + "/1.run"));
        file.detectPageChanges(layout.pageCount, groupPageCount);
        Function<IdKey, Integer> countEntries = id -> {
            long key = HASH.hashKey(id.space(), id.high(), id.low()) >>> IdSource.KEY_SHIFT;
            var entries = new IdEntries();
            layout.readRange(file::readCached, file.name, key, key + 1, entries);
            return entries.count;
        };
        assertThat(keys).map(countEntries).containsOnly(1);

        writeVersion2File(fixture, "1.run", replaceLastKey(keys));

        assertThatThrownBy(() -> countEntries.apply(keys.getLast())).hasMessageContaining("since its first read");
    }

    /** With a heap of 4 MiB, the file of the collisions is replaced after 256 sets. */
    @Test
    void findsEveryIdOfManySetsOfCollidingIds() {
        List<IdKey> keys = random.longs(800)
                .boxed()
                .flatMap(hash -> Stream.generate(() -> createKeyWithHash(hash)).limit(10))
                .toList();
        IdIndexFixture fixture = openVersion2Index(keys, List.of());
        keys.forEach(fixture::submit);
        fixture.checkLookups(7);
    }

    private List<IdKey> createRandomKeys(int keyCount) {
        return Stream.generate(() -> createKeyWithHash(random.nextLong()))
                .limit(keyCount)
                .toList();
    }

    /** The new id has an adjacent key, and therefore the same page. */
    private List<IdKey> replaceLastKey(List<IdKey> keys) {
        IdKey last = keys.getLast();
        IdKey other =
                createKeyWithHash(HASH.hashKey(last.space(), last.high(), last.low()) ^ (1L << IdSource.KEY_SHIFT));
        return Stream.concat(keys.stream().limit(keys.size() - 1), Stream.of(other))
                .toList();
    }

    private static IdIntervals coverKeys(List<IdKey> keys) {
        var histogram = new PartitionHistogram(256, KEYED_HASH, null);
        keys.forEach(
                key -> histogram.addId(IdKey.getDomain(key.space(), key.high(), key.low()), key.high(), key.low(), 1));
        return IdIntervals.cover(histogram.listIntervals(), 1);
    }

    private static IdIndexFixture createClosedFixture(List<IdKey> keys) {
        IdIndexFixture fixture = createFixture();
        fixture.index.close();
        keys.forEach(fixture::appendToLog);
        return fixture;
    }

    /** Writes keys at the positions from 1 on. */
    private static IdLayout writeVersion2File(IdIndexFixture fixture, String name, List<IdKey> keys) {
        var buffer = new IdBuffer(keys.size());
        for (IdKey key : keys) {
            buffer.add(
                    HASH.hashKey(key.space(), key.high(), key.low()),
                    key.space(),
                    key.high(),
                    key.low(),
                    buffer.getEntryCount() + 1);
        }
        var layout = new IdLayout(keys.size(), 1, PARTITION_POSITIONS, false, false, 0);
        var file = new IdFile(name, fixture.harness.getDisk().open(IdIndexFixture.DIRECTORY + "/" + name));
        for (var builder = new IdRunBuilder(layout, List.of(buffer)); !builder.isComplete(); ) {
            builder.writeStep(file, new IdRunBuilder.Scratch(new IdEntries(), new ByteWriter(), 16));
        }
        file.release();
        return layout;
    }

    private static void encodeVersion2Layout(IdLayout layout, ByteWriter out) {
        out.writeVarint(layout.entryCount).writeVarint(layout.firstPosition).writeVarint(layout.lastPosition);
        out.writeBoolean(false).writeVarint(layout.pageCount);
    }

    /** The lookup may wait or detect the damage, but must not prove the id absent. */
    private void checkLostRecord(boolean hasForeignPage) {
        List<IdKey> keys = createRandomKeys(2000);
        IdIndexFixture fixture = openVersion2Index(keys.reversed(), List.of());
        IdIndexFixture other = openVersion2Index((hasForeignPage ? replaceLastKey(keys) : keys).reversed(), List.of());
        String path = fixture.listFiles(".run").getFirst();
        fixture.harness.restartAfterCrash();
        fixture.harness.getDisk().replaceFile(path, other.harness.getDisk().readFile(path));
        fixture.localHistoryPosition = keys.size();
        fixture.lostPosition = 1;
        fixture.openIndex(fixture.confirmed);

        List<Long> results = new ArrayList<>();
        Throwable failure = catchThrowable(() -> {
            fixture.harness.runFor(130 * Scheduler.SECOND);
            assertThat(fixture.index.isVerifying()).isFalse();
            fixture.index.lookUp(keys.getLast(), () -> false, results::add);
            fixture.harness.runFor(10 * Scheduler.SECOND);
        });

        assertThat(results).as("the lookup of the lost record's id").doesNotContain(IdIndex.NOT_FOUND);
        if (failure != null) {
            assertThat(hasForeignPage).as("%s", failure).isTrue();
            assertThat(failure).hasStackTraceContaining(CorruptDataException.class.getName());
        }
    }

    /** Overwrites a run of 100 ids, which is one page, with a run of otherIdCount other ids. */
    private void checkMisplacedPage(int otherIdCount) {
        Supplier<IdKey> keys = () -> createKeyWithHash(random.nextLong());
        IdIndexFixture fixture =
                openVersion2Index(Stream.generate(keys).limit(100).toList(), List.of());
        IdIndexFixture other =
                openVersion2Index(Stream.generate(keys).limit(otherIdCount).toList(), List.of());
        String path = fixture.listFiles(".run").getFirst();
        assertThat(fixture.lookUp(fixture.log.getFirst())).isOne();
        fixture.harness.restartAfterCrash();
        fixture.harness.getDisk().replaceFile(path, other.harness.getDisk().readFile(path));

        try {
            fixture.openIndex(fixture.confirmed);
        } catch (CorruptDataException detected) {
            assertThat(detected).hasMessageContaining(".run");
            return;
        }
        assertThat(fixture.lookUp(fixture.log.getFirst()))
                .as("the position of a stored id")
                .isOne();
    }

    /** With a heap of 4 MiB, lookups may use 64 KiB in addition to the index's 32 KiB. */
    private void checkCollisionMemory(int idCount) {
        IdIndexFixture fixture = openVersion2Index(
                Stream.generate(() -> createKeyWithHash(42)).limit(idCount).toList(), List.of());
        fixture.harness.getCluster().getMachines().forEach(machine -> machine.setMemoryBytes(4 << 20));
        fixture.restartAfterPowerLoss();
        fixture.areRecordsAvailable = false;
        fixture.submit(fixture.log.getFirst());
        FieldSupport fields = FieldSupport.extraction();
        Object check =
                fields.fieldValue("checks.added", List.class, fixture.index).getFirst();
        fixture.harness.runFor(Scheduler.SECOND);

        List<?> collisions = fields.fieldValue("collisions", List.class, check);
        assertThat(collisions).hasSize(1);
        assertThat(((CollidingIds) collisions.getFirst()).estimateHeapBytes())
                .as("the bytes of one check's collisions")
                .isLessThanOrEqualTo(96 << 10);
    }

    private IdKey createKeyWithHash(long hash) {
        // The inverse of the mixer's multiplier, modulo 2^64.
        long inverse = 0xCFEE444D8B59A89BL;
        long unmixed = (hash ^ hash >>> 32) * inverse;
        unmixed = (unmixed ^ unmixed >>> 32) * inverse;
        long high = random.nextLong();
        long low = Version2Hash.mixBits(Version2Hash.mixBits(1 + HASH.salt()) ^ high) ^ unmixed ^ unmixed >>> 32;
        assertThat(HASH.hashKey(1, high, low)).isEqualTo(hash);
        return new IdKey(KEYED_HASH.hashLongs(1, high, low), 1, high, low);
    }

    /** Returns an index with one open partition of storedKeys, and unfinished cold checks of pendingKeys. */
    private static IdIndexFixture openVersion2Index(List<IdKey> storedKeys, List<IdKey> pendingKeys) {
        IdIndexFixture fixture = createFixture();
        fixture.index.close();
        var buffer = new IdBuffer(storedKeys.size());
        for (IdKey key : storedKeys) {
            fixture.appendToLog(key);
            buffer.add(
                    HASH.hashKey(key.space(), key.high(), key.low()),
                    key.space(),
                    key.high(),
                    key.low(),
                    fixture.log.size());
        }
        var layout = new IdLayout(storedKeys.size(), 1, PARTITION_POSITIONS, true, false, 0);
        var file = new IdFile(
                "0123456789abcdef.run",
                fixture.harness.getDisk().open(IdIndexFixture.DIRECTORY + "/0123456789abcdef.run"));
        for (var builder = new IdRunBuilder(layout, List.of(buffer)); !builder.isComplete(); ) {
            builder.writeStep(file, new IdRunBuilder.Scratch(new IdEntries(), new ByteWriter(), 16));
        }
        file.handle.sync();
        file.release();
        fixture.harness.getDisk().syncDirectory(IdIndexFixture.DIRECTORY);

        var manifest = new ByteWriter().writeVarint(2);
        var pendingPositions = new TreeSet<Long>();
        for (IdKey key : pendingKeys) {
            fixture.appendToLog(key);
            pendingPositions.add((long) fixture.log.size());
            manifest.writeBoolean(true).writeLong(HASH.hashKey(key.space(), key.high(), key.low()));
            manifest.writeSignedVarint(key.space()).writeLong(key.high()).writeLong(key.low());
            manifest.writeVarint(fixture.log.size()).writeSizedBytes(new byte[] {1});
        }
        manifest.writeBoolean(false)
                .writeVarint(1)
                .writeVarint(0)
                .writeVarint(1)
                .writeString(file.name);
        manifest.writeVarint(layout.entryCount).writeVarint(1).writeVarint(PARTITION_POSITIONS);
        manifest.writeBoolean(true).writeVarint(layout.pageCount);
        // No hot or cold runs and no uploads; then nothing sealed, no summaries and no intervals.
        manifest.writeInt(0).writeVarint(PARTITION_POSITIONS).writeInt(0);
        var histogram = new PartitionHistogram(256, KEYED_HASH, null);
        buffer.visitClaims(histogram::addId);
        histogram.encode(manifest.writeVarint(1).writeVarint(0));
        fixture.openIndex(new IdIndexFixture.Checkpoint(manifest.toByteArray(), fixture.log.size(), pendingPositions));
        return fixture;
    }

    private static IdIndexFixture createFixture() {
        return new IdIndexFixture(
                1,
                32 << 10,
                Map.of("id_partition_positions", String.valueOf(PARTITION_POSITIONS), "id_buffer_entries", "500"));
    }
}
