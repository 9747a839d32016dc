package com.hexmoor.server.ledger.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointStoreTest {
    private static final String DIRECTORY = "USD/checkpoints";

    /** A store and the expected accounts of each checkpoint, whose metadata is its index. */
    private static final class Fixture {
        final ComponentHarness harness;
        final Random random;
        final List<Map<Long, AccountRecord>> versions = new ArrayList<>();
        CheckpointStore store;
        int durableCount;

        Fixture(long seed) {
            harness = new ComponentHarness(seed, Map.of());
            random = new Random(seed);
            store = new CheckpointStore(harness.getRuntime(), DIRECTORY);
        }

        void startCheckpoint(boolean isFull, int changeCount) {
            var changes = new HashMap<Long, AccountRecord>();
            for (int index = 0; index < changeCount; index++) {
                long limit = random.nextBoolean() ? 0 : random.nextLong() >>> 1;
                long number = Long.MAX_VALUE / 399 * random.nextInt(400);
                var account =
                        new AccountRecord(number, random.nextLong() >> random.nextInt(64), limit, random.nextInt(3));
                changes.put(
                        number,
                        index % 5 != 1
                                ? account
                                : account.withHolds(limit, number).withTerms(limit, Operation.STATE_BLOCKED));
            }
            var accounts = new HashMap<>(versions.isEmpty() ? Map.<Long, AccountRecord>of() : versions.getLast());
            accounts.putAll(changes);
            versions.add(accounts);
            CheckpointStore.Writer writer = store.startCheckpoint(isFull, accounts.size());
            List<AccountVisitor> visitors = List.of(writer.createVisitor(), writer.createVisitor());
            (isFull ? accounts : changes).forEach((_, account) -> {
                visitors.get(random.nextInt(2)).visitAccount(account);
                writer.flush();
            });
            writer.commit(new byte[] {(byte) (versions.size() - 1)}, () -> durableCount = versions.size());
        }

        void writeCheckpoint(boolean isFull, int changeCount) {
            startCheckpoint(isFull, changeCount);
            harness.runUntil(() -> durableCount == versions.size());
        }

        /** Checks that the disk holds the last durable checkpoint or the one in progress, and continues from it. */
        void reloadAndCheck() {
            store = new CheckpointStore(harness.getRuntime(), DIRECTORY);
            var loaded = new HashMap<Long, AccountRecord>();
            byte[] metadata = store.load(account -> loaded.put(account.number(), account));
            int loadedCount = metadata == null ? 0 : metadata[0] + 1;
            assertThat(loadedCount).isBetween(durableCount, versions.size());
            assertThat(loaded).isEqualTo(loadedCount == 0 ? Map.of() : versions.get(loadedCount - 1));
            assertThat(store.readAccountCount()).isEqualTo(loaded.size());
            versions.subList(loadedCount, versions.size()).clear();
            durableCount = loadedCount;
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void survivesPowerLossAtEveryDiskOperation(long seed) {
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount++) {
            var fixture = new Fixture(seed);
            fixture.harness.getDisk().crashAfterOperations(operationCount);
            for (int round = 0; round < 6 && fixture.harness.getMachine().isActive(); round++) {
                fixture.writeCheckpoint(fixture.store.needsFullCheckpoint(), 120);
            }
            hasCrashed = !fixture.harness.getMachine().isActive();
            if (seed % 2 == 0) {
                // What a restarted process has loaded must also survive a later power loss.
                fixture.harness.restartAfterCrash();
                fixture.reloadAndCheck();
            }
            fixture.harness.restartAfterPowerLoss();
            fixture.reloadAndCheck();
            fixture.writeCheckpoint(fixture.store.needsFullCheckpoint(), 10);
            fixture.harness.restartAfterPowerLoss();
            fixture.reloadAndCheck();
        }
    }

    @Test
    void fullCheckpointReplacesIncrementsThatOutweighIt() {
        var fixture = new Fixture(1);
        assertThat(fixture.store.needsFullCheckpoint()).isTrue();
        fixture.writeCheckpoint(true, 100);
        fixture.writeCheckpoint(false, 10);
        assertThat(fixture.store.needsFullCheckpoint()).isFalse();
        fixture.writeCheckpoint(false, 300);
        assertThat(fixture.store.needsFullCheckpoint()).isTrue();
        fixture.writeCheckpoint(true, 0);
        assertThat(fixture.harness.getDisk().list(DIRECTORY)).containsExactly("0000000000000004.full");
    }

    @Test
    void detectsFlippedBitAtEveryOffset() {
        var fixture = new Fixture(2);
        fixture.writeCheckpoint(true, 10);
        fixture.writeCheckpoint(false, 3);
        var disk = fixture.harness.getDisk();
        for (String path : disk.listPaths()) {
            for (int offset = 0; offset < disk.getSize(path); offset++) {
                disk.flipBit(path, offset, offset % 8);
                assertThatThrownBy(fixture::reloadAndCheck).isInstanceOf(CorruptDataException.class);
                disk.flipBit(path, offset, offset % 8);
            }
        }
        fixture.reloadAndCheck();
    }

    @Test
    void detectsMissingPredecessor() {
        for (int deletedIndex = 0; deletedIndex < 2; deletedIndex++) {
            var fixture = new Fixture(3);
            fixture.writeCheckpoint(true, 100);
            fixture.writeCheckpoint(false, 3);
            fixture.writeCheckpoint(false, 3);
            var disk = fixture.harness.getDisk();
            disk.delete(disk.listPaths().get(deletedIndex));
            assertThatThrownBy(fixture::reloadAndCheck).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void detectsCheckpointOfAnotherLedger() {
        var fixture = new Fixture(3);
        fixture.writeCheckpoint(true, 100);
        var disk = fixture.harness.getDisk();
        String path = disk.listPaths().getFirst();
        disk.link(path, path.replace("USD", "EUR"));
        var other = new CheckpointStore(fixture.harness.getRuntime(), DIRECTORY.replace("USD", "EUR"));
        assertThatThrownBy(() -> other.load(_ -> {})).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void detectsFileOfAnotherChain(int replacedIndex) {
        List<Fixture> fixtures = List.of(new Fixture(3), new Fixture(4));
        for (Fixture fixture : fixtures) {
            fixture.writeCheckpoint(true, 100);
            fixture.writeCheckpoint(false, 3);
            fixture.writeCheckpoint(false, 3);
        }
        var disk = fixtures.getFirst().harness.getDisk();
        String path = disk.listPaths().get(replacedIndex);
        disk.replaceFile(path, fixtures.getLast().harness.getDisk().readFile(path));
        assertThatThrownBy(fixtures.getFirst()::reloadAndCheck).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotRefusesALostOrCutFileUntilAFullCheckpointReplacesIt(boolean isLost) {
        var fixture = new Fixture(3);
        fixture.writeCheckpoint(true, 100);
        fixture.writeCheckpoint(false, 3);
        var disk = fixture.harness.getDisk();
        if (isLost) {
            disk.loseFile(disk.listPaths().getFirst());
        } else {
            disk.truncateFile(disk.listPaths().getFirst(), 0);
        }
        assertThatThrownBy(fixture.store::openSnapshotFiles).isInstanceOf(CorruptDataException.class);
        fixture.writeCheckpoint(fixture.store.needsFullCheckpoint(), 0);
        assertThat(fixture.store.openSnapshotFiles()).hasSize(1);
        fixture.reloadAndCheck();
    }

    @Test
    void abandonedIncrementIsFollowedByAFullCheckpoint() {
        var fixture = new Fixture(4);
        fixture.writeCheckpoint(true, 100);
        fixture.store.startCheckpoint(false).abandon();
        fixture.harness.runFor(Scheduler.SECOND);
        assertThat(fixture.harness.getDisk().listPaths()).hasSize(1);
        assertThat(fixture.store.needsFullCheckpoint()).isTrue();
        fixture.writeCheckpoint(true, 3);
        assertThat(fixture.store.needsFullCheckpoint()).isFalse();
        fixture.reloadAndCheck();
    }

    @Test
    void loadsOnlyTheEvictedBatchesOfTheNewestFile() {
        var fixture = new Fixture(4);
        for (byte index = 0; index < 2; index++) {
            CheckpointStore.Writer writer = fixture.store.startCheckpoint(index == 0);
            writer.addEvictedBatch(new ByteReader(new byte[] {index}));
            writer.commit(new byte[0], () -> {});
            fixture.harness.runFor(Scheduler.SECOND);
        }
        var store = new CheckpointStore(fixture.harness.getRuntime(), DIRECTORY);
        store.load(_ -> {});
        var batches = new ArrayList<Integer>();
        store.visitEvictedBatches(batch -> batches.add(batch.readByte()));
        assertThat(batches).containsExactly(1);
    }

    @Test
    void closeAbandonsQueuedCommit() {
        var fixture = new Fixture(4);
        fixture.startCheckpoint(true, 100);
        fixture.store.close();
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.durableCount).isZero();
        assertThat(fixture.harness.getDisk().listPaths()).isEmpty();
    }

    @Test
    void reportsBacklogUntilBlocksAreWritten() {
        var fixture = new Fixture(5);
        CheckpointStore.Writer writer = fixture.store.startCheckpoint(true);
        AccountVisitor visitor = writer.createVisitor();
        LongStream.range(0, 10_000).forEach(number -> visitor.visitAccount(new AccountRecord(number, number, 0, 0)));
        writer.flush();
        assertThat(writer.isBacklogged()).isTrue();
        fixture.harness.runUntil(() -> !writer.isBacklogged());
    }
}
