package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.HoldHistory;
import com.hexmoor.testing.history.Submission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A payer with a scoped token, whose holds it, a payee and the admin race to resolve before they expire. Transfers, conditions, updates and reads
 * compete for the same few accounts. Each call goes to a random gateway. Some holds stay open, for the procedures that end a run.
 */
final class HoldTraffic {
    /** The name of a setting override, true or false, that replaces the draw of whether a run has holds. */
    static final String ENABLED_OVERRIDE = "hold_traffic";

    private static final double PROBABILITY = 0.5;
    static final long FIRST_ACCOUNT = 4_000_000;

    /** The payer has all accounts but the last. */
    static final int ACCOUNT_COUNT = 4;

    private static final int TIMEOUT_MILLIS = 2000;
    private static final Duration LONG_DURATION = Duration.ofDays(36_500);
    private static final String ADMIN = "admin";
    static final String PAYER = "hold-payer";
    static final String PAYEE = "hold-payee";

    private final SimulationContext context;
    private final Workload workload;
    private final RandomChoices random;
    private final List<String> ledgers;
    private final HoldHistory history = new HoldHistory(Set.of(ADMIN));
    private final Map<String, String> secretsByPrincipal = new TreeMap<>(Map.of(ADMIN, ClusterGenerator.ADMIN_TOKEN));
    private final Map<String, Connection> connections = new LinkedHashMap<>();
    private final List<Runnable> finalCalls = new ArrayList<>();
    private final boolean isEnabled;
    private int pendingCount;

    /** It has its own random source, so that a run without holds is unchanged. */
    HoldTraffic(SimulationContext context, Workload workload, long seed, @Nullable String enabledOverride) {
        this.context = context;
        this.workload = workload;
        random = new RandomChoices(new SplittableRandom(~seed * 131).split());
        ledgers = workload.getAccounts().getLedgers();
        boolean isDrawn = random.drawChance(PROBABILITY);
        isEnabled = enabledOverride == null ? isDrawn : Boolean.parseBoolean(enabledOverride);
    }

    void scheduleIfDrawn(long durationNanos) {
        if (!isEnabled) {
            return;
        }
        listAccounts(FIRST_ACCOUNT, ACCOUNT_COUNT)
                .forEach(key -> submitOperation(
                        ADMIN,
                        new AccountOpening(key.ledger(), key.account(), random.drawInt(0, 3) * 500L, 0),
                        _ -> {}));
        createToken(PAYER, listAccounts(FIRST_ACCOUNT, ACCOUNT_COUNT - 1));
        createToken(PAYEE, listAccounts(FIRST_ACCOUNT + ACCOUNT_COUNT - 1, 1));
        for (long remaining = random.drawLogUniform(1, 25); remaining > 0; remaining--) {
            long burstNanos = random.source().nextLong(durationNanos);
            for (long size = random.drawLogUniform(1, 20); size > 0; size--) {
                scheduleTask(burstNanos + random.drawLogUniform(1, 20 * MILLISECOND), this::sendNextCall);
            }
        }
    }

    /** On a healed cluster, waits for every call, repeats every resolution, and waits for the expiry of each short hold. */
    void requireFinished() {
        waitForCalls();
        List.copyOf(finalCalls).forEach(Runnable::run);
        waitForCalls();
        connections.values().forEach(Connection::close);
    }

    void checkLog(List<LogEntry> log) {
        history.checkLog(log);
    }

    private void waitForCalls() {
        context.requireProgress(
                "holds are resolved or expire",
                60 * SECOND,
                () -> pendingCount == 0,
                () -> "pendingCount=" + pendingCount);
    }

    private void sendNextCall() {
        if (!secretsByPrincipal.keySet().containsAll(List.of(PAYER, PAYEE))) {
            scheduleTask(drawRetryDelay(), this::sendNextCall);
            return;
        }
        String ledger = random.pickElement(ledgers);
        switch (random.drawInt(0, 11)) {
            case 0, 1 -> submitOperation(PAYER, createTransfer(), _ -> {});
            case 2 ->
                submitOperation(
                        ADMIN,
                        new AccountUpdate(
                                createId(),
                                ledger,
                                drawAccount(ACCOUNT_COUNT),
                                random.drawInt(0, 2) * 200L,
                                random.pickElement(List.of(
                                        AccountState.OPEN,
                                        AccountState.OPEN,
                                        AccountState.FROZEN,
                                        AccountState.CLOSED))),
                        _ -> {});
            case 3 -> listHolds(new AccountKey(ledger, drawAccount(ACCOUNT_COUNT - 1)), 0);
            case 4, 5 -> readAccounts(ledger);
            default -> submitHold();
        }
    }

    private Transfer createTransfer() {
        var legs = new ArrayList<Leg>();
        do {
            String ledger = random.pickElement(ledgers);
            long payer = drawAccount(ACCOUNT_COUNT - 1);
            long amount = random.drawLogUniform(1, 600);
            legs.add(new Leg(ledger, payer, -amount));
            legs.add(new Leg(
                    ledger,
                    FIRST_ACCOUNT + (payer - FIRST_ACCOUNT + random.drawInt(1, ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT,
                    amount));
        } while (legs.size() < 8 && random.drawChance(0.5));
        List<Condition> conditions = random.drawChance(0.25)
                ? List.of(new Condition(
                        random.pickElement(ledgers),
                        drawAccount(ACCOUNT_COUNT - 1),
                        random.drawChance(0.5) ? Long.MIN_VALUE : random.drawInt(0, 500),
                        random.drawInt(500, 1800)))
                : List.of();
        return new Transfer(createId(), legs, conditions, random.drawChance(0.3) ? "held" : null, null);
    }

    private void submitHold() {
        boolean isLong = random.drawChance(0.3);
        Instant now = Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(context.getScheduler()));
        Hold hold = createTransfer()
                .withHold(
                        isLong ? now.plus(LONG_DURATION) : now.plusNanos(1000 * random.drawLogUniform(1000, 3_000_000)),
                        random.drawChance(0.7) ? PAYEE : null);
        submitOperation(PAYER, hold, result -> {
            context.getStatistics().addCount("hold." + result.code(), 1);
            if (!result.isCommitted()) {
                return;
            }
            for (int remaining = random.drawInt(0, 3); remaining > 0; remaining--) {
                scheduleResolution(hold, result.position());
            }
            scheduleTask(random.drawLogUniform(1, SECOND), () -> readHold(hold, result.position(), false));
            finalCalls.add(() -> readHold(hold, result.position(), !isLong));
        });
    }

    private void scheduleResolution(Hold hold, long position) {
        List<Leg> legs = hold.transfer().legs();
        String resolver = hold.resolver() == null ? PAYER : PAYEE;
        String principal = random.drawChance(0.7) ? resolver : random.pickElement(List.of(ADMIN, PAYER, PAYEE));
        boolean isPost = random.drawChance(0.6);
        long amount = isPost && legs.size() == 2 && random.drawChance(0.5)
                ? random.source().nextLong(1, legs.getLast().amount() + 1)
                : 0;
        var resolution = new Resolution(
                drawLedger(hold),
                position,
                hold.id(),
                isPost ? Resolution.Action.POST : Resolution.Action.VOID,
                amount);
        boolean isAllowed = principal.equals(resolver) || (principal.equals(ADMIN) && !isPost);
        Runnable send = () -> resolveHold(principal, resolution, isAllowed);
        scheduleTask(random.drawLogUniform(1, 2 * SECOND), send);
        finalCalls.add(send);
    }

    private void resolveHold(String principal, Resolution resolution, boolean isAllowed) {
        history.recordRequest(principal, resolution);
        sendRequest(
                principal,
                new Request.ResolveHolds(List.of(HoldMapper.createItem(resolution, context.getLedgers()))),
                reply -> {
                    ResolutionAnswer answer =
                            ((Reply.Resolutions) reply).answers().getFirst();
                    if (answer instanceof ResolutionAnswer.Failed(Reply.Failure failure)) {
                        if (failure.code().isRetryable()) {
                            scheduleTask(drawRetryDelay(), () -> resolveHold(principal, resolution, isAllowed));
                            return;
                        }
                        require(
                                !isAllowed
                                        && Set.of(ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND)
                                                .contains(failure.code()),
                                "the resolver may resolve a hold",
                                () -> resolution + " got " + failure);
                        return;
                    }
                    ResolutionResult result = HoldMapper.createResult(resolution.transferId(), answer);
                    require(isAllowed, "only the resolver resolves a hold", () -> principal + " got " + result);
                    context.getStatistics()
                            .addCount("resolution." + result.result().code() + "." + result.holdState(), 1);
                    history.recordResult(resolution, result);
                });
    }

    private void readHold(Hold hold, long position, boolean awaitsResolution) {
        sendRequest(PAYER, new Request.ReadHold(context.getLedgers().getIndex(drawLedger(hold)), position), reply -> {
            history.recordHold(HoldMapper.createInfo(position, (Reply.Hold) reply, context.getLedgers()));
            if (awaitsResolution && ((Reply.Hold) reply).details().state() == HoldState.HELD) {
                scheduleTask(drawRetryDelay(), () -> readHold(hold, position, true));
            }
        });
    }

    private void listHolds(AccountKey account, long afterPosition) {
        int limit = (int) random.drawLogUniform(1, 20);
        sendRequest(
                PAYER,
                new Request.ListHolds(
                        context.getLedgers().getIndex(account.ledger()), account.account(), afterPosition, limit),
                reply -> {
                    var page = HoldMapper.createPage((Reply.Holds) reply);
                    history.recordPage(account, afterPosition, limit, page);
                    if (page.hasMore()) {
                        listHolds(account, page.holds().getLast().hold());
                    }
                });
    }

    /** The admin's client records these reads for the history checker. */
    private void readAccounts(String ledger) {
        int ledgerIndex = context.getLedgers().getIndex(ledger);
        long seenPosition = context.getHistory().getObservedPosition();
        workload.getAdmin()
                .sendRequest(
                        switch (random.drawInt(0, 3)) {
                            case 0 ->
                                new Request.ReadStatement(
                                        Request.LATEST,
                                        ledgerIndex,
                                        drawAccount(ACCOUNT_COUNT),
                                        0,
                                        Long.MAX_VALUE,
                                        "",
                                        1000);
                            case 1 ->
                                new Request.ListAccounts(
                                        seenPosition < 100 ? Request.LATEST : seenPosition - random.drawInt(0, 50),
                                        ledgerIndex,
                                        FIRST_ACCOUNT,
                                        100,
                                        "");
                            default ->
                                new Request.ReadBalances(
                                        Request.LATEST,
                                        listAccounts(FIRST_ACCOUNT, ACCOUNT_COUNT).stream()
                                                .map(key -> new Request.AccountKey(
                                                        context.getLedgers().getIndex(key.ledger()), key.account()))
                                                .toList());
                        },
                        _ -> {});
    }

    /** Retries until the result is not retryable. */
    private void submitOperation(String principal, LedgerOperation operation, Consumer<Result> onResult) {
        Submission submission = context.getHistory().recordSubmission(ClientHistory.UNORDERED, principal, operation);
        pendingCount++;
        getConnection(principal)
                .submitItems(
                        List.of(new Connection.Item(operation, result -> {
                            pendingCount--;
                            context.getScheduler()
                                    .trace(() -> "client " + principal + " " + operation + " -> " + result);
                            if (result != null) {
                                context.getHistory().recordResult(submission, result);
                            }
                            if (result == null || result.code().isRetryable()) {
                                scheduleTask(drawRetryDelay(), () -> submitOperation(principal, operation, onResult));
                            } else {
                                onResult.accept(result);
                            }
                        })),
                        TIMEOUT_MILLIS);
    }

    /** Retries until the request is answered. */
    private void sendRequest(String principal, Request request, Consumer<Reply> onReply) {
        pendingCount++;
        getConnection(principal).sendRequest(request, TIMEOUT_MILLIS, reply -> {
            pendingCount--;
            context.getScheduler().trace(() -> "client " + principal + " " + request + " -> " + reply);
            if (reply != null && !(reply instanceof Reply.Failure)) {
                onReply.accept(reply);
                return;
            }
            require(
                    reply == null || ((Reply.Failure) reply).code().isRetryable(),
                    "a valid request is accepted",
                    () -> request + " got " + reply);
            scheduleTask(drawRetryDelay(), () -> sendRequest(principal, request, onReply));
        });
    }

    private void createToken(String principal, List<AccountKey> accounts) {
        context.getHistory().getAuthorizations().recordScope(principal, Set.copyOf(accounts));
        List<ScopeRange> scope = accounts.stream()
                .map(key -> new ScopeRange(context.getLedgers().getIndex(key.ledger()), key.account(), key.account()))
                .toList();
        workload.getAdmin()
                .sendRequestWithRetries(
                        new Request.CreateToken(principal, TokenRole.TRANSFER, scope),
                        reply -> secretsByPrincipal.put(principal, ((Reply.CreatedToken) reply).secret()));
    }

    private List<AccountKey> listAccounts(long firstAccount, int count) {
        return ledgers.stream()
                .flatMap(ledger -> LongStream.range(firstAccount, firstAccount + count)
                        .mapToObj(account -> new AccountKey(ledger, account)))
                .toList();
    }

    private long drawAccount(int count) {
        return FIRST_ACCOUNT + random.drawInt(0, count - 1);
    }

    /** A hold can also be named on a ledger that has only its condition. */
    private String drawLedger(Hold hold) {
        return random.pickElement(OperationMapper.listLedgerCodes(hold));
    }

    private TransferId createId() {
        return new TransferId(random.source().nextLong(), random.source().nextLong());
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        pendingCount++;
        context.getScheduler().schedule(delayNanos, () -> {
            pendingCount--;
            task.run();
        });
    }

    private long drawRetryDelay() {
        return random.drawLogUniform(20, 400) * MILLISECOND;
    }

    private Connection getConnection(String principal) {
        int gateway = random.pickElement(context.getCluster().getConfig().findNodes(Role.GATEWAY))
                .index();
        return connections.compute(
                gateway + principal,
                (_, current) -> current != null && current.isOpen()
                        ? current
                        : new FrameConnection(context, gateway, secretsByPrincipal.get(principal)));
    }
}
