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
    final List<WaitPredictor> predictors;

    private final DependencyGraph graph;
    private final StalledAccounts stalledAccounts;
    private final WaitPredictor predictor;
    private final WaitPredictor strictPredictor;

    WaitProbes(int ledger, Accounts accounts, DependencyGraph graph) {
        this.graph = graph;
        stalledAccounts = new StalledAccounts(graph);
        predictor = new WaitPredictor(ledger, accounts, stalledAccounts);
        strictPredictor = new WaitPredictor(ledger, accounts, null);
        predictors = List.of(predictor, strictPredictor);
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

    /** Returns {@link WaitPredictor#predictWait} of a strict predictor. */
    public boolean predictWaitStrictly(Operation operation, long nowNanos) {
        return strictPredictor.predictWait(operation, nowNanos);
    }

    /** Calls {@link WaitPredictor#releaseDebit} of both predictors. */
    public void releaseDebit(long idHigh, long idLow, long account) {
        predictor.releaseDebit(idHigh, idLow, account);
        strictPredictor.releaseDebit(idHigh, idLow, account);
    }

    /** Returns whether an operation stalled in the second before the last {@link #startWaitProbe}. */
    public boolean hasRecentStall() {
        return stalledAccounts.hasRecentStall();
    }

    void doWork(long executedPosition, long nowNanos) {
        predictor.expireReservations(nowNanos);
        strictPredictor.expireReservations(nowNanos);
        stalledAccounts.samplePosition(executedPosition, nowNanos);
    }
}
