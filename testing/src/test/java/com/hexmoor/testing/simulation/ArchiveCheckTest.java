package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.LogEvent;
import java.lang.System.Logger.Level;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveCheckTest {
    @ParameterizedTest
    @CsvSource({
        "20, USD, 16, it is not a successor of the committed root, true",
        "9,  USD, 16, it is not a successor of the committed root, false",
        "20, EUR, 16, it is not a successor of the committed root, false",
        "20, USD, 15, it is not a successor of the committed root, false",
        "20, USD, 16, a segment differs, false"
    })
    void lostTreeExplainsOnlyALaterRejectionOfItsReplacement(
            long timeNanos, String ledgerCode, long generation, String cause, boolean isExplained) {
        var loss = new LogEvent(10, 0, Level.ERROR, "archive_tree_lost", List.of("key", formatRootKey("USD", 15)));
        String message =
                "root=%s of proposer=a is rejected: %s".formatted(formatRootKey(ledgerCode, generation), cause);
        var conflict = new LogEvent(
                timeNanos, 1, Level.WARNING, "archive_conflict", List.of("ledger", ledgerCode, "cause", message));

        assertThat(ArchiveCheck.explainsConflict(loss, conflict)).isEqualTo(isExplained);
    }

    private static String formatRootKey(String ledgerCode, long generation) {
        return "ledgers/%s/roots/%016x-%016x-%064x".formatted(ledgerCode, generation, 100, 0);
    }
}
