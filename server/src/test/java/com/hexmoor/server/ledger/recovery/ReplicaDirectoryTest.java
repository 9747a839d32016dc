package com.hexmoor.server.ledger.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReplicaDirectoryTest {
    private final ComponentHarness harness = new ComponentHarness(1, Map.of());
    private final ReplicaDirectory directory = new ReplicaDirectory(harness.getDisk(), "USD");

    /** The log may have dropped whatever any generation has reported durable. */
    @Test
    void repeatedRebuildsKeepTheLongestHistory() {
        for (long endPosition : new long[] {100, 900, 50, 60}) {
            writeHistory(endPosition);
            directory.startGeneration();
        }
        assertThat(harness.getDisk().listDirectories("ledgers/USD")).containsExactly("history-1", "history-2");
    }

    @Test
    void rebuildDuringACleanupKeepsTheGenerationThatItReplaces() {
        writeHistory(100);
        directory.startGeneration();
        writeHistory(100);
        Runnable cleanup = directory.takeDeletionTask();
        directory.startGeneration();
        cleanup.run();
        assertThat(harness.getDisk().listDirectories("ledgers/USD")).containsExactly("history-2");
    }

    @Test
    void markerThatACrashLeftUnsyncedIsDurableAfterAStart() {
        for (int seed = 0; seed < 20; seed++) {
            var crashed = new ComponentHarness(seed, Map.of());
            crashed.getDisk().open("ledgers/USD/generation-1").close();
            assertThat(new ReplicaDirectory(crashed.getDisk(), "USD").hasLostMarker())
                    .isFalse();

            crashed.restartAfterPowerLoss();

            assertThat(crashed.getDisk().list("ledgers/USD")).contains("generation-1");
        }
    }

    @Test
    void lostMarkerOfTheNewerGenerationDeletesNoFiles() {
        writeHistory(100);
        directory.startGeneration();
        writeHistory(900);
        harness.getDisk().loseFile("ledgers/USD/generation-2");

        var restarted = new ReplicaDirectory(harness.getDisk(), "USD");
        assertThat(restarted.findFallback(0)).map(Generation::number).contains(2);
        assertThat(restarted.getCurrentGeneration().number()).isEqualTo(3);
        assertThat(restarted.hasLostMarker()).isTrue();
    }

    @Test
    void startOpensTheGenerationThatARebuildHasReturnedTo() {
        writeHistory(100);
        directory.startGeneration();
        directory.adoptGeneration(directory.findFallback(0).orElseThrow(), () -> true);
        harness.restartAfterPowerLoss();

        var restarted = new ReplicaDirectory(harness.getDisk(), "USD");
        assertThat(restarted.getCurrentGeneration().number()).isEqualTo(1);
        assertThat(restarted.hasLostMarker()).isFalse();
    }

    private void writeHistory(long endPosition) {
        var history = new History(harness.getRuntime(), directory.getDirectory(ReplicaPart.HISTORY), 0);
        history.appendMark(new LogCursor(endPosition, 0));
        var isDurable = new AtomicBoolean();
        history.sync(() -> isDurable.set(true));
        harness.runUntil(isDurable::get);
        history.close();
    }
}
