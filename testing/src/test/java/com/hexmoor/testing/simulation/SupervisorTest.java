package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which snapshots excuse a rebuild of an undamaged replica. */
class SupervisorTest {
    private final DamageCluster cluster = new DamageCluster(Map.of());
    private final Supervisor supervisor = new Supervisor(cluster.context);
    private final SimulatedMachine diverged = cluster.replicas.get(0);
    private final SimulatedMachine sibling = cluster.replicas.get(1);
    private final SimulatedMachine receiver = cluster.replicas.get(2);

    @BeforeEach
    void markDiverged() {
        supervisor.markDiverged(diverged, 0);
    }

    @Test
    void diskOfAnAbandonedLogExcusesOnlyRebuildsOfItsNodeAndPeriod() {
        long startNanos = cluster.context.getScheduler().getNowNanos();
        logOutvotedRebuild();
        supervisor.markStalePeriod(sibling, startNanos);
        assertThatThrownBy(supervisor::checkRebuilds).hasMessageContaining("replicas agree without rebuilding");

        supervisor.markStalePeriod(receiver, startNanos);
        supervisor.checkRebuilds();

        cluster.context.getScheduler().runFor(1);
        logOutvotedRebuild();
        assertThatThrownBy(supervisor::checkRebuilds).hasMessageContaining("replicas agree without rebuilding");
    }

    @Test
    void diskOfAnAbandonedLogExcusesNoOtherCause() {
        logRebuild();
        supervisor.markStalePeriod(receiver, cluster.context.getScheduler().getNowNanos());

        assertThatThrownBy(supervisor::checkRebuilds).hasMessageContaining("replicas agree without rebuilding");
    }

    @Test
    void diskOfAnAbandonedLogExcusesNothingAfterASnapshot() {
        logSnapshot(receiver, sibling);
        logOutvotedRebuild();
        supervisor.markStalePeriod(receiver, cluster.context.getScheduler().getNowNanos());

        assertThatThrownBy(supervisor::checkRebuilds).hasMessageContaining("replicas agree without rebuilding");
    }

    @Test
    void snapshotOfAHealthyCopyExcusesNoRebuild() {
        logSnapshot(receiver, diverged);
        logSnapshot(receiver, sibling);
        logRebuild();

        assertThatThrownBy(supervisor::checkRebuilds).hasMessageContaining("replicas agree without rebuilding");
    }

    @Test
    void snapshotThatOriginatesFromTheDivergedCopyExcusesARebuild() {
        logSnapshot(sibling, diverged);
        logSnapshot(receiver, sibling);
        logRebuild();

        assertThatCode(supervisor::checkRebuilds).doesNotThrowAnyException();
    }

    private void logSnapshot(SimulatedMachine target, SimulatedMachine source) {
        logEvent(
                target,
                "snapshot_copied",
                "ledger",
                "USD",
                "sources",
                source.getConfig().id());
        logEvent(target, "snapshot_installed", "ledger", "USD");
    }

    private void logOutvotedRebuild() {
        logEvent(
                receiver,
                "replica_rebuilding",
                "ledger",
                "USD",
                "cause",
                "its outcomes conflict with those of two other replicas");
    }

    private void logRebuild() {
        logEvent(receiver, "replica_rebuilding", "ledger", "USD", "cause", "its history has another outcome");
    }

    private void logEvent(SimulatedMachine machine, String name, String... fields) {
        long nowNanos = cluster.context.getScheduler().getNowNanos();
        cluster.context
                .getCluster()
                .getLogEvents()
                .add(new LogEvent(nowNanos, machine.getConfig().index(), Level.INFO, name, List.of(fields)));
    }
}
