package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClaimDigestsTest {
    private final IdIndexFixture fixture =
            new IdIndexFixture(1, 64 << 10, Map.of("id_partition_positions", "1000", "archive_url", "file:/archive"));

    @Test
    void unorderedIdsNeedNoRecordAfterMergesAndAPowerLoss() {
        addArchivedIds(IdPattern.RANDOM, 20);
        assertThat(fixture.listFiles(DigestFile.SUFFIX)).hasSizeBetween(1, 8);
        fixture.restartAfterPowerLoss();
        long readCount = fixture.recordReadCount;

        fixture.checkLookups(7);

        // The fixture keeps the last 20 records in memory.
        assertThat(fixture.recordReadCount - readCount).isLessThanOrEqualTo(3);
    }

    @Test
    void anotherIdWithTheSameKeyIsFreshWithoutARecord() {
        addArchivedIds(IdPattern.RANDOM, 2);
        IdKey used = fixture.log.getFirst();
        long readCount = fixture.recordReadCount;

        fixture.submit(new IdKey(used.hash(), used.space(), used.high(), used.low() + 1));

        assertThat(fixture.pendingPositions).hasSize(1);
        fixture.awaitChecks();
        assertThat(fixture.recordReadCount).isEqualTo(readCount);
    }

    @Test
    void orderedIdsGetNoDigests() {
        addArchivedIds(IdPattern.COUNTER, 5);
        assertThat(fixture.listFiles(DigestFile.SUFFIX)).isEmpty();
        assertThat(fixture.index.pollStatus().lacksDigests()).isFalse();
    }

    @Test
    void missingDigestsAreReportedUntilTheirRecordsReturn() {
        fixture.lostPosition = 100;
        addArchivedIds(IdPattern.RANDOM, 2);
        assertThat(fixture.index.pollStatus().lacksDigests()).isTrue();
        assertThat(fixture.listFiles(".partial")).isEmpty();

        fixture.lostPosition = 0;
        fixture.harness.runFor(40 * Scheduler.SECOND);

        assertThat(fixture.index.pollStatus().lacksDigests()).isFalse();
    }

    @Test
    void damageIsFoundByTheScrubAndInACopy() {
        addArchivedIds(IdPattern.RANDOM, 1);
        String path = fixture.listFiles(DigestFile.SUFFIX).getFirst();
        DiskFile copy = fixture.harness.getDisk().open(path);
        IdFileVerifier.verifyFile(copy, path);

        fixture.harness.getDisk().flipBit(path, 3000, 0);

        assertThatThrownBy(() -> IdFileVerifier.verifyFile(copy, path)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> fixture.harness.runFor(600 * Scheduler.SECOND))
                .hasMessageContaining(DigestFile.SUFFIX);
    }

    @Test
    void anIdThatLooksOrderedUntilItsPartitionIsSealedStaysInTheGatewaysIntervals() {
        fixture.submitSteadily(IdPattern.COUNTER, 100);
        fixture.completeCheckpoint();
        fixture.runArchiveRounds(true);
        assertThat(fixture.listFiles(DigestFile.SUFFIX)).isEmpty();
        addArchivedIds(IdPattern.RANDOM, 3);
        assertThat(fixture.listFiles(".partition")).isEmpty();
        fixture.restartAfterPowerLoss();

        fixture.harness.runUntil(() -> fixture.index.pollArchivedIntervals().position() > 0);
        IdIntervals lookedUp = fixture.index.pollArchivedIntervals().orderedIntervals();
        assertThat(fixture.log)
                .filteredOn(key ->
                        lookedUp.contains(IdKey.getDomain(key.space(), key.high(), key.low()), key.high(), key.low()))
                .isEqualTo(fixture.log.subList(0, 100));
    }

    @Test
    void derivationsThatDifferLeaveNoFile() {
        fixture.hasUnstableOutcomes = true;
        assertThatThrownBy(() -> addArchivedIds(IdPattern.RANDOM, 1)).hasMessageContaining("has entryHash");
        assertThat(fixture.listFiles(DigestFile.SUFFIX)).isEmpty();
    }

    /** The restart opens the files as the receiver of a snapshot does. Their source has twice derived another outcome than the records have. */
    @Test
    void copyDoesNotInheritAWrongDigest() {
        requireRecordOutcomeAfterRestart(Outcome.EXPIRED);
    }

    @Test
    void copyHasTheOutcomeOfACorrectDigest() {
        requireRecordOutcomeAfterRestart(Outcome.COMMITTED);
    }

    @Test
    void inheritedDigestsStayUnusedAfterARestartAndOwnOnesAreKept() {
        addArchivedIds(IdPattern.RANDOM, 2);
        List<String> inheritedPaths = fixture.listFiles(DigestFile.SUFFIX);
        InheritedDigests.markFiles(fixture.harness.getDisk(), IdIndexFixture.DIRECTORY);
        fixture.lostPosition = 100;
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            fixture.restartAfterPowerLoss();
            fixture.harness.runFor(10 * Scheduler.SECOND);
            assertThat(fixture.archivedOutcomes.applyAsInt(1)).isEqualTo(Outcome.UNDECIDED);
            assertThat(fixture.index.pollStatus().lacksDigests()).isTrue();
        }

        fixture.lostPosition = 0;
        fixture.harness.runFor(40 * Scheduler.SECOND);
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();

        assertThat(fixture.archivedOutcomes.applyAsInt(1)).isEqualTo(Outcome.COMMITTED);
        assertThat(fixture.listFiles(DigestFile.SUFFIX)).doesNotContainAnyElementsOf(inheritedPaths);
        assertThat(fixture.listFiles(".inherited")).isEmpty();
    }

    private void requireRecordOutcomeAfterRestart(int derivedOutcome) {
        fixture.recordOutcome = derivedOutcome;
        addArchivedIds(IdPattern.RANDOM, 2);
        fixture.completeCheckpoint();
        fixture.recordOutcome = Outcome.COMMITTED;
        InheritedDigests.markFiles(fixture.harness.getDisk(), IdIndexFixture.DIRECTORY);
        fixture.restartAfterPowerLoss();
        fixture.harness.runFor(600 * Scheduler.SECOND);

        assertThat(fixture.archivedOutcomes.applyAsInt(1))
                .as("the outcome in an inherited digest")
                .isEqualTo(Outcome.COMMITTED);
    }

    private void addArchivedIds(IdPattern pattern, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            fixture.submitSteadily(pattern, 500);
            fixture.completeCheckpoint();
            fixture.runArchiveRounds(true);
        }
    }
}
