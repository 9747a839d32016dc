package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.Reply;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapturedTotalsTest {
    private static final long AMOUNT = 5_000_000_000_000_000_000L;

    /** Both accounts opened with AMOUNT. The capture has a credit to the first, and omits its earlier, undecided debit. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, -7})
    void wrappedBalanceLeavesOnlyTheRealImbalance(long imbalance) {
        BigInteger issued = BigInteger.valueOf(AMOUNT).multiply(BigInteger.TWO);
        var totals = new CapturedTotals(0, issued, 12);
        totals.visitAccount(new AccountRecord(1, issued.longValue(), 0, 0));
        totals.visitAccount(new AccountRecord(2, imbalance, 0, 0));

        Reply reply = totals.computeTotals(null, 12, new CaptureExtent(12, new long[] {11}));

        var expected = new Reply.LedgerTotal(0, 2, issued.add(BigInteger.valueOf(imbalance)), issued);
        assertThat(reply).isEqualTo(new Reply.Totals(12, List.of(expected)));
    }
}
