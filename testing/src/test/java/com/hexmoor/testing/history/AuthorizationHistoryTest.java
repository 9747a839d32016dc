package com.hexmoor.testing.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AuthorizationHistoryTest {
    private final ExchangeGenerator generator =
            new ExchangeGenerator(new SplittableRandom(1), List.of("USD", "EUR"), 1);
    private final AuthorizationHistory history = new AuthorizationHistory();

    @Test
    void acceptsExactlyTheTransfersThatAnUnendedApprovalAllows() {
        generator.recordScopes(history);
        history.recordEnd("token", 10);
        var verdicts = new HashSet<Boolean>();
        for (int index = 0; index < 300; index++) {
            ExchangeGenerator.Quote quote = generator.createQuote(Instant.EPOCH);
            for (ExchangeGenerator.Exchange exchange : quote.exchanges()) {
                Transfer transfer = exchange.transfer();
                history.recordApproval(transfer.id(), ExchangeGenerator.MAKER, "token", quote.terms());
                verdicts.add(exchange.isAllowed());
                if (exchange.isAllowed()) {
                    history.checkEntry(createEntry(transfer, 10, ExchangeGenerator.MAKER));
                } else {
                    assertViolation(createEntry(transfer, 10, ExchangeGenerator.MAKER));
                }
                assertViolation(createEntry(transfer, 11, ExchangeGenerator.MAKER));
                assertViolation(createEntry(transfer, 10, "other"));
                assertViolation(createEntry(transfer, 10));
            }
        }
        assertThat(verdicts).containsExactlyInAnyOrder(true, false);
    }

    private void assertViolation(LogEntry entry) {
        assertThatThrownBy(() -> history.checkEntry(entry), "%s", entry).isInstanceOf(PromiseViolation.class);
    }

    private static LogEntry createEntry(Transfer transfer, long position, String... approvers) {
        return new LogEntry(
                ExchangeGenerator.PAYER,
                transfer,
                Result.fromOutcome(transfer.id(), Outcome.COMMITTED, position, 0),
                0,
                List.of(approvers));
    }
}
