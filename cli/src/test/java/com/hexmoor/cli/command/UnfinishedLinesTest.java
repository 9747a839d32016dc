package com.hexmoor.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnfinishedLinesTest {
    private record Call(Runnable attemptCheck, CompletableFuture<Result> result) {
        boolean trySend() {
            try {
                attemptCheck.run();
                return true;
            } catch (HexmoorException e) {
                assertThat(e.getCode().getStatus()).isEqualTo(Status.REFUSED);
                failWith(e.getCode());
                return false;
            }
        }

        void failWith(ResultCode code) {
            result.complete(Result.fromFailure(null, code, "failure"));
        }
    }

    private final List<Call> calls = new ArrayList<>();
    private final UnfinishedLines lines = new UnfinishedLines((_, attemptCheck) -> {
        calls.add(new Call(attemptCheck, new CompletableFuture<>()));
        return calls.getLast().result();
    });

    @ParameterizedTest
    @EnumSource(names = {"LEDGER_UNAVAILABLE", "OVERLOADED", "GATEWAY_UNAVAILABLE", "TIMEOUT"})
    void unfinishedLineStopsQueuedAndLaterLinesOfItsLedger(ResultCode code) {
        Call earlier = submitTransfer(1, "USD");
        Call failed = submitTransfer(2, "USD");
        Call queued = submitTransfer(3, "usd");
        assertThat(queued.trySend()).isTrue();

        failed.failWith(code);

        assertThat(earlier.trySend()).isTrue();
        assertThat(queued.trySend()).isFalse();
        assertThat(submitTransfer(4, "USD").trySend()).isFalse();
        assertThat(submitTransfer(5, "EUR").trySend()).isTrue();
    }

    @Test
    void invalidLineStopsNoOther() {
        submitTransfer(1, "USD").failWith(ResultCode.UNBALANCED_LEGS);

        assertThat(submitTransfer(2, "USD").trySend()).isTrue();
    }

    @Test
    void repeatsAreSentOnlyInTheOriginalOrder() {
        submitTransfer(1, "USD").failWith(ResultCode.TIMEOUT);
        assertThat(submitTransfer(2, "USD").trySend()).isFalse();
        assertThat(submitTransfer(2, "USD").trySend()).isFalse();

        Call first = submitTransfer(1, "USD");
        Call second = submitTransfer(2, "USD");
        Call third = submitTransfer(3, "USD");
        assertThat(List.of(first, second, third)).allMatch(Call::trySend);
        first.result().complete(Result.fromOutcome(null, Outcome.COMMITTED, 1, 0));
        second.failWith(ResultCode.OVERLOADED);

        assertThat(third.trySend()).isFalse();
    }

    @Test
    void lineWithTheSameIdAndOtherContentIsNoRepeat() {
        submitTransfer(1, "USD").failWith(ResultCode.OVERLOADED);

        var _ = lines.submitLine(2, Transfer.of(TransferId.of(1), "USD", 1, 2, 99));

        assertThat(calls.getLast().trySend()).as("the line with other content").isFalse();
        assertThat(submitTransfer(1, "usd").trySend()).isTrue();
    }

    @Test
    void linesAboveTheLimitAreDroppedAndStillNotOvertaken() {
        int limit = UnfinishedLines.MAX_LINE_COUNT;
        for (int id = 1; id <= limit + 1; id++) {
            submitTransfer(id, "USD").failWith(ResultCode.OVERLOADED);
        }
        for (int id = 1; id <= limit; id++) {
            Call repeat = submitTransfer(id, "USD");
            assertThat(repeat.trySend()).isTrue();
            repeat.result().complete(Result.fromOutcome(null, Outcome.COMMITTED, id, 0));
        }

        assertThat(submitTransfer(limit + 1, "USD").trySend()).isFalse();
        assertThat(submitTransfer(limit + 2, "USD").trySend()).isFalse();
        assertThat(submitTransfer(limit + 3, "EUR").trySend()).isTrue();
    }

    private Call submitTransfer(long id, String ledger) {
        var _ = lines.submitLine(calls.size() + 1L, Transfer.of(TransferId.of(id), ledger, 1, 2, 1));
        return calls.getLast();
    }
}
