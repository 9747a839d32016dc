package com.hexmoor.server.engine;

import static com.hexmoor.server.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An account with 1 has two credits that wait for another ledger, and then pays 1. */
class WideBoundsTest {
    private static final String PROMISE = "only the credits are undecided";

    private final EngineHarness harness = new EngineHarness(Map.of());

    @Test
    @ExpectedFailure(PROMISE)
    void fundedDebitPassesCreditsWhoseSumOverflows() {
        checkDebitBehindCredits(1L << 62);
    }

    @Test
    void fundedDebitPassesCreditsWhoseSumFits() {
        checkDebitBehindCredits(1L << 61);
    }

    private void checkDebitBehindCredits(long amount) {
        harness.executeSlice(
                List.of(createOpening(1, amount), createOpening(2, amount), createOpening(3, 1), createOpening(4, 0)));
        for (long payer = 1; payer <= 2; payer++) {
            harness.executeSlice(List.of(new Operation()
                    .resetTransfer(0, payer)
                    .addLeg(0, payer, -amount)
                    .addLeg(0, 3, amount)
                    .addLeg(1, 1, -1)
                    .addLeg(1, 2, 1)));
        }

        harness.executeSlice(
                List.of(new Operation().resetTransfer(0, 3).addLeg(0, 3, -1).addLeg(0, 4, 1)));
        for (long nowNanos = 0; nowNanos < 1_000_000_000; nowNanos += 10_000_000) {
            harness.engine.doWork(nowNanos);
        }

        assertThat(harness.engine.getUndecidedCount()).as(PROMISE).isEqualTo(2);
    }
}
