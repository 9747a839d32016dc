package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.WaitPredictor;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.StalledAccounts;
import java.util.List;
import java.util.function.Predicate;

/** Tells admission which operations would wait for stalled ones. Nothing here affects an outcome. */
public final class WaitProbes {

    private final DependencyGraph graph;
    private final StalledAccounts stalledAccounts;
    final WaitPredictor predictor;

    WaitProbes(int ledger, Accounts accounts, DependencyGraph graph) {
        this.graph = graph;
        stalledAccounts = new StalledAccounts(graph);
        predictor = new WaitPredictor(ledger, accounts, stalledAccounts);
    }

    /** See {@link DependencyGraph#findSaturatedAccounts}. */
    public int findSaturatedAccounts(int maxUnsettledCount, List<Long> saturatedAccounts) {
        return graph.findSaturatedAccounts(maxUnsettledCount, saturatedAccounts);
    }

    /** Returns {@link WaitPredictor#predictWait}, for use until the next call of the engine. */
    public Predicate<Operation> startWaitProbe(long nowNanos) {
        stalledAccounts.updateAccounts();
        return operation -> predictor.predictWait(operation, nowNanos);
    }

    void doWork(long executedPosition, long nowNanos) {
        predictor.expireReservations(nowNanos);
        stalledAccounts.samplePosition(executedPosition, nowNanos);
    }
}
