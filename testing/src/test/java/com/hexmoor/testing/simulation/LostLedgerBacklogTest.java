package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While EUR has no running copy, whatever waits for it does not stop USD and GBP. Each of their nodes has 8 MiB for undecided
 * operations.
 */
class LostLedgerBacklogTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");
    private static final long MAKER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long FIRST_CUSTOMER = 5_000_000;
    private static final int PAYEE_COUNT = 60;
    private static final String INDEPENDENCE_PROMISE = "a transfer that depends on no waiting one commits";
    private static final String REJECTION_PROMISE = "a transfer that depends on no waiting one gets its outcome";
    private static final String INPUT_PROMISE = "every copy of USD takes its input";

    private final StartedCluster cluster = new StartedCluster(
            new Topology(LEDGERS, 3, 1, 0, 0), Map.of("hash_range_bits", "12"), Link.MAX_MESSAGE_BYTES);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final List<SimulatedMachine> lostMachines =
            cluster.context.findMachines(node -> node.ledgers().contains(1));
    private long nextId = 1L << 40;

    @Test
    void independentTransfersCommitThroughTenMinutesWithEightThousandWaiting() {
        // The lost ledger's own credit must cover all of the transfers, because no report renews it.
        for (SimulatedMachine machine : lostMachines) {
            machine.crash();
            machine.setMemoryBytes(256 << 20);
            machine.start(NodeFactory::createNode);
        }
        scheduler.runFor(10 * SECOND);
        openCustomers("USD", 8000);
        loseLedger();
        submitOperations(8000, customer -> createExchange("EUR", MAKER + 1, "USD", customer, 1));
        scheduler.runFor(SECOND);
        assertThat(countWaitingOnUsd()).isEqualTo(8000);

        for (int round = 0; round < 20; round++) {
            long firstPayer = FIRST_CUSTOMER + 400L * round;
            submitOperations(400, index -> Transfer.of(createId(), "USD", firstPayer + index, MAKER, 1));
            cluster.workload.getAdmin().sendRequest(new Request.ReadTotals(3, 0, ""), _ -> {});
            scheduler.runFor(29 * SECOND);
            requireIndependentWork();
        }

        assertThat(countWaitingOnUsd()).isBetween(8000L, 9000L);
        requireRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void independentTransfersCommitSoonAfterAllRelaysRestart(boolean isLedgerCrashed) {
        openCustomers("USD", 500);
        loseLedger();
        submitOperations(500, customer -> createExchange("EUR", MAKER + 1, "USD", customer, 1));
        scheduler.runFor(10 * SECOND);
        assertThat(countWaitingOnUsd()).isEqualTo(500);
        if (isLedgerCrashed) {
            lostMachines.forEach(SimulatedMachine::crash);
        }
        List<SimulatedMachine> relays = cluster.context.findMachines(node -> node.role() == Role.RELAY);
        List<SimulatedClient.Call> interrupted = submitOperations(
                50,
                _ -> cluster.workload
                        .getGenerator()
                        .createPairTransfer(List.of("USD", "GBP"), AccountUniverse.FUNDED_ACCOUNTS));
        scheduler.runFor(MILLISECOND);
        relays.forEach(SimulatedMachine::crash);
        scheduler.runFor(SECOND);

        relays.forEach(relay -> relay.start(NodeFactory::createNode));
        scheduler.runFor(2 * SECOND);

        requireIndependentWork();
        assertThat(interrupted).allMatch(SimulatedClient.Call::isFinished);
    }

    @Test
    void dependentTransfersDoNotStopAThirdLedger() {
        openCustomers("USD", 100 * PAYEE_COUNT);
        openCustomers("GBP", PAYEE_COUNT);
        loseLedger();
        submitOperations(100, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));

        for (int round = 0; round < 15; round++) {
            long firstPayer = FIRST_CUSTOMER + 200L * round;
            submitOperations(200, index -> createExchange("USD", firstPayer + index, "GBP", 0, PAYEE_COUNT));
            requireIndependentWork();
        }

        requireRecovery();
    }

    @Test
    void burstBeforeTheLossIsNoticedFitsTheHeap() {
        openCustomers("USD", PAYEE_COUNT);
        loseLedger();

        submitOperations(4000, _ -> createExchange("EUR", MAKER + 1, "USD", 0, PAYEE_COUNT));
        scheduler.runFor(2 * SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    /** A net credit above 2^40 takes a queue although its check has passed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void burstOfLargeCreditsFitsTheHeap(int legsPerPayee) {
        int transferCount = 130 * legsPerPayee;
        int payeeCount = PAYEE_COUNT / legsPerPayee;
        long amount = (1L << 40) / legsPerPayee + 1;
        long payer = FIRST_CUSTOMER - 1;
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(), List.of(new AccountOpening("USD", payer, 1L << 60, 0)));
        openCustomers("USD", transferCount * payeeCount);
        loseLedger();
        submitOperations(transferCount, index -> {
            var legs = new ArrayList<>(List.of(
                    new Leg("EUR", MAKER + 1, -1),
                    new Leg("EUR", MAKER, 1),
                    new Leg("USD", payer, -PAYEE_COUNT * amount)));
            IntStream.range(0, PAYEE_COUNT)
                    .forEach(leg -> legs.add(
                            new Leg("USD", FIRST_CUSTOMER + (long) index * payeeCount + leg % payeeCount, amount)));
            return Transfer.of(createId(), legs.toArray(Leg[]::new));
        });
        scheduler.runFor(2 * SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    @Test
    void burstOfDependentDebitsBeforeTheLossIsNoticedFitsTheHeap() {
        openCustomers("USD", 130 * PAYEE_COUNT);
        loseLedger();

        submitOperations(130, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));
        submitOperations(130 * PAYEE_COUNT, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));
        scheduler.runFor(2 * SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    @Test
    void fullNodeTakesATransferFundedByOneInFlightJustAfterAStall() {
        checkTransferFundedInFlight(700 * MILLISECOND);
    }

    @Test
    void fullNodeTakesATransferFundedByOneInFlightLaterInAStall() {
        checkTransferFundedInFlight(3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void laterDebitDoesNotReserveTheFundsOfAHeldOne(int itemsPerFrame) {
        long idle = fillBudget(700 * MILLISECOND);
        fundAccount(idle, 100);

        List<ResultCode> codes = submitFrames(
                itemsPerFrame,
                Transfer.of(createId(), "USD", MAKER, idle, 50),
                Transfer.of(createId(), "USD", idle, MAKER, 150),
                Transfer.of(createId(), "USD", MAKER, idle, 100),
                Transfer.of(createId(), "USD", idle, MAKER, 100));

        assertThat(codes).as(INDEPENDENCE_PROMISE).containsOnly(ResultCode.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void laterDebitDoesNotCountAgainstAConditionBehindAHeldTransfer(int itemsPerFrame) {
        long unfunded = FIRST_CUSTOMER - 1;
        openAccount("USD", unfunded);
        long idle = fillBudget(700 * MILLISECOND);
        fundAccount(idle, 100);

        List<ResultCode> codes = submitFrames(
                itemsPerFrame,
                Transfer.of(createId(), "USD", unfunded, MAKER, 1),
                Transfer.of(createId(), "USD", MAKER + 1, MAKER, 1)
                        .withConditions(Condition.requireMinBalance("USD", idle, 100)),
                Transfer.of(createId(), "USD", idle, MAKER, 100));

        assertThat(codes)
                .as(INDEPENDENCE_PROMISE)
                .containsExactly(ResultCode.INSUFFICIENT_FUNDS, ResultCode.COMMITTED, ResultCode.COMMITTED);
    }

    @Test
    void deferredDebitDoesNotRefuseALargeFrameOfOtherAccounts() {
        checkLargeFrameBehindHeldDebit(false);
    }

    @Test
    void deferredDebitDoesNotRefuseALargeFrameOfItsOwnAccount() {
        checkLargeFrameBehindHeldDebit(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void repeatGetsItsResultAlthoughTheRemainingFundsDoNotCoverIt(int itemsPerFrame) {
        long idle = fillBudget(700 * MILLISECOND);
        var transfers = new ArrayList<Transfer>();
        var expectedCodes = new ArrayList<ResultCode>();
        for (int index = 0; index < 50; index++) {
            transfers.add(Transfer.of(createId(), "USD", idle, MAKER, 2));
            transfers.add(Transfer.of(createId(), "USD", idle, MAKER, 2));
            expectedCodes.addAll(List.of(ResultCode.COMMITTED, ResultCode.INSUFFICIENT_FUNDS));
        }
        fundAccount(idle, 100);
        List<SimulatedClient.Call> originals = submitOperations(50, index -> transfers.get(2 * index));
        scheduler.runUntil(() -> originals.stream().allMatch(SimulatedClient.Call::isFinished), 100 * MILLISECOND);
        assertThat(originals).allMatch(call -> call.getLastResult().isCommitted());

        List<ResultCode> codes = submitFrames(itemsPerFrame, transfers.toArray(Transfer[]::new));

        assertThat(codes).isEqualTo(expectedCodes);
    }

    @Test
    void refusedFxTransferDoesNotReserveTheFundsOfALaterDebit() {
        checkDebitAfterUnfundedExchange(50);
    }

    @Test
    @ExpectedFailure(INDEPENDENCE_PROMISE)
    void refusedFxTransferDoesNotReserveTheFundsOfASaturatedAccount() {
        checkDebitAfterRefusedExchange(5);
    }

    @Test
    void fxTransferThatNoLedgerClearsReservesNoFundsOfASaturatedAccount() {
        checkDebitAfterRefusedExchange(11);
    }

    /** The customer has 10 USD and no GBP that are decided, and a stalled credit on both ledgers. */
    private void checkDebitAfterRefusedExchange(long usdAmount) {
        openCustomers("USD", 1);
        openCustomers("GBP", 1);
        loseLedger();
        submitOperations(1, _ -> createExchange("EUR", MAKER + 1, "GBP", 0, 1));
        submitOperations(100, _ -> createExchange("EUR", MAKER + 1, "USD", 0, 1));
        submitOperations(50, _ -> Transfer.of(createId(), "USD", FIRST_CUSTOMER, MAKER, 1));
        submitOperations(1, _ -> Transfer.of(createId(), "USD", MAKER, FIRST_CUSTOMER, 10));
        scheduler.runFor(2 * SECOND);

        List<ResultCode> codes = submitFrames(
                2,
                Transfer.of(
                        createId(),
                        new Leg("USD", FIRST_CUSTOMER, -usdAmount),
                        new Leg("USD", MAKER, usdAmount),
                        new Leg("GBP", FIRST_CUSTOMER, -1),
                        new Leg("GBP", MAKER, 1)),
                Transfer.of(createId(), "USD", FIRST_CUSTOMER, MAKER, 10));
        assertThat(codes.getFirst()).isEqualTo(ResultCode.OVERLOADED);
        assertThat(codes.getLast()).as(INDEPENDENCE_PROMISE).isEqualTo(ResultCode.COMMITTED);
    }

    @Test
    void fxTransferThatNoLedgerClearsReservesNoFunds() {
        checkDebitAfterUnfundedExchange(101);
    }

    @Test
    void fullNodeRejectsAnUnfundedTransferJustAfterAStall() {
        checkUnfundedTransfer(700 * MILLISECOND);
    }

    @Test
    void fullNodeRejectsAnUnfundedTransferLaterInAStall() {
        checkUnfundedTransfer(3 * SECOND);
    }

    @Test
    void burstOfDependentDebitsFitsTheSmallerHeapsOfAMajority() {
        SimulatedMachine largest = cluster.getMachine("ledger-usd-0");
        largest.crash();
        largest.setMemoryBytes(1 << 30);
        largest.start(NodeFactory::createNode);
        for (String nodeId : List.of("ledger-usd-1", "ledger-usd-2")) {
            int address = cluster.getMachine(nodeId).getConfig().index();
            cluster.context.getCluster().getNetwork().setExtraLatencyNanos(address, 2 * MILLISECOND);
        }
        scheduler.runFor(10 * SECOND);

        openCustomers("USD", 130 * PAYEE_COUNT);
        loseLedger();

        submitOperations(130, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));
        submitOperations(130 * PAYEE_COUNT, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));

        for (int round = 0; round < 3; round++) {
            scheduler.runFor(3 * SECOND);
            requireIndependentWork();
        }
        requireRecovery();
    }

    @Test
    void burstOfDependentDebitsFitsTheSmallestHeap() {
        checkPositionsAfterBurst(List.of("ledger-usd-0", "ledger-usd-1"));
    }

    @Test
    void burstDuringItsPauseFitsTheSmallestHeap() {
        SimulatedMachine smallest = cluster.getMachine("ledger-usd-2");
        enlargeHeaps(List.of("ledger-usd-0", "ledger-usd-1"));
        smallest.pause();
        scheduler.runFor(3 * SECOND);
        submitDependentBurst();
        smallest.resume();
        requireUsdPositions();
    }

    /** Gateways charge the waiting transfers until the credit's position passes them, which the stopped voter's never does. */
    @Test
    void stoppedVoterWithTheSmallestCreditKeepsNoCharges() {
        enlargeHeaps(List.of("ledger-usd-0", "ledger-usd-1"));
        SimulatedMachine stopped = cluster.getMachine("ledger-usd-2");
        stopped.getDisk().setCapacityBytes(stopped.getDisk().getUsedBytes() + (1 << 20));
        scheduler.runFor(5 * SECOND);
        long stoppedPosition = stopped.getStatus().position();

        submitDependentBurst();

        assertThat(stopped.getStatus().position()).isEqualTo(stoppedPosition);
        assertThat(countWaitingOnUsd()).isEqualTo(130 + 130 * PAYEE_COUNT);
    }

    @Test
    void burstOfDependentDebitsFitsEqualHeaps() {
        checkPositionsAfterBurst(List.of());
    }

    @Test
    void chainsOfAccountsWithManyWaitingLegsFitTheHeap() {
        openCustomers("USD", PAYEE_COUNT);
        loseLedger();
        submitOperations(400, _ -> createExchange("EUR", MAKER + 1, "USD", 0, PAYEE_COUNT));
        scheduler.runFor(100 * MILLISECOND);
        submitOperations(400, _ -> createExchange("EUR", MAKER + 1, "USD", 0, PAYEE_COUNT));
        scheduler.runFor(2 * SECOND);
        assertThat(countWaitingOnUsd()).isEqualTo(800);

        submitOperations(PAYEE_COUNT, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));
        scheduler.runFor(SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    @Test
    void dependentDebitsDuringASequencerPauseFitTheHeap() {
        checkDependentDebitsDuringPause("sequencer-", () -> {});
    }

    @Test
    void dependentDebitsBeforeAGatewaysFirstReportFitTheHeap() {
        checkDependentDebitsDuringPause("relay-", () -> {
            SimulatedMachine gateway = cluster.getMachine("gateway-0");
            gateway.crash();
            gateway.start(NodeFactory::createNode);
            scheduler.runFor(300 * MILLISECOND);
        });
    }

    private void checkDependentDebitsDuringPause(String pausedIdPrefix, Runnable onPaused) {
        int customerCount = 130 * PAYEE_COUNT;
        openCustomers("USD", customerCount);
        loseLedger();
        submitOperations(130, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));
        scheduler.runFor(3 * SECOND);
        List<SimulatedMachine> paused =
                cluster.context.findMachines(node -> node.id().startsWith(pausedIdPrefix));

        paused.forEach(SimulatedMachine::pause);
        onPaused.run();
        for (int round = 0; round < 30; round++) {
            int firstIndex = 1000 * round;
            submitOperations(
                    1000,
                    index -> Transfer.of(
                            createId(), "USD", FIRST_CUSTOMER + (firstIndex + index) % customerCount, MAKER, 1));
            scheduler.runFor(100 * MILLISECOND);
        }
        paused.forEach(SimulatedMachine::resume);
        scheduler.runFor(10 * SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    @Test
    void chainsThatStartBeforeTheStallIsDetectedFitTheHeap() {
        openCustomers("USD", PAYEE_COUNT);
        loseLedger();

        submitOperations(750, _ -> createExchange("EUR", MAKER + 1, "USD", 0, PAYEE_COUNT));
        submitOperations(PAYEE_COUNT, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));
        scheduler.runFor(190 * MILLISECOND);
        assertThat(countWaitingOnUsd()).isEqualTo(750 + PAYEE_COUNT);
        scheduler.runFor(2 * SECOND);

        requireIndependentWork();
        requireRecovery();
    }

    /** Each transfer is probed before the one that funds it is executed. Its check waits on USD, and most of its heap is on GBP. */
    @Test
    void pipelineOfDependentTransfersFitsTheHeap() {
        int transferCount = 4000;
        openCustomers("USD", transferCount + 1);
        openCustomers("GBP", PAYEE_COUNT);
        loseLedger();
        submitOperations(1, _ -> createExchange("EUR", MAKER + 1, "USD", 0, 1));
        scheduler.runFor(2 * SECOND);

        int gateway = cluster.getMachine("gateway-0").getConfig().index();
        for (int zone = 0; zone < 3; zone++) {
            int sequencer = cluster.getMachine("sequencer-" + zone).getConfig().index();
            cluster.context.getCluster().getNetwork().setRouteDelayNanos(gateway, sequencer, 40 * MILLISECOND);
        }
        for (int index = 0; index < transferCount; index++) {
            var legs = new ArrayList<>(createExchange("USD", FIRST_CUSTOMER + index, "GBP", 0, PAYEE_COUNT)
                    .legs());
            legs.set(1, new Leg("USD", FIRST_CUSTOMER + index + 1, 1));
            submitOperations(1, _ -> Transfer.of(createId(), legs.toArray(Leg[]::new)));
            scheduler.runFor(2 * MILLISECOND);
        }
        scheduler.runFor(5 * SECOND);
        requireIndependentWork();
        requireRecovery();
    }

    @Test
    void saturatedAccountTakesExactlyTheDebitsThatPassUnderEveryOutcome() {
        openCustomers("USD", 1);
        loseLedger();
        submitOperations(100, _ -> createExchange("EUR", MAKER + 1, "USD", 0, 1));
        submitOperations(50, _ -> Transfer.of(createId(), "USD", FIRST_CUSTOMER, MAKER, 1));
        submitOperations(1, _ -> Transfer.of(createId(), "USD", MAKER, FIRST_CUSTOMER, 10));
        scheduler.runFor(2 * SECOND);

        List<SimulatedClient.Call> debits =
                submitOperations(20, _ -> Transfer.of(createId(), "USD", FIRST_CUSTOMER, MAKER, 1));
        scheduler.runFor(500 * MILLISECOND);

        assertThat(debits.subList(0, 10)).allMatch(call -> call.getLastResult().isCommitted());
        assertThat(debits.subList(10, 20)).allMatch(call -> call.getLastResult().code() == ResultCode.OVERLOADED);
        assertThat(countWaitingOnUsd()).isEqualTo(150);
        requireRecovery();
    }

    /** Gives the nodes of largeNodeIds 1 GiB, and submits more dependent debits than the other USD nodes can hold. */
    private void checkPositionsAfterBurst(List<String> largeNodeIds) {
        enlargeHeaps(largeNodeIds);
        submitDependentBurst();
        requireUsdPositions();
    }

    private void enlargeHeaps(List<String> largeNodeIds) {
        for (String nodeId : largeNodeIds) {
            SimulatedMachine machine = cluster.getMachine(nodeId);
            machine.crash();
            machine.setMemoryBytes(1 << 30);
            machine.start(NodeFactory::createNode);
        }
        scheduler.runFor(10 * SECOND);
    }

    private void submitDependentBurst() {
        openCustomers("USD", 130 * PAYEE_COUNT);
        loseLedger();

        submitOperations(130, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));
        submitOperations(130 * PAYEE_COUNT, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));
        scheduler.runFor(3 * SECOND);
        requireIndependentWork();
    }

    private void requireUsdPositions() {
        long expectedPosition = cluster.getMachine("ledger-usd-0").getStatus().position();
        scheduler.runFor(5 * SECOND);
        assertThat(cluster.context.findMachines(
                        node -> node.ledgers().contains(0) && !node.ledgers().contains(1)))
                .map(machine -> machine.getStatus().position())
                .as(INPUT_PROMISE)
                .allMatch(position -> position >= expectedPosition);
    }

    /** Fills USD's budget with waiting debits, waits for delayNanos, and returns an idle, empty account. */
    private long fillBudget(long delayNanos) {
        int debitCount = 100 * PAYEE_COUNT;
        long idle = FIRST_CUSTOMER + debitCount;
        openCustomers("USD", debitCount + 1);
        loseLedger();
        submitOperations(100, index -> createExchange("EUR", MAKER + 1, "USD", index * PAYEE_COUNT, PAYEE_COUNT));
        submitOperations(debitCount, index -> Transfer.of(createId(), "USD", FIRST_CUSTOMER + index, MAKER, 1));
        scheduler.runFor(delayNanos);
        return idle;
    }

    /** An FX transfer with an unfunded GBP leg debits usdAmount from a balance of 100. The next transfer debits 100. */
    private void checkDebitAfterUnfundedExchange(long usdAmount) {
        openAccount("GBP", FIRST_CUSTOMER);
        long idle = fillBudget(700 * MILLISECOND);
        fundAccount(idle, 100);

        List<ResultCode> codes = submitFrames(
                2,
                Transfer.of(
                        createId(),
                        new Leg("USD", idle, -usdAmount),
                        new Leg("USD", MAKER, usdAmount),
                        new Leg("GBP", FIRST_CUSTOMER, -1),
                        new Leg("GBP", MAKER, 1)),
                Transfer.of(createId(), "USD", idle, MAKER, 100));

        assertThat(codes.getFirst()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(codes.getLast()).as(INDEPENDENCE_PROMISE).isEqualTo(ResultCode.COMMITTED);
    }

    /** An unfunded debit precedes more funded debits than a replica can release. */
    private void checkLargeFrameBehindHeldDebit(boolean sharesAccount) {
        int debitCount = 9900;
        long unfunded = FIRST_CUSTOMER - 1;
        openAccount("USD", unfunded);
        long idle = fillBudget(700 * MILLISECOND);
        fundAccount(idle, debitCount);
        var transfers = new Transfer[1 + debitCount];
        transfers[0] = Transfer.of(createId(), "USD", sharesAccount ? idle : unfunded, MAKER, debitCount + 1);
        for (int index = 1; index <= debitCount; index++) {
            transfers[index] = Transfer.of(createId(), "USD", idle, MAKER, 1);
        }

        List<ResultCode> codes = submitFrames(transfers.length, transfers);

        assertThat(codes.getFirst()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(Collections.frequency(codes, ResultCode.COMMITTED))
                .as(INDEPENDENCE_PROMISE)
                .isEqualTo(debitCount);
    }

    private void openAccount(String ledger, long account) {
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(), List.of(new AccountOpening(ledger, account, 0, 0)));
        cluster.requireFinished(SECOND);
    }

    private void fundAccount(long usdAccount, long amount) {
        SimulatedClient.Call funding = submitOperations(
                        1, _ -> Transfer.of(createId(), "USD", MAKER, usdAccount, amount))
                .getFirst();
        assertThat(scheduler.runUntil(funding::isFinished, 100 * MILLISECOND)).isTrue();
    }

    /** Sends transfers once on a new connection, and returns their result codes in the same order. */
    private List<ResultCode> submitFrames(int itemsPerFrame, Transfer... transfers) {
        var codes = new ResultCode[transfers.length];
        var resultCounts = new int[transfers.length];
        List<Connection.Item> items = IntStream.range(0, transfers.length)
                .mapToObj(index -> new Connection.Item(transfers[index], result -> {
                    codes[index] = result.code();
                    resultCounts[index]++;
                }))
                .toList();
        int gatewayIndex = cluster.getMachine("gateway-0").getConfig().index();
        var connection = new FrameConnection(cluster.context, gatewayIndex, ClusterGenerator.ADMIN_TOKEN);
        for (int start = 0; start < items.size(); start += itemsPerFrame) {
            connection.submitItems(items.subList(start, Math.min(items.size(), start + itemsPerFrame)), 10_000);
        }
        scheduler.runFor(SECOND);
        assertThat(resultCounts).as("results of each transfer").containsOnly(1);
        return List.of(codes);
    }

    private void checkUnfundedTransfer(long delayNanos) {
        long idle = fillBudget(delayNanos);
        SimulatedClient.Call call = submitOperations(1, _ -> Transfer.of(createId(), "USD", idle, MAKER, 1))
                .getFirst();
        scheduler.runUntil(() -> call.getLastResult() != null, SECOND);

        assertThat(call.getLastResult().code()).as(REJECTION_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    /** Pays 1 to the idle account and back. */
    private void checkTransferFundedInFlight(long delayNanos) {
        long idle = fillBudget(delayNanos);
        List<SimulatedClient.Call> calls = submitOperations(
                2, index -> Transfer.of(createId(), "USD", index == 0 ? MAKER : idle, index == 0 ? idle : MAKER, 1));
        scheduler.runUntil(() -> calls.getLast().getLastResult() != null, SECOND);

        assertThat(calls.getLast().getLastResult().code())
                .as(INDEPENDENCE_PROMISE)
                .isEqualTo(ResultCode.COMMITTED);
    }

    /** The transfers use the makers, on which other transfers wait. */
    private void requireIndependentWork() {
        List<List<String>> ledgerSets = List.of(List.of("USD"), List.of("GBP"), List.of("USD", "GBP"));
        List<SimulatedClient.Call> calls = submitOperations(
                ledgerSets.size(),
                index -> cluster.workload
                        .getGenerator()
                        .createPairTransfer(ledgerSets.get(index), AccountUniverse.FUNDED_ACCOUNTS));
        long idle = AccountUniverse.PROBE_ACCOUNTS.getFirst();
        var replies = new ArrayList<Reply>();
        var read =
                new Request.ReadBalances(0, List.of(new Request.AccountKey(0, idle), new Request.AccountKey(2, idle)));
        cluster.workload.getAdmin().sendRequest(read, replies::add);
        scheduler.runFor(SECOND);

        assertThat(calls)
                .allMatch(call -> call.isFinished() && call.getLastResult().isCommitted());
        assertThat(replies).singleElement().isInstanceOf(Reply.Balances.class);
    }

    private void requireRecovery() {
        lostMachines.forEach(SimulatedMachine::resume);
        scheduler.runFor(20 * SECOND);
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
    }

    private void loseLedger() {
        lostMachines.forEach(SimulatedMachine::pause);
    }

    private void openCustomers(String ledger, int accountCount) {
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                IntStream.range(0, accountCount)
                        .<LedgerOperation>mapToObj(index -> new AccountOpening(ledger, FIRST_CUSTOMER + index, 0, 0))
                        .toList());
        cluster.requireFinished(10 * SECOND);
        scheduler.runFor(SECOND);
    }

    /** Debits payer by 1, and credits 1 to each of payeeCount customers from firstCustomerIndex on. */
    private Transfer createExchange(
            String sourceLedger, long payer, String targetLedger, int firstCustomerIndex, int payeeCount) {
        var legs = new ArrayList<>(List.of(
                new Leg(sourceLedger, payer, -1),
                new Leg(sourceLedger, MAKER, 1),
                new Leg(targetLedger, MAKER, -payeeCount)));
        IntStream.range(firstCustomerIndex, firstCustomerIndex + payeeCount)
                .forEach(index -> legs.add(new Leg(targetLedger, FIRST_CUSTOMER + index, 1)));
        return Transfer.of(createId(), legs.toArray(Leg[]::new));
    }

    /** The client abandons each call after a few refusals or timeouts. */
    private List<SimulatedClient.Call> submitOperations(
            int operationCount, IntFunction<LedgerOperation> createOperation) {
        List<SimulatedClient.Call> calls = IntStream.range(0, operationCount)
                .mapToObj(
                        index -> new SimulatedClient.Call(createOperation.apply(index), true, scheduler.getNowNanos()))
                .toList();
        cluster.workload.getAdmin().submitCalls(calls);
        return calls;
    }

    private long countWaitingOnUsd() {
        return cluster.getMachine("ledger-usd-0")
                .getStatus()
                .replicas()
                .getFirst()
                .waitingCount();
    }

    private TransferId createId() {
        return TransferId.of(nextId++);
    }
}
