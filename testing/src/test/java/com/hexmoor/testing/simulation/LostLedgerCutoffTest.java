package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Times are resolved to positions while EUR has no running copy. The sequencers drop their segments early. */
class LostLedgerCutoffTest {
    private static final String PROMISE = "the position of a past time";

    private final StartedCluster cluster =
            new StartedCluster(Map.of("log_segment_bytes", "4096", "checkpoint_interval_millis", "500"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private long nextId = 1L << 40;

    @Test
    void droppedTimeBetweenOperationsOfLiveLedgersIsResolved() {
        checkDroppedTime("USD");
    }

    @Test
    @ExpectedFailure(PROMISE)
    void droppedTimeNextToAnOperationOfTheLostLedgerIsResolved() {
        checkDroppedTime("EUR");
    }

    @Test
    void everyTimeSinceTheLossIsResolvedAlthoughATransferWaits() {
        submitPayments("USD", 100);
        loseLedger();
        cluster.submitTransfers(1);
        scheduler.runFor(20 * MILLISECOND);
        long position = submitPayments("USD", 1).getFirst().position();
        var timesMillis = new ArrayList<Long>();
        for (int index = 0; index < 12; index++) {
            submitPayment("EUR");
            scheduler.runFor(20 * MILLISECOND);
            timesMillis.add(cluster.context.getClockCheck().getTrueEpochMillis() - 5);
        }
        List<Result> later = submitPayments("USD", 200);
        scheduler.runFor(2 * SECOND);

        for (long timeMillis : timesMillis) {
            requirePosition(timeMillis, ++position);
        }
        later.forEach(result -> requirePosition(result.time().toEpochMilli(), result.position()));
    }

    /** Resolves the time of a USD transfer that precedes one on nextLedger. */
    private void checkDroppedTime(String nextLedger) {
        submitPayments("USD", 100);
        Result last = submitPayments("USD", 1).getFirst();
        submitPayments(nextLedger, 1);
        submitPayments("EUR", 200);
        scheduler.runFor(10 * SECOND);
        loseLedger();
        scheduler.runFor(2 * SECOND);

        requirePosition(last.time().toEpochMilli(), last.position());
    }

    private void requirePosition(long timeMillis, long expectedPosition) {
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequest(new Request.FindPosition(timeMillis), replies::add);
        scheduler.runUntil(() -> !replies.isEmpty(), SECOND);
        assertThat(replies).as(PROMISE).containsExactly(new Reply.Position(expectedPosition));
    }

    private void loseLedger() {
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
    }

    /** Each transfer gets a time of its own. */
    private List<Result> submitPayments(String ledger, int transferCount) {
        var results = new ArrayList<Result>();
        while (results.size() < transferCount) {
            SimulatedClient.Call call = submitPayment(ledger);
            assertThat(scheduler.runUntil(call::isFinished, SECOND)).isTrue();
            results.add(call.getLastResult());
            scheduler.runFor(2 * MILLISECOND);
        }
        return results;
    }

    private SimulatedClient.Call submitPayment(String ledger) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        LedgerOperation payment =
                Transfer.of(TransferId.of(nextId++), ledger, accounts.getFirst(), accounts.getLast(), 1);
        return cluster.workload
                .submitOperations(cluster.workload.getAdmin(), List.of(payment))
                .getFirst();
    }
}
