package com.hexmoor.server.ledger.lifecycle;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.ledger.lifecycle.CapacityWarnings.LedgerFigures;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityWarningsTest {
    private static final LedgerFigures HEALTHY = new LedgerFigures("EUR", 50 * SECOND, 0, 2, 0, SECOND, 0, 0);

    private final CapacityWarnings warnings = new CapacityWarnings(true);

    @Test
    void aFillingDiskMattersOnlyWhileNothingIsArchived() {
        assertThat(warnings.listWarnings(List.of(HEALTHY), 2, 0.5)).isEmpty();
        assertThat(new CapacityWarnings(false).listWarnings(List.of(HEALTHY), 8, 0.5))
                .isEmpty();
        assertThat(new CapacityWarnings(false).listWarnings(List.of(HEALTHY), 2, 0.5))
                .containsExactly("its disk will be full in 2.0 days unless archive_url is set");
        assertThat(warnings.listWarnings(
                        List.of(HEALTHY, new LedgerFigures("USD", 200 * SECOND, 0, 0, 0, 0, 0, 0)), 2, 0))
                .containsExactly(
                        "the archive lags, so the backup ages and the disk grows: USD",
                        "its disk will be full in 2.0 days unless the archive catches up");
    }

    @Test
    void missingConfirmationIsNotReportedAsArchiveLag() {
        assertThat(warnings.listWarnings(List.of(new LedgerFigures("USD", 0, 90 * SECOND, 0, 0, 0, 0, 0)), 2, 0))
                .satisfiesExactly(
                        warning -> assertThat(warning).startsWith("uploaded segments wait"),
                        warning ->
                                assertThat(warning).endsWith("2.0 days unless a second replica confirms its segments"));
    }

    @Test
    void coldChecksAreJudgedByTheLastSample() {
        assertThat(sampleChecks(0, 0)).isEmpty();
        assertThat(sampleChecks(5000, 1_000_000)).isEmpty();
        assertThat(sampleChecks(25_000, 1_100_000))
                .singleElement()
                .asString()
                .startsWith("over a tenth")
                .endsWith(": USD");
        assertThat(sampleChecks(25_500, 1_100_500)).isEmpty();
    }

    @Test
    void namesDamageStalledChecksAndAFullHeap() {
        assertThat(warnings.listWarnings(List.of(new LedgerFigures("USD", 0, 0, 0, 1, 6 * SECOND, 0, 0)), 100, 0.85))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("damaged objects"),
                        warning -> assertThat(warning).contains("has waited over 5 s"),
                        warning -> assertThat(warning).startsWith("accounts take 85%"));
    }

    @Test
    void warnsOfABackupThatIsOverAMinuteOld() {
        assertThat(warnings.listWarnings(List.of(new LedgerFigures("USD", 90 * SECOND, 0, 0, 0, 0, 0, 0)), 100, 0))
                .as("the warnings about a backup that is 90 s old")
                .anyMatch(warning -> warning.startsWith("the archive lags"));
    }

    @Test
    void accountHeapPercentIsParsedFromItsWarning() {
        assertThat(CapacityWarnings.parseAccountHeapPercent(warnings.listWarnings(List.of(HEALTHY), 100, 1.01)))
                .isEqualTo(101);
    }

    private List<String> sampleChecks(long checkCount, long decidedCount) {
        List<LedgerFigures> ledgers =
                List.of(HEALTHY, new LedgerFigures("USD", 0, 0, 0, 0, 0, checkCount, decidedCount));
        warnings.addSample(ledgers);
        return warnings.listWarnings(ledgers, 100, 0);
    }
}
