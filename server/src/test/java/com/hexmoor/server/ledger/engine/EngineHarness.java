package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.plan.HistoryIdRecords;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.simulation.ComponentHarness;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;

/** An engine of ledger 0 on simulated storage, whose operations have consecutive positions from 1. */
public final class EngineHarness {
    private static final long PRINCIPAL = 1;

    public final LedgerEngine engine;
    final Accounts accounts;

    public final History history;
    final IdIndex idIndex;

    public EngineHarness(Map<String, String> settings) {
        this(new ComponentHarness(1, settings).getRuntime());
    }

    EngineHarness(Map<String, String> settings, WorkerPool workers) {
        this(replaceWorkers(new ComponentHarness(1, settings).getRuntime(), workers));
    }

    public EngineHarness(NodeRuntime runtime) {
        history = new History(runtime, "history", 0);
        accounts = new Accounts(runtime);
        idIndex = new IdIndex(runtime, 0, "ids", null, 1 << 20, new HistoryIdRecords(history));
        engine = new LedgerEngine(runtime, 0, accounts, history, idIndex);
    }

    public static Operation createOpening(long account, long openingBalance) {
        var operation = new Operation();
        operation.type = Operation.OPEN_ACCOUNT;
        operation.account = account;
        operation.openingBalance = openingBalance;
        return operation;
    }

    /** Returns a transfer from account 1 to account 2 that stays undecided until ledger 1 answers. */
    static Operation createExchange(long id, long amount) {
        return new Operation()
                .resetTransfer(0, id)
                .addLeg(0, 1, -amount)
                .addLeg(0, 2, amount)
                .addLeg(1, 1, -1)
                .addLeg(1, 2, 1);
    }

    /** Executes a slice that is followed by the outcome COMMITTED for each of committedPositions. */
    public void executeSlice(List<Operation> operations, long... committedPositions) {
        long startPosition = engine.getCursor().position();
        engine.executeSlices(List.of(createSlice(startPosition, operations, committedPositions, () -> {})), true);
    }

    static SliceInput createSlice(
            long startPosition, List<Operation> operations, long[] committedPositions, Runnable onExecuted) {
        return createSlice(startPosition, operations, new long[0], committedPositions, onExecuted);
    }

    void executeApproved(Operation operation, long... approvers) {
        long startPosition = engine.getCursor().position();
        engine.executeSlices(
                List.of(createSlice(startPosition, List.of(operation), approvers, new long[0], () -> {})), true);
    }

    private static SliceInput createSlice(
            long startPosition,
            List<Operation> operations,
            long[] approvers,
            long[] committedPositions,
            Runnable onExecuted) {
        var items = new ByteWriter();
        for (Operation operation : operations) {
            var payload = new ByteWriter();
            RecordPayload.encode(PRINCIPAL, approvers, operation, payload);
            items.writeVarint(1).writeSizedBytes(payload.toByteArray());
        }
        var results = new ResultStream();
        for (long position : committedPositions) {
            results.addOutcome(position, Outcome.COMMITTED, 0, 0);
        }
        var resultBytes = new ByteWriter();
        results.drainTo(resultBytes);
        var end = new LogCursor(startPosition + operations.size(), 0);
        return new SliceInput(
                new ByteReader(items.toByteArray()), end, new ByteReader(resultBytes.toByteArray()), 0, onExecuted);
    }

    private static NodeRuntime replaceWorkers(NodeRuntime runtime, WorkerPool workers) {
        return (NodeRuntime) Proxy.newProxyInstance(
                NodeRuntime.class.getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, arguments) ->
                        method.getName().equals("getWorkers") ? workers : method.invoke(runtime, arguments));
    }

    int readStoredOutcome(long id) {
        var record = new HistoryRecord();
        idIndex.lookUp(engine.createIdKey(PRINCIPAL, 0, id), () -> false, position -> history.read(position, record));
        return record.outcome;
    }
}
