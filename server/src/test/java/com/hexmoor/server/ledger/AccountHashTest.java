package com.hexmoor.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.IdIndex;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountHashTest {
    @ParameterizedTest
    @CsvSource({"100, 1", "100, 2", "100, 5", "101, 5"})
    void coversTheExactBalancesBeforeARangeWhileOperationsAreUndecided(long openingBalance, int sliceLength) {
        Executor executor = createExecutor();
        List<Operation> operations = List.of(
                createOpening(1, openingBalance),
                createOpening(2, 50),
                createExchange(3, 10),
                createExchange(4, 20),
                new Operation().resetTransfer(0, 5).addLeg(0, 2, -7).addLeg(0, 1, 7));
        for (int start = 0; start < operations.size(); start += sliceLength) {
            executeSlice(executor, operations.subList(start, Math.min(start + sliceLength, operations.size())));
        }
        assertThat(executor.accountHash.getCompleted()).isNull();

        executor.decider.onOutcome(3, Outcome.COMMITTED, 0, 0);
        executor.graph.drain();

        long expected = AccountTable.hashValues(1, openingBalance - 10, 0, Operation.STATE_OPEN)
                + AccountTable.hashValues(2, 60, 0, Operation.STATE_OPEN);
        assertThat(executor.graph.getUndecidedCount()).isEqualTo(1);
        assertThat(executor.accountHash.getCompleted())
                .isEqualTo(new ReplicaReport.Hash(4, ReplicaReport.Scope.ACCOUNTS, expected));
    }

    private static Executor createExecutor() {
        NodeRuntime runtime = new ComponentHarness(1, Map.of("hash_range_bits", "2")).getRuntime();
        return new Executor(
                runtime,
                0,
                new Accounts(runtime),
                new History(runtime, "history", 0),
                new IdIndex(runtime, "ids", null, 1 << 20));
    }

    private static void executeSlice(Executor executor, List<Operation> operations) {
        var items = new ByteWriter();
        for (Operation operation : operations) {
            ByteWriter payload = new ByteWriter().writeVarint(1);
            OperationCodec.encode(operation, payload);
            items.writeVarint(1).writeSizedBytes(payload.toByteArray());
        }
        var end = new LogCursor(executor.getCursor().position() + operations.size(), 0);
        executor.executeSlice(new ByteReader(items.toByteArray()), end);
    }

    private static Operation createOpening(long account, long openingBalance) {
        var operation = new Operation();
        operation.type = Operation.OPEN_ACCOUNT;
        operation.account = account;
        operation.openingBalance = openingBalance;
        return operation;
    }

    /** Returns a transfer from account 1 to account 2 that stays undecided until ledger 1 answers. */
    private static Operation createExchange(long id, long amount) {
        return new Operation()
                .resetTransfer(0, id)
                .addLeg(0, 1, -amount)
                .addLeg(0, 2, amount)
                .addLeg(1, 1, -1)
                .addLeg(1, 2, 1);
    }
}
