package com.hexmoor.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class LineOrderTest {
    @Test
    void namesALineThatWasOvertakenAndNeverSequenced() {
        var diagnostics = new StringWriter();
        var order = new LineOrder(new PrintWriter(diagnostics));
        order.checkResult(1, Result.fromFailure(TransferId.of(1), ResultCode.LEDGER_UNAVAILABLE, "unavailable"));
        order.checkResult(2, Result.fromOutcome(TransferId.of(2), Outcome.COMMITTED, 10, 0));

        assertThat(diagnostics.toString().lines())
                .containsExactly("warning: line 1 was refused, so line 2 was sequenced before it");
    }

    @Test
    void namesALineWithAnUnknownStatusBeforeASequencedOne() {
        var diagnostics = new StringWriter();
        var order = new LineOrder(new PrintWriter(diagnostics));
        order.checkResult(1, Result.fromFailure(TransferId.of(1), ResultCode.TIMEOUT, "timeout"));
        order.checkResult(2, Result.fromOutcome(TransferId.of(2), Outcome.COMMITTED, 10, 0));

        assertThat(diagnostics.toString().lines())
                .containsExactly("warning: line 1 has an unknown status, so line 2 may have been sequenced before it");
    }

    @Test
    void namesOnlyTheLineThatWasSequencedLate() {
        var diagnostics = new StringWriter();
        var order = new LineOrder(new PrintWriter(diagnostics));
        long[] positions = {10, 14, 11, 12};
        for (int line = 1; line <= positions.length; line++) {
            order.checkResult(line, Result.fromOutcome(TransferId.of(line), Outcome.COMMITTED, positions[line - 1], 0));
        }
        order.checkResult(5, Result.fromOutcome(TransferId.of(1), Outcome.markDuplicate(Outcome.COMMITTED), 10, 0));

        assertThat(diagnostics.toString().lines())
                .containsExactly("warning: line 2 was refused and retried, so line 3 was sequenced before it");
    }
}
