package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.ledger.input.ParallelInputs;
import com.hexmoor.server.ledger.recovery.LookupBudget;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Runs the duty cycles of a node's replicas. A replica that {@linkplain ReplicaHost#isSteady is steady} runs only after a
 * message, a background completion or a deadline of its own, and for its relay's input it runs only the input path. A sweep
 * runs every replica's whole cycle. One follows each turn within {@link #SWEEP_INTERVAL_NANOS}, which thus bounds the delay of
 * work that depends on any other change.
 */
public final class ReadyList {
    private static final long SWEEP_INTERVAL_NANOS = 50_000_000;

    private final ParallelInputs parallelInputs;
    private final LookupBudget lookupBudget;
    private final List<ReplicaHost> readyHosts = new ArrayList<>();

    // These are indexed by ledger, so that a turn touches no object of a replica that is not ready.
    private final BitSet ledgersWithInput = new BitSet();
    private final BitSet ledgersWithWork = new BitSet();
    private final long[] inputDeadlinesNanos = new long[LedgerLists.MAX_LEDGER_COUNT];
    private final long[] workDeadlinesNanos = new long[LedgerLists.MAX_LEDGER_COUNT];
    private final long[] executedPositions = new long[LedgerLists.MAX_LEDGER_COUNT];

    private long nextSweepNanos;
    private long progress;

    public ReadyList(NodeRuntime runtime) {
        parallelInputs = new ParallelInputs(runtime);
        lookupBudget = new LookupBudget(runtime);
    }

    /** Makes the next turn run the whole cycle of the replica of ledger. */
    public void requestWork(int ledger) {
        ledgersWithWork.set(ledger);
    }

    public void onFeedSection(int ledger, int kind) {
        boolean isInput =
                kind == FeedProtocol.SLICE || kind == FeedProtocol.RESULTS || kind == FeedProtocol.READ_BALANCES;
        (isInput ? ledgersWithInput : ledgersWithWork).set(ledger);
    }

    /** Makes the next turn a sweep, after an event that may concern any replica. */
    public void requestSweep() {
        nextSweepNanos = 0;
    }

    /** Returns a number that changes whenever a replica's executed position has. */
    public long getProgress() {
        return progress;
    }

    /** Runs the ready ones of hosts, and returns the time at which to call again at the latest. */
    public long runTurn(
            List<ReplicaHost> hosts, RelayConnections relays, long nowNanos, boolean diskLow, boolean diskFull) {
        boolean isSweep = nowNanos >= nextSweepNanos;
        if (isSweep) {
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
        }
        long deadlineNanos = isSweep ? Long.MAX_VALUE : nextSweepNanos;
        for (int index = 0; index < hosts.size(); index++) {
            int ledger = hosts.get(index).ledger;
            if (isSweep || nowNanos >= workDeadlinesNanos[ledger]) {
                ledgersWithWork.set(ledger);
            }
            if (ledgersWithWork.get(ledger)
                    || ledgersWithInput.get(ledger)
                    || nowNanos >= inputDeadlinesNanos[ledger]) {
                readyHosts.add(hosts.get(index));
            } else {
                deadlineNanos = Math.min(deadlineNanos, getDeadlineNanos(ledger));
            }
        }
        if (!diskFull) {
            readyHosts.forEach(host -> host.addInput(parallelInputs));
            parallelInputs.executeInputs(nowNanos);
        }
        for (int index = 0; index < readyHosts.size(); index++) {
            deadlineNanos =
                    Math.min(deadlineNanos, runHost(readyHosts.get(index), relays, nowNanos, diskLow, diskFull));
        }
        readyHosts.clear();
        return deadlineNanos;
    }

    private long runHost(ReplicaHost host, RelayConnections relays, long nowNanos, boolean diskLow, boolean diskFull) {
        int ledger = host.ledger;
        if (ledgersWithWork.get(ledger) || !host.isSteady()) {
            long deadlineNanos = host.doWork(nowNanos, relays.chooseRelay(ledger, nowNanos), diskLow, diskFull);
            long lookupNanos = host.findReplica()
                    .map(replica -> replica.outcomeServer.doWork(lookupBudget, nowNanos))
                    .orElse(Long.MAX_VALUE);
            workDeadlinesNanos[ledger] = Math.min(deadlineNanos, lookupNanos);
            inputDeadlinesNanos[ledger] = Long.MAX_VALUE;
        } else {
            inputDeadlinesNanos[ledger] = host.doInputWork(nowNanos, diskFull);
        }
        progress += host.getExecutedPosition() == executedPositions[ledger] ? 0 : 1;
        executedPositions[ledger] = host.getExecutedPosition();
        ledgersWithWork.set(ledger, !host.isSteady());
        ledgersWithInput.set(ledger, host.hasWaitingInput());
        return getDeadlineNanos(ledger);
    }

    private long getDeadlineNanos(int ledger) {
        return Math.min(inputDeadlinesNanos[ledger], workDeadlinesNanos[ledger]);
    }
}
