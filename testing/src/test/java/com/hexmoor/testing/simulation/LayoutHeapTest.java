package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node's heap budgets after layout changes. The simulator has no OutOfMemoryError, so the tests read metrics. */
class LayoutHeapTest {
    private static final String ID_PROMISE = "the id filters fit the node's id budget";
    private static final String ACCOUNT_PROMISE = "the accounts fit the node's account budget";
    private static final String ACCOUNT_RATIO = "hexmoor_account_heap_ratio";
    private static final int OPENING_BATCH_SIZE = 200;

    private final StartedCluster cluster = new StartedCluster(Map.of("id_memory_percent", "60"));
    private final Reconfiguration operator = new Reconfiguration(cluster.context, cluster.workload, 1);
    private final SimulatedMachine target = cluster.getMachine("ledger-eur-0");

    @Test
    void addedLedgersFitTheIdBudget() {
        addLedgers();
        checkIdBudget();
    }

    @Test
    void addedLedgersFitTheIdBudgetAfterARestart() {
        addLedgers();
        target.crash();
        target.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(5 * SECOND);
        checkIdBudget();
    }

    @Test
    void moveOfALargeLedgerKeepsTheAccountBudget() {
        checkMove(0.7, () -> cluster.context.getScheduler().runFor(60 * SECOND));
        assertThat(target.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("USD does not fit in the heap"));
        assertThat(cluster.getMachine("ledger-usd-0").getStatus().replicas()).hasSize(1);
        changeLayout(layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-eur-0", "ledger-usd-0"));
        assertThat(target.getStatus().ready()).isTrue();
    }

    @Test
    void moveOfASmallLedgerKeepsTheAccountBudget() {
        checkMove(0.25, operator::requireFinished);
        assertThat(target.getStatus().replicas()).hasSize(2);
    }

    @Test
    void targetWithStaleFilesKeepsTheAccountBudget() {
        changeLayout(layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"));
        openAccounts("EUR", target, 0.7);
        cluster.context.getScheduler().runFor(60 * SECOND);
        target.crash();
        changeLayout(layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-eur-0", "ledger-usd-0"));
        openAccounts("USD", cluster.getMachine("ledger-usd-0"), 0.7);
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        cluster.context.getScheduler().runFor(3 * SECOND);

        target.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(60 * SECOND);

        assertThat(target.getRunningProcess().sumMetric(ACCOUNT_RATIO))
                .as(ACCOUNT_PROMISE)
                .isLessThanOrEqualTo(1);
        assertThat(target.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("USD does not fit in the heap"));
    }

    @Test
    void ledgerWithDamagedFilesAndNoSiblingBlocksNoMoveToItsNode() {
        cluster.context.getScheduler().runFor(60 * SECOND);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        target.getDisk().listPaths().stream()
                .filter(path -> path.startsWith("ledgers/EUR/history"))
                .toList()
                .forEach(target.getDisk()::loseFile);
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        cluster.context.getScheduler().runFor(3 * SECOND);

        target.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(30 * SECOND);

        assertThat(cluster.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("replica_rebuilding"));
        assertThat(target.getStatus().replicas()).hasSize(2);
        assertThat(target.getStatus().problems()).noneMatch(problem -> problem.startsWith("USD"));
    }

    @Test
    void targetReportsThatNoSiblingAnswers() {
        cluster.context.findMachines(node -> node.ledgers().contains(0)).forEach(SimulatedMachine::crash);
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        cluster.context.getScheduler().runFor(10 * SECOND);

        assertThat(target.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("USD waits for another replica"));
    }

    private void addLedgers() {
        for (String code : List.of("CHF", "GBP", "JPY", "SEK", "NOK", "DKK")) {
            changeLayout(layout -> LayoutChanges.addLedger(layout, code, List.of()));
        }
    }

    private void checkIdBudget() {
        assertThat(target.getStatus().ready()).isTrue();
        assertThat(target.getStatus().replicas()).hasSizeGreaterThan(2);
        var budget = new HeapBudget(target.getRunningProcess());
        double budgetBytes = target.getConfig().ledgers().stream()
                .mapToDouble(ledger -> budget.getShare(ledger).getIdBytes())
                .sum();
        assertThat(target.getRunningProcess().sumMetric("hexmoor_replica_id_filter_bytes"))
                .isPositive()
                .as(ID_PROMISE)
                .isLessThanOrEqualTo(budgetBytes);
    }

    /** Fills two nodes to accountRatio of their capacity, and moves the ledger of one to the other. */
    private void checkMove(double accountRatio, Runnable awaitMove) {
        openAccounts("USD", cluster.getMachine("ledger-usd-0"), accountRatio);
        openAccounts("EUR", target, accountRatio);
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        awaitMove.run();
        cluster.context.getScheduler().runFor(3 * SECOND);
        assertThat(target.getRunningProcess().sumMetric(ACCOUNT_RATIO))
                .as(ACCOUNT_PROMISE)
                .isLessThanOrEqualTo(1);
    }

    private void openAccounts(String ledger, SimulatedMachine host, double accountRatio) {
        assertThat(host.getRunningProcess().sumMetric(ACCOUNT_RATIO)).isPositive();
        for (long first = 4_000_000;
                host.getRunningProcess().sumMetric(ACCOUNT_RATIO) < accountRatio;
                first += OPENING_BATCH_SIZE) {
            cluster.workload.submitOperations(
                    cluster.workload.getAdmin(),
                    LongStream.range(first, first + OPENING_BATCH_SIZE)
                            .<LedgerOperation>mapToObj(account -> new AccountOpening(ledger, account, 0, 0))
                            .toList());
            cluster.requireFinished(5 * SECOND);
            // The metric changes with the replica's next report.
            cluster.context.getScheduler().runFor(SECOND / 5);
        }
    }

    private void changeLayout(UnaryOperator<Layout> change) {
        operator.changeLayout(change, () -> {});
        operator.requireFinished();
        cluster.context.getScheduler().runFor(3 * SECOND);
    }
}
