package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.messages.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountHashTest {
    @ParameterizedTest
    @CsvSource({"100, 1", "100, 2", "100, 5", "101, 5"})
    void coversTheExactBalancesBeforeARangeWhileOperationsAreUndecided(long openingBalance, int sliceLength) {
        var harness = new EngineHarness(Map.of("hash_range_bits", "2"));
        LedgerEngine engine = harness.engine;
        List<Operation> operations = List.of(
                createOpening(1, openingBalance),
                createOpening(2, 50),
                createExchange(3, 10),
                createExchange(4, 20),
                new Operation().resetTransfer(0, 5).addLeg(0, 2, -7).addLeg(0, 1, 7));
        for (int start = 0; start < operations.size(); start += sliceLength) {
            harness.executeSlice(operations.subList(start, Math.min(start + sliceLength, operations.size())));
        }
        assertThat(engine.getHashes().collectHashes()).noneMatch(hash -> hash.scope() == ReplicaReport.Scope.ACCOUNTS);

        harness.executeSlice(List.of(), 3);

        var prefix = new EngineHarness(Map.of());
        prefix.executeSlice(operations.subList(0, 3));
        long expected = prefix.idIndex.getStateHash()
                + AccountTable.hashValues(new AccountRecord(1, openingBalance - 10, 0, Operation.STATE_OPEN))
                + AccountTable.hashValues(new AccountRecord(2, 60, 0, Operation.STATE_OPEN));
        assertThat(engine.getUndecidedCount()).isEqualTo(1);
        assertThat(engine.getHashes().collectHashes())
                .contains(new ReplicaReport.Hash(4, ReplicaReport.Scope.ACCOUNTS, expected));
    }
}
