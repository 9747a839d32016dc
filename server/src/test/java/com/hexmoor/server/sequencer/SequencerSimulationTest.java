package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.EUR;
import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded faults on the sequencer group alone, at a much higher rate than a whole cluster allows. The properties
 * sequencer.firstSeed and sequencer.seedCount select other seeds.
 */
class SequencerSimulationTest {
    private static final int STEP_COUNT = 150;

    @Test
    void keepsEveryAcknowledgedChunk() {
        runSeeds(_ -> {});
    }

    @Test
    void publishesOneLogDespiteStaleMisplacedAndDamagedFiles() {
        runSeeds(Run::injectFileFault);
    }

    private static void runSeeds(Consumer<Run> injectExtraFault) {
        long firstSeed = Long.getLong("sequencer.firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Long.getLong("sequencer.seedCount", 200))
                .parallel()
                .forEach(seed -> {
                    try {
                        new Run(seed).run(injectExtraFault);
                    } catch (RuntimeException | AssertionError failure) {
                        throw new AssertionError("seed=" + seed + " failed", failure);
                    }
                });
    }

    private static final class Run {
        private static final int NONE = -1;

        private final SplittableRandom random;
        private final SequencerGroup group;
        private final SimulatedDisk[] oldDisks = new SimulatedDisk[3];
        private final LogCursor[] durableCursors = {LogCursor.START, LogCursor.START};

        /** For each sequencer and path, the distinct contents that the file has had. */
        private final List<Map<String, List<byte[]>>> fileVersions =
                List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());

        /** The sequencer that has lost data and not yet recovered; the rule tolerates one at a time. */
        private int damagedSequencer = NONE;

        Run(long seed) {
            random = new SplittableRandom(seed);
            group = new SequencerGroup(
                    seed,
                    Map.of(
                            "chunk_copy_min_bytes", seed % 2 == 0 ? "1" : "8192",
                            "log_segment_bytes", Integer.toString(random.nextInt(256, 4000)),
                            "log_cache_bytes", Integer.toString(random.nextInt(4000)),
                            "slice_max_bytes", Integer.toString(random.nextInt(1, 4000))));
            group.cluster.getNetwork().setMeanLatencyNanos(random.nextLong(MILLISECOND / 10, 5 * MILLISECOND));
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                group.getMachine(sequencer).setTaskDelayNanos(random.nextLong(MILLISECOND / 10, 10 * MILLISECOND));
                oldDisks[sequencer] = group.getMachine(sequencer).getDisk().copy();
            }
        }

        void run(Consumer<Run> injectExtraFault) {
            for (int step = 0; step < STEP_COUNT; step++) {
                for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
                    submitWork();
                    group.scheduler.runFor(random.nextLong(random.nextInt(4) == 0 ? 200 * MILLISECOND : MILLISECOND));
                }
                injectFault(random.nextInt(3));
                injectExtraFault.accept(this);
            }
            healAll();
            // A graceful stop may still have been under way.
            group.scheduler.runFor(SECOND);
            healAll();
            group.waitUntilPlaced();
            group.waitUntilReady();
            reportDurable();
            group.scheduler.runFor(20 * SECOND);
            group.waitUntilReady();
            group.checkAcknowledgements();
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                group.checkSlices(sequencer, USD, durableCursors[USD]);
                group.checkSlices(sequencer, EUR, durableCursors[EUR]);
            }
        }

        private void submitWork() {
            int ledger = random.nextInt(20) == 0 ? EUR : USD;
            int transferCount = random.nextInt(1, 12);
            group.runOnGateway(random.nextInt(2), gateway -> gateway.appendTransfers(ledger, transferCount));
            long acknowledged = group.gateways.stream()
                    .mapToLong(TestGateway::getLastPlacedPosition)
                    .max()
                    .orElseThrow();
            group.runOnGateway(
                    random.nextInt(2),
                    gateway -> gateway.client.requestReadPosition(position -> {
                        if (position != SequencerClient.NO_POSITION) {
                            assertThat(position).as("read position").isGreaterThanOrEqualTo(acknowledged);
                        }
                    }));
        }

        private void injectFault(int sequencer) {
            SimulatedMachine machine = group.getMachine(sequencer);
            if (damagedSequencer != NONE && group.isReady(damagedSequencer)) {
                damagedSequencer = NONE;
            }
            switch (random.nextInt(24)) {
                case 0 -> stop(sequencer, false);
                case 1 -> stop(sequencer, true);
                case 2 -> List.of(0, 1, 2).forEach(each -> stop(each, true));
                case 3, 4 -> damageDisk(sequencer);
                case 5 -> oldDisks[sequencer] = machine.getDisk().copy();
                case 6 -> runIfActive(machine, machine::pause);
                case 7 -> runIfActive(machine, machine::shutDown);
                case 8, 9 -> group.cluster.getNetwork().block(sequencer, (sequencer + random.nextInt(1, 3)) % 3);
                case 10 -> group.cluster.getNetwork().isolate(sequencer);
                case 11 -> group.cluster.getNetwork().resetLinks(sequencer, 0.5);
                case 12 -> machine.setClockOffsetMillis(random.nextLong(-60_000, 60_000));
                case 13 -> machine.getDisk().crashAfterOperations(random.nextInt(20));
                case 14, 15 -> {
                    durableCursors[random.nextInt(8) == 0 ? EUR : USD] = group.publishedLog.getEnd();
                    reportDurable();
                }
                case 16, 17, 18 -> restartSequencer(sequencer);
                default -> healAll();
            }
        }

        private void damageDisk(int sequencer) {
            if (damagedSequencer != NONE && damagedSequencer != sequencer) {
                return;
            }
            stop(sequencer, random.nextBoolean());
            damagedSequencer = sequencer;
            SimulatedMachine machine = group.getMachine(sequencer);
            SimulatedDisk disk = machine.getDisk();
            disk.cancelPendingFaults();
            List<String> paths = disk.listPaths();
            String path = paths.isEmpty() ? "log/term" : paths.get(random.nextInt(paths.size()));
            int size = paths.isEmpty() ? 0 : disk.getSize(path);
            switch (size == 0 ? 0 : random.nextInt(5)) {
                case 0 -> machine.setDisk(new SimulatedDisk(random.split()));
                case 1 -> machine.setDisk(oldDisks[sequencer].copy());
                case 2 -> disk.open(path).truncate(random.nextInt(size));
                case 3 -> disk.delete(path);
                default -> disk.flipBit(path, random.nextInt(size), random.nextInt(8));
            }
            restartSequencer(sequencer);
        }

        private void injectFileFault() {
            recordFileVersions();
            int sequencer = damagedSequencer == NONE ? random.nextInt(3) : damagedSequencer;
            switch (random.nextInt(24)) {
                case 0 -> rollBackSegmentOfDeposedLeader();
                case 1, 2 -> {
                    stop(sequencer, random.nextBoolean());
                    damageSegment(sequencer);
                    restartSequencer(sequencer);
                }
                case 3 -> damageSegmentWhilePeerLags();
                default -> {}
            }
        }

        private void recordFileVersions() {
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                for (String path : group.listSegments(sequencer)) {
                    byte[] content = group.getMachine(sequencer).getDisk().readFile(path);
                    List<byte[]> versions = fileVersions.get(sequencer).computeIfAbsent(path, _ -> new ArrayList<>());
                    if (versions.isEmpty() || !Arrays.equals(versions.getLast(), content)) {
                        versions.add(content);
                    }
                }
            }
        }

        /** Ends all faults, and returns the leader once every sequencer is ready. */
        private int recoverGroup() {
            healAll();
            // A graceful stop may still have been under way.
            group.scheduler.runFor(SECOND);
            healAll();
            group.waitUntil(
                    "a ready group has a leader",
                    () -> group.findLeader() != SequencerGroup.NO_LEADER
                            && IntStream.range(0, 3).allMatch(group::isReady));
            damagedSequencer = NONE;
            return group.findLeader();
        }

        /** The file returns to the version with the entries that the next leader has replaced. */
        private void rollBackSegmentOfDeposedLeader() {
            int leader = recoverGroup();
            SimulatedDisk disk = group.getMachine(leader).getDisk();
            String path = group.listSegments(leader).getLast();
            group.cluster.getNetwork().block(leader, (leader + 1) % 3);
            group.cluster.getNetwork().block(leader, (leader + 2) % 3);
            submitBatches();
            byte[] staleContent = disk.readFile(path);
            group.scheduler.runFor(SECOND / 2);
            recoverGroup();
            submitBatches();
            stop(leader, random.nextBoolean());
            damagedSequencer = leader;
            disk.replaceFile(path, staleContent);
            restartSequencer(leader);
        }

        private void damageSegmentWhilePeerLags() {
            int leader = recoverGroup();
            int sequencer = (leader + random.nextInt(1, 3)) % 3;
            group.cluster.getNetwork().block(leader, 3 - leader - sequencer);
            submitBatches();
            int eventCount = group.cluster.getLogEvents().size();
            damageSegment(sequencer);
            group.publishedLog.batches.descendingMap().values().stream()
                    .limit(10)
                    .toList()
                    .forEach(batch -> {
                        group.requestSlice(sequencer, USD, batch.start(), Integer.MAX_VALUE);
                        group.scheduler.runFor(5 * MILLISECOND);
                    });
            // Readiness says nothing about damage that no read has found, but a start reads every file.
            if (group.cluster.getLogEvents().stream()
                    .skip(eventCount)
                    .noneMatch(event -> event.name().equals("log_segment_damaged"))) {
                stop(sequencer, false);
                restartSequencer(sequencer);
            } else if (group.scheduler.runUntil(() -> group.isReady(sequencer), SECOND)) {
                // The repaired file may now be the only copy of the newest entries.
                damagedSequencer = NONE;
                stop(sequencer, true);
                damageDisk(leader);
            }
        }

        private void submitBatches() {
            for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
                submitWork();
                group.scheduler.runFor(10 * MILLISECOND);
            }
        }

        /** Prefers the newest segments, which have had uncommitted entries most recently. */
        private void damageSegment(int sequencer) {
            recordFileVersions();
            SimulatedDisk disk = group.getMachine(sequencer).getDisk();
            List<String> paths = group.listSegments(sequencer).reversed().stream()
                    .filter(path -> disk.getSize(path) > 0)
                    .toList();
            if (paths.isEmpty()) {
                return;
            }
            damagedSequencer = sequencer;
            disk.cancelPendingFaults();
            String path = paths.get(random.nextInt(Math.min(paths.size(), 1 << random.nextInt(5))));
            List<byte[]> versions = fileVersions.get(sequencer).get(path);
            switch (random.nextInt(8)) {
                case 0 -> overwriteFile(disk, path, disk.readFile(paths.get(random.nextInt(paths.size()))));
                case 1 -> {
                    byte[] content = disk.readFile(path);
                    Arrays.fill(content, 0, Math.min(content.length, random.nextBoolean() ? 32 : 512), (byte) 0);
                    overwriteFile(disk, path, content);
                }
                case 2 -> disk.makeSectorUnreadable(path, random.nextInt(disk.getSize(path)));
                case 3 -> disk.flipBit(path, random.nextInt(disk.getSize(path)), random.nextInt(8));
                default -> overwriteFile(disk, path, versions.get(random.nextInt(versions.size())));
            }
        }

        /** Changes the file in place, so that a running process sees it too. */
        private static void overwriteFile(SimulatedDisk disk, String path, byte[] content) {
            try (DiskFile file = disk.open(path)) {
                file.write(0, content, 0, content.length);
            }
            disk.truncateFile(path, content.length);
        }

        private void reportDurable() {
            for (int ledger = 0; ledger < durableCursors.length; ledger++) {
                group.reportDurable(ledger, durableCursors[ledger].position(), 3);
            }
        }

        private void stop(int sequencer, boolean losesPower) {
            SimulatedMachine machine = group.getMachine(sequencer);
            if (machine.getProcess() == null) {
                return;
            }
            if (losesPower) {
                machine.losePower();
            } else {
                machine.crash();
            }
        }

        private void restartSequencer(int sequencer) {
            SimulatedMachine machine = group.getMachine(sequencer);
            if (machine.getProcess() == null) {
                group.start(sequencer);
            } else if (!machine.isActive()) {
                machine.resume();
            }
        }

        private void healAll() {
            group.cluster.getNetwork().heal();
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                group.getMachine(sequencer).getDisk().cancelPendingFaults();
                restartSequencer(sequencer);
            }
        }

        private static void runIfActive(SimulatedMachine machine, Runnable fault) {
            if (machine.isActive()) {
                fault.run();
            }
        }
    }
}
