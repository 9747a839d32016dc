package com.hexmoor.server.ledger.accounts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccountTableTest {
    /** Multiplying by this inverts the Fibonacci hash, so its multiples all have the same leading hash bits. */
    private static final long INVERSE_STRIDE = 0xF1DE83E19937733DL;

    private static final long[] STRIDES = {1, 1000, 832_040, 1L << 32, INVERSE_STRIDE};

    private static final SipHash HASHER = new SipHash(1, 2);

    private record PendingSnapshot(
            AccountTable.Snapshot snapshot, Map<Long, AccountRecord> expected, Map<Long, AccountRecord> visited) {}

    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesMapModelUnderOverlappingSnapshots(long seed) {
        var random = new Random(seed);
        long stride = STRIDES[(int) (seed % STRIDES.length)];
        var table = new AccountTable(HASHER, 4 << (seed % 6));
        var model = new HashMap<Long, AccountRecord>();
        var tags = new HashMap<Long, Integer>();
        Set<Long> changed = new HashSet<>();
        var snapshots = new ArrayList<PendingSnapshot>();
        for (int step = 0; step < 6000; step++) {
            long number = (random.nextInt(1500) * stride) & Long.MAX_VALUE;
            var account = new AccountRecord(number, random.nextLong(), random.nextLong() >>> 1, random.nextInt(3));
            if (step % 4 == 0) {
                account = account.withHolds(step % 3, step % 5).withTerms(step, Operation.STATE_BLOCKED);
            }
            long[] numbers = {0, number, random.nextLong() >>> 1};
            var slots = new long[3];
            table.findAll(numbers, slots, 1, 3);
            long slot = table.find(number);
            assertThat(slots).containsExactly(0, slot, table.find(numbers[2]));
            assertThat(slot < 0 ? null : table.readAccount(slot)).isEqualTo(model.get(number));
            assertThat(slot < 0 ? 0 : table.getTag(slot)).isEqualTo(tags.getOrDefault(number, 0));
            int action = random.nextInt(200);
            if (action == 0) {
                boolean onlyChanged = random.nextBoolean();
                boolean isCheckpoint = random.nextBoolean();
                var expected = new HashMap<>(model);
                expected.keySet().removeIf(key -> onlyChanged && !changed.contains(key));
                var visited = new HashMap<Long, AccountRecord>();
                var snapshot = table.startSnapshot(onlyChanged, isCheckpoint, collectOnce(visited));
                snapshots.add(new PendingSnapshot(snapshot, expected, visited));
                changed.removeIf(key -> isCheckpoint);
            } else if (action < 30) {
                snapshots.removeIf(pending -> advanceAndCheck(pending, random.nextInt(80)));
            } else if (action < 50 && slot >= 0) {
                tags.put(number, random.nextInt(1 << 24));
                table.setTag(slot, tags.get(number));
            } else {
                table.put(account);
                model.put(number, account);
                changed.add(number);
            }
        }
        snapshots.forEach(pending ->
                assertThat(advanceAndCheck(pending, Integer.MAX_VALUE)).isTrue());
        assertThat(table.getAccountCount()).isEqualTo(model.size());
        assertThat(table.getBalanceSum())
                .isEqualTo(model.values().stream()
                        .mapToLong(AccountRecord::balance)
                        .sum());
        assertThat(table.getHash()).isEqualTo(hashInRandomTables(model, random));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 10, 832_040, 1L << 32, INVERSE_STRIDE})
    void findsEveryAccountAfterManySplits(long stride) {
        var table = new AccountTable(HASHER);
        for (int index = 0; index < 100_000; index++) {
            table.insert((index * stride) & Long.MAX_VALUE, index, 0, 0);
        }
        assertThat(LongStream.range(0, 100_000)
                        .filter(index -> table.getBalance(table.find((index * stride) & Long.MAX_VALUE)) == index)
                        .count())
                .isEqualTo(100_000);
        assertThat(table.find((100_000 * stride) & Long.MAX_VALUE)).isEqualTo(-1);
        assertThat(table.find(-1)).isEqualTo(-1);
    }

    @Test
    void numbersWithOneFibonacciPrefixAreSpreadOverSmallSegments() {
        var table = new AccountTable(HASHER);
        LongStream.iterate(0, number -> number + INVERSE_STRIDE)
                .filter(number -> number >= 0)
                .limit(200_000)
                .forEach(number -> {
                    table.insert(number, 0, 0, 0);
                    if (table.getAccountCount() % 2000 == 0) {
                        assertThat(table.getMaxSegmentSlotCount()).isLessThan(12_000);
                    }
                });
    }

    /** The first numbers 0 and 200,005 have prefixes behind and ahead of the scan. */
    @ParameterizedTest
    @ValueSource(longs = {0, 200_005})
    void collidingNumbersMoveNoOtherAccountAndKeepAScanExact(long firstNumber) {
        var table = new AccountTable(HASHER);
        LongStream.rangeClosed(1, 200_000).forEach(number -> table.insert(number, 1, 0, 0));
        long[] colliding = LongStream.iterate(firstNumber, number -> number + INVERSE_STRIDE)
                .filter(number -> number >= 0)
                .limit(12_000)
                .toArray();
        Arrays.stream(colliding, 0, 4000).forEach(number -> table.insert(number, 1, 0, 0));
        var visited = new ArrayList<Long>();
        AccountTable.Snapshot snapshot = table.startSnapshot(false, false, account -> visited.add(account.number()));
        assertThat(snapshot.advance(100_000)).isFalse();
        int scannedCount = visited.size();

        Arrays.stream(colliding, 4000, colliding.length).forEach(number -> table.insert(number, 1, 0, 0));

        assertThat(visited.size() - scannedCount).isLessThan(4000);
        assertThat(snapshot.advance(Integer.MAX_VALUE)).isTrue();
        assertThat(visited.size()).isEqualTo(204_000);
        assertThat(Arrays.stream(colliding).filter(number -> table.find(number) < 0))
                .isEmpty();
    }

    @Test
    void collidingNumbersKeepTheDirectorySmall() {
        var table = new AccountTable(HASHER);
        long[] colliding = LongStream.iterate(0, number -> number + INVERSE_STRIDE)
                .filter(number -> number >= 0)
                .limit(12_000)
                .toArray();

        Arrays.stream(colliding).forEach(number -> table.insert(number, 1, 0, 0));

        assertThat(table.getDirectoryEntryCount()).isLessThanOrEqualTo(4096);
        assertThat(Arrays.stream(colliding).filter(number -> table.find(number) < 0))
                .isEmpty();
    }

    @Test
    void reservedCapacityTakesNoSlotsUntilAccountsArrive() {
        var table = new AccountTable(HASHER);

        table.reserveCapacity(1_000_000);

        assertThat(table.getMaxSegmentSlotCount()).isLessThan(100);
    }

    @Test
    void hashDependsOnEveryField() {
        long[][] variants = {
            {1, 5, 7, 0}, {2, 5, 7, 0}, {1, 6, 7, 0}, {1, 5, 8, 0}, {1, 5, 7, 1}, {1, 5, 7, 2}, {1, 5, 7, 4}
        };
        var hashes = new ArrayList<Long>();
        for (long[] fields : variants) {
            var table = new AccountTable(HASHER);
            table.insert(fields[0], fields[1], fields[2], (int) fields[3]);
            hashes.add(table.getHash());
        }
        // The last two move one unit from available to another amount.
        for (long[] amounts : new long[][] {{5, 1, 0}, {5, 0, 1}, {4, 1, 0}, {4, 0, 1}}) {
            hashes.add(AccountTable.hashValues(new AccountRecord(1, amounts[0], 7, 0, amounts[1], amounts[2])));
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void incrementOmitsAccountsMarkedCheckpointed() {
        var table = new AccountTable(HASHER);
        table.insert(1, 10, 0, 0);
        table.insert(2, 20, 0, 0);
        table.markCheckpointed();
        table.setBalance(table.find(2), 21);
        var visited = new HashMap<Long, AccountRecord>();
        table.startSnapshot(true, true, collectOnce(visited)).advance(Integer.MAX_VALUE);
        assertThat(visited).isEqualTo(Map.of(2L, new AccountRecord(2, 21, 0, 0)));
    }

    /** Few of the accounts change between two checkpoints, while segments grow, split and move accounts. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void incrementsThatSkipUnchangedAccountsMatchMapModel(long seed) {
        var random = new Random(seed);
        long stride = STRIDES[(int) (seed % STRIDES.length)];
        var table = new AccountTable(HASHER, 4 << (seed % 6));
        var model = new HashMap<Long, AccountRecord>();
        var changed = new HashMap<Long, AccountRecord>();
        var snapshots = new ArrayList<PendingSnapshot>();
        int skippingCount = 0;
        for (int step = 0; step < 12_000; step++) {
            long number = (random.nextInt(20 + step / 2) * stride) & Long.MAX_VALUE;
            int action = random.nextInt(100);
            if (action < 2) {
                boolean isCheckpoint = random.nextInt(5) != 0;
                var visited = new HashMap<Long, AccountRecord>();
                var snapshot = table.startSnapshot(isCheckpoint, isCheckpoint, collectOnce(visited));
                skippingCount += snapshot.trySkipUnchanged() ? 1 : 0;
                snapshots.add(new PendingSnapshot(snapshot, new HashMap<>(isCheckpoint ? changed : model), visited));
                changed.keySet().removeIf(_ -> isCheckpoint);
            } else if (action < 30) {
                snapshots.removeIf(pending -> advanceAndCheck(pending, random.nextInt(200)));
            } else {
                AccountRecord account = changeAccount(table, number, random);
                model.put(number, account);
                changed.put(number, account);
            }
        }
        snapshots.forEach(pending ->
                assertThat(advanceAndCheck(pending, Integer.MAX_VALUE)).isTrue());
        assertThat(skippingCount).isGreaterThan(20);
    }

    private static AccountRecord changeAccount(AccountTable table, long number, Random random) {
        long slot = table.find(number);
        if (slot >= 0 && random.nextBoolean()) {
            long amount = random.nextLong();
            table.preserveForSnapshots(new long[] {slot}, 1);
            table.addUnhashed(slot, amount, 0);
            table.hashAmounts(new long[] {number}, new long[] {amount}, 0, 1);
        } else {
            table.put(new AccountRecord(number, random.nextLong(), random.nextInt(9), 0, random.nextInt(2), 0));
        }
        return table.readAccount(table.find(number));
    }

    @Test
    void incrementCostsItsChangesAndNotTheTable() {
        AccountTable table = createCheckpointedTable(500_000);
        for (int round = 0; round < 3; round++) {
            for (int count = 0; count < 1000; count++) {
                table.addToBalance(table.find(round * 1000 + count), 1);
            }
            var visited = new HashMap<Long, AccountRecord>();
            var snapshot = table.startSnapshot(true, true, collectOnce(visited));

            assertThat(snapshot.trySkipUnchanged()).isTrue();
            assertThat(snapshot.advance(16_384)).isTrue();
            assertThat(visited).hasSize(1000);
        }
    }

    @Test
    void incrementWithManyChangesScansAllAccounts() {
        AccountTable table = createCheckpointedTable(1000);
        LongStream.range(0, 500).forEach(number -> table.addToBalance(table.find(number), 1));
        var visited = new HashMap<Long, AccountRecord>();
        var snapshot = table.startSnapshot(true, true, collectOnce(visited));

        assertThat(snapshot.trySkipUnchanged()).isFalse();
        assertThat(snapshot.advance(Integer.MAX_VALUE)).isTrue();
        assertThat(visited).hasSize(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incrementThatSkipsDetectsAnUnhashedWriteOrALostMark(boolean losesMark) {
        AccountTable table = createCheckpointedTable(1000);
        if (losesMark) {
            table.addToBalance(table.find(7), 1);
            Arrays.stream(FieldSupport.extraction().fieldValue("directory.segmentChangedSlots", long[][].class, table))
                    .forEach(changedSlots -> Arrays.fill(changedSlots, 0));
        } else {
            table.preserveForSnapshots(new long[] {table.find(7)}, 1);
            table.addUnhashed(table.find(7), 1, 0);
        }
        var snapshot = table.startSnapshot(true, true, _ -> {});

        assertThat(snapshot.trySkipUnchanged()).isTrue();
        assertThatThrownBy(() -> snapshot.advance(Integer.MAX_VALUE)).isInstanceOf(CorruptDataException.class);
    }

    private static AccountTable createCheckpointedTable(int accountCount) {
        var table = new AccountTable(HASHER);
        LongStream.range(0, accountCount).forEach(number -> table.insert(number, 10, 0, 0));
        table.markCheckpointed();
        return table;
    }

    @Test
    void snapshotDetectsCorruptRecord() {
        var table = new AccountTable(HASHER);
        long slot = table.insert(1, 10, 0, 0);
        // A misaligned handle makes this overwrite the low bits of the balance without updating the hash.
        table.setTag(slot + AccountSegment.BALANCE - AccountSegment.METADATA, 11);
        var snapshot = table.startSnapshot(false, false, collectOnce(new HashMap<>()));
        assertThatThrownBy(() -> snapshot.advance(100)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void lookupDetectsEveryFlippedBitOfARecord() {
        // One flipped bit turns the key of the highest number into an empty slot.
        for (long number : new long[] {7, Long.MAX_VALUE}) {
            for (int bit = 0; bit < AccountSegment.RECORD_LONGS * Long.SIZE; bit++) {
                var table = new AccountTable(HASHER);
                flipBit(table, table.insert(number, 100, 5, 1), bit);
                assertThatThrownBy(() -> table.find(number)).isInstanceOf(CorruptDataException.class);
                assertThatThrownBy(() -> table.findAll(new long[] {number}, new long[1], 0, 1))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void writesAndRehashingKeepAFlippedBitDetectable() {
        for (int bit = 0; bit < AccountSegment.RECORD_LONGS * Long.SIZE; bit++) {
            var table = new AccountTable(HASHER);
            long slot = table.insert(7, 100, 5, 1);
            flipBit(table, slot, bit);
            table.addUnhashed(slot, 3, 9);
            table.setBalance(slot, 50);
            table.setTerms(slot, 6, 0);
            assertThatThrownBy(() -> table.find(7)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> LongStream.range(8, 100).forEach(number -> table.insert(number, 0, 0, 0)))
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void snapshotsStayExactWhenTheEpochWraps() {
        var table = new AccountTable(HASHER);
        LongStream.rangeClosed(1, 3).forEach(number -> table.insert(number, 10, 0, 0));
        table.markCheckpointed();
        table.setBalance(table.find(2), 20);
        var early = new HashMap<Long, AccountRecord>();
        var earlySnapshot = table.startSnapshot(true, false, collectOnce(early));
        for (int count = 0; count < 2 * AccountTable.MAX_EPOCH; count++) {
            table.startSnapshot(true, false, _ -> {}).advance(Integer.MAX_VALUE);
        }
        table.setBalance(table.find(3), 30);
        earlySnapshot.advance(Integer.MAX_VALUE);
        var changed = new HashMap<Long, AccountRecord>();
        table.startSnapshot(true, true, collectOnce(changed)).advance(Integer.MAX_VALUE);
        assertThat(early).isEqualTo(Map.of(2L, new AccountRecord(2, 20, 0, 0)));
        assertThat(changed).isEqualTo(Map.of(2L, new AccountRecord(2, 20, 0, 0), 3L, new AccountRecord(3, 30, 0, 0)));
    }

    @Test
    void rejectsInvalidArguments() {
        var table = new AccountTable(HASHER);
        long slot = table.insert(1, 0, 0, 0);
        assertThatThrownBy(() -> table.insert(1, 0, 0, 0)).hasMessageContaining("number=1 already exists");
        assertThatThrownBy(() -> table.insert(-1, 0, 0, 0)).hasMessageContaining("number=-1");
        assertThatThrownBy(() -> table.setTag(slot, 1 << 24)).hasMessageContaining("tag=16777216");
        assertThatThrownBy(() -> table.setTerms(slot, 0, 16)).hasMessageContaining("state=16");
    }

    private static void flipBit(AccountTable table, long slot, int bit) {
        long[][] records = FieldSupport.extraction().fieldValue("directory.segmentRecords", long[][].class, table);
        records[(int) (slot >>> 32)][(int) slot + bit / Long.SIZE] ^= 1L << (bit % Long.SIZE);
    }

    private static AccountVisitor collectOnce(Map<Long, AccountRecord> visited) {
        return account -> assertThat(visited.put(account.number(), account)).isNull();
    }

    private static boolean advanceAndCheck(PendingSnapshot pending, int slotBudget) {
        boolean isComplete = pending.snapshot.advance(slotBudget);
        if (isComplete) {
            assertThat(pending.visited).isEqualTo(pending.expected);
        }
        return isComplete;
    }

    private static long hashInRandomTables(Map<Long, AccountRecord> model, Random random) {
        List<AccountTable> tables =
                List.of(new AccountTable(HASHER), new AccountTable(HASHER), new AccountTable(HASHER));
        var numbers = new ArrayList<>(model.keySet());
        Collections.shuffle(numbers, random);
        for (long number : numbers) {
            tables.get(random.nextInt(3)).put(model.get(number));
        }
        return tables.stream().mapToLong(AccountTable::getHash).sum();
    }
}
