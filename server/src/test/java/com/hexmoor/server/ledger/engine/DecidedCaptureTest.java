package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DecidedCaptureTest {
    private final EngineHarness harness = new EngineHarness(Map.of());

    /** Account 1 has only unordered legs, and account 2 a queue with committed amounts before and after its entry. */
    @Test
    void captureOmitsExactlyTheOperationsThatWereUndecidedAtItsStart() {
        harness.executeSlice(List.of(createOpening(1, 1000), createOpening(2, 10), createOpening(3, 1000)));
        harness.executeSlice(
                List.of(
                        createExchange(4, 100),
                        createExchange(5, 200),
                        createPayment(6, 3, 2, 1),
                        createPayment(7, 2, 3, 300),
                        createPayment(8, 3, 2, 2)),
                5);
        var balances = new HashMap<Long, Long>();
        var undecidedPositions = new ArrayList<long[]>();

        harness.engine
                .getReads()
                .captureDecidedAccounts(
                        account -> balances.put(account.number(), account.balance()), undecidedPositions::add);
        harness.executeSlice(List.of(createExchange(9, 50), createPayment(10, 1, 3, 4)), 4);
        harness.engine.doWork(0);

        assertThat(undecidedPositions).containsExactly(new long[] {4, 7});
        assertThat(balances).isEqualTo(Map.of(1L, 800L, 2L, 213L, 3L, 997L));
    }

    private static Operation createPayment(long id, long payer, long payee, long amount) {
        return new Operation().resetTransfer(0, id).addLeg(0, payer, -amount).addLeg(0, payee, amount);
    }
}
