package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.TransferId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Clients of two principals that open the accounts, and then send bursts of operations and reads in an open loop. */
final class Workload {
    private static final String ADMIN = "admin";
    private static final String MEMBER = "member";
    private static final int ADMIN_TIMEOUT_MILLIS = 3000;
    private static final int PROBE_COUNT = 40;

    private final SimulationContext context;
    private final RandomChoices random;
    private final AccountUniverse accounts;
    private final OperationGenerator generator;
    private final SimulatedClient admin;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<SimulatedClient.Call> calls = new ArrayList<>();
    private final int maxBatchSize;
    private final double readRate;
    private final double abandonRate;
    private int finishedCount;
    private int unsentCount;

    Workload(SimulationContext context) {
        this(context, UnaryOperator.identity());
    }

    /** replaceId maps each new id, a counter or a random one, to the id that is sent. */
    Workload(SimulationContext context, UnaryOperator<TransferId> replaceId) {
        this.context = context;
        random = context.getRandom();
        accounts = new AccountUniverse(random, context.getLedgers().getCodes());
        generator = new OperationGenerator(random, accounts, context.getScheduler(), replaceId);
        admin = new SimulatedClient(context, ADMIN, ClusterGenerator.ADMIN_TOKEN, ADMIN_TIMEOUT_MILLIS);
        maxBatchSize = (int) random.drawLogUniform(1, 60);
        readRate = random.source().nextDouble(0.8);
        abandonRate = context.getScenario() == Scenario.RANDOM_FAULTS ? random.drawRate(0.5) : 0;
    }

    SimulatedClient getAdmin() {
        return admin;
    }

    AccountUniverse getAccounts() {
        return accounts;
    }

    OperationGenerator getGenerator() {
        return generator;
    }

    List<SimulatedClient.Call> getCalls() {
        return calls;
    }

    /** Returns the operations so far that avoid the ledgers added during the run, which its clients may not know. */
    List<LedgerOperation> listRetryableOperations() {
        return calls.stream()
                .map(SimulatedClient.Call::getOperation)
                .filter(operation -> context.findParticipants(operation).stream()
                        .allMatch(ledger -> ledger < accounts.getLedgers().size()))
                .toList();
    }

    /** Opens the accounts and creates the clients; the member joins once its token exists. */
    void startSetup() {
        submitOperations(admin, accounts.createOpenings());
        addClients(ADMIN, ClusterGenerator.ADMIN_TOKEN);
        if (random.drawChance(0.5)) {
            admin.sendRequestWithRetries(
                    new Request.CreateToken(MEMBER, TokenRole.ADMIN, List.of()),
                    reply -> addClients(MEMBER, ((Reply.CreatedToken) reply).secret()));
        }
    }

    /** Schedules about operationCount operations, in bursts at random times within durationNanos. */
    void scheduleTraffic(int operationCount, long durationNanos) {
        long burstTimeNanos = 0;
        long burstLengthNanos = random.drawLogUniform(1, 300) * MILLISECOND;
        double newBurstRate = 1.0 / random.drawLogUniform(1, 30);
        for (int remainingCount = operationCount; remainingCount > 0; ) {
            if (remainingCount == operationCount || random.drawChance(newBurstRate)) {
                burstTimeNanos = random.source().nextLong(durationNanos);
            }
            int batchSize = random.drawInt(1, maxBatchSize);
            remainingCount -= batchSize;
            unsentCount++;
            long delayNanos =
                    Math.min(durationNanos, burstTimeNanos + random.source().nextLong(burstLengthNanos));
            context.getScheduler().schedule(delayNanos, () -> sendBatch(batchSize));
        }
    }

    /** Schedules single operations and reads evenly within durationNanos, to probe a short window after a fault. */
    void scheduleProbes(long durationNanos) {
        for (int index = 0; index < PROBE_COUNT; index++) {
            unsentCount++;
            context.getScheduler().schedule(durationNanos * index / PROBE_COUNT, () -> {
                sendBatch(1);
                sendRead();
            });
        }
    }

    /** Returns true once everything scheduled has been sent and has finished. */
    boolean isFinished() {
        while (finishedCount < calls.size() && calls.get(finishedCount).isFinished()) {
            finishedCount++;
        }
        return unsentCount == 0 && finishedCount == calls.size();
    }

    String describeUnfinished() {
        return calls.stream().filter(call -> !call.isFinished()).count() + " calls are unfinished, the first being "
                + calls.stream().filter(call -> !call.isFinished()).findFirst().orElse(null);
    }

    List<SimulatedClient.Call> submitOperations(SimulatedClient client, List<LedgerOperation> operations) {
        List<SimulatedClient.Call> batch = operations.stream()
                .map(operation -> new SimulatedClient.Call(
                        operation,
                        !client.equals(admin) && random.drawChance(abandonRate),
                        context.getScheduler().getNowNanos()))
                .toList();
        calls.addAll(batch);
        client.submitCalls(batch);
        return batch;
    }

    private void addClients(String principal, String token) {
        for (int remaining = random.drawInt(1, 3); remaining > 0; remaining--) {
            clients.add(new SimulatedClient(context, principal, token, (int) random.drawLogUniform(300, 5000)));
        }
    }

    private void sendBatch(int batchSize) {
        unsentCount--;
        SimulatedClient client = random.pickElement(clients);
        if (random.drawChance(0.02)) {
            client.disconnect();
        }
        submitOperations(
                client,
                Stream.generate(generator::createOperation).limit(batchSize).toList());
        // Reads race with the batch, or follow an acknowledgement at once, when a stale answer is most likely.
        while (random.drawChance(readRate)) {
            if (random.drawChance(0.5)) {
                context.runOnTrigger(Trigger.ACKNOWLEDGEMENT, _ -> sendRead());
            } else {
                context.getScheduler().schedule(random.drawLogUniform(1, 100 * MILLISECOND), this::sendRead);
            }
        }
    }

    private void sendRead() {
        SimulatedClient client = random.pickElement(clients);
        sendPagedRead(client, createRead(client.getSeenPosition()));
    }

    /** Follows most statements to their later pages, which other replicas may serve. */
    private void sendPagedRead(SimulatedClient client, Request request) {
        client.sendRequest(request, reply -> {
            if (request instanceof Request.ReadStatement read
                    && reply instanceof Reply.Statement page
                    && !page.nextCursor().isEmpty()
                    && random.drawChance(0.7)) {
                sendPagedRead(
                        client,
                        new Request.ReadStatement(
                                page.position(),
                                read.ledger(),
                                read.account(),
                                0,
                                Long.MAX_VALUE,
                                page.nextCursor(),
                                read.limit()));
            }
        });
    }

    private Request createRead(long seenPosition) {
        long minPosition = random.drawChance(0.5) ? Request.LATEST : seenPosition;
        int ledgerCount = accounts.getLedgers().size();
        // Each ledger exists from the first batch on.
        long position = seenPosition < ledgerCount || random.drawChance(0.5)
                ? Request.LATEST
                : random.source().nextLong(ledgerCount, seenPosition + 1);
        int ledger = drawLedgerIndex();
        int limit = (int) random.drawLogUniform(1, 200);
        TransferId id = generator.pickEarlierId();
        return switch (random.drawInt(0, 15)) {
            case 0 -> new Request.ReadPosition();
            case 1, 2 -> new Request.LookupTransfer(minPosition, ledger, id.high(), id.low(), "");
            case 3 ->
                new Request.ReadStatement(minPosition, ledger, accounts.drawAccount(), 0, Long.MAX_VALUE, "", limit);
            case 4 ->
                new Request.ListAccounts(position, ledger, random.drawInt(0, 1) * accounts.drawAccount(), limit, "");
            case 5 -> new Request.ReadTotals(position, random.drawChance(0.5) ? ledger : Request.ALL_LEDGERS, "");
            case 6 -> new Request.ReadLog(Math.max(1, seenPosition + 2 - random.drawLogUniform(1, 500)), limit);
            default ->
                new Request.ReadBalances(
                        minPosition,
                        Stream.generate(() -> new Request.AccountKey(drawLedgerIndex(), accounts.drawAccount()))
                                .limit(random.drawLogUniform(1, 20))
                                .toList());
        };
    }

    private int drawLedgerIndex() {
        return context.getLedgers().getIndex(accounts.drawLedger());
    }
}
