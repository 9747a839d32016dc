package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.ApprovalMapper;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.HoldGenerator;
import com.hexmoor.testing.history.HoldHistory;
import com.hexmoor.testing.history.Submission;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A payer with a scoped token, whose holds it, a payee and the admin race to resolve before they expire. Transfers, conditions, updates and reads
 * compete for the same few accounts. Each call goes to a random gateway. Some holds need the payee's approval.
 *
 * <p>The traffic continues through {@link RecoveryProcedures}, where it also resolves and retries earlier holds, which a rollback or a restore may have lost.
 */
final class HoldTraffic {
    /** The name of a setting override, true or false, that replaces the draw of whether a run has holds. */
    static final String ENABLED_OVERRIDE = "hold_traffic";

    private static final double PROBABILITY = 0.5;
    static final long FIRST_ACCOUNT = 4_000_000;

    static final int ACCOUNT_COUNT = HoldGenerator.ACCOUNT_COUNT;
    private static final String RESOLVER_PROMISE = "the resolver, and only the resolver, resolves a hold";
    private static final int TIMEOUT_MILLIS = 2000;
    private static final String ADMIN = "admin";
    static final String PAYER = HoldGenerator.PAYER;
    static final String PAYEE = HoldGenerator.PAYEE;

    private static final int MAX_REVISITED_HOLDS = 20;

    /** A hold with its result in some log. */
    private record CommittedHold(Hold hold, Result result) {}

    private final RandomChoices random;
    private final List<String> ledgers;
    private final HoldGenerator generator;
    private final HoldHistory history = new HoldHistory(Set.of(ADMIN));
    private final Map<String, String> secretsByPrincipal = new TreeMap<>(Map.of(ADMIN, ClusterGenerator.ADMIN_TOKEN));
    private final Map<String, Connection> connections = new LinkedHashMap<>();
    private final List<Runnable> finalCalls = new ArrayList<>();
    private final List<CommittedHold> committedHolds = new ArrayList<>();

    /** By account, a position that was committed before a listing did not find the account. */
    private final Map<AccountKey, Long> absentPositions = new HashMap<>();

    private SimulationContext context;
    private Workload workload;
    private final boolean isEnabled;
    private int pendingCount;
    private int pendingOpeningCount;
    private boolean needsTokens;

    /** Whether the log continues a prefix, which can end before an account's opening. */
    private boolean isOnPrefix;

    /** It has its own random source, so that a run without holds is unchanged. */
    HoldTraffic(SimulationContext context, Workload workload, long seed, @Nullable String enabledOverride) {
        this.context = context;
        this.workload = workload;
        random = new RandomChoices(new SplittableRandom(~seed * 131).split());
        ledgers = List.copyOf(workload.getAccounts().getLedgers());
        generator = new HoldGenerator(random.source(), ledgers, FIRST_ACCOUNT);
        boolean isDrawn = random.drawChance(PROBABILITY);
        isEnabled = enabledOverride == null ? isDrawn : Boolean.parseBoolean(enabledOverride);
    }

    void scheduleIfDrawn(long durationNanos) {
        if (!isEnabled) {
            return;
        }
        pendingOpeningCount = generator.listAccounts().size();
        generator
                .listAccounts()
                .forEach(key -> submitOperation(
                        ADMIN,
                        new AccountOpening(key.ledger(), key.account(), random.drawInt(0, 3) * 500L, 0),
                        _ -> pendingOpeningCount--));
        createToken(PAYER);
        createToken(PAYEE);
        context.setHoldTraffic(this);
        scheduleBursts(durationNanos, 25);
    }

    /** Adds traffic to a later part of a run that has had some. */
    void scheduleFurtherTraffic(long durationNanos) {
        if (needsTokens) {
            needsTokens = false;
            createToken(PAYER);
            createToken(PAYEE);
        }
        random.shuffleElements(committedHolds).stream()
                .limit(MAX_REVISITED_HOLDS)
                .forEach(earlier ->
                        scheduleWithTokens(random.source().nextLong(durationNanos), () -> revisitHold(earlier)));
        scheduleBursts(durationNanos, 4);
    }

    /** Moves to a log that continues a prefix of the last one. No call may be pending. */
    void continueOnPrefix(SimulationContext newContext, Workload newWorkload) {
        context = newContext;
        workload = newWorkload;
        history.discardAnswers();
        isOnPrefix = true;
        absentPositions.clear();
        secretsByPrincipal.keySet().retainAll(Set.of(ADMIN));
        needsTokens = true;
    }

    /** On a healed cluster, waits for every call, repeats every resolution, and waits for the expiry of each short hold. */
    void requireFinished() {
        waitForCalls();
        List.copyOf(finalCalls).forEach(Runnable::run);
        finalCalls.clear();
        if (context.findHoldTraffic().isPresent()) {
            generator.listAccounts(PAYER).forEach(this::awaitExpiries);
        }
        waitForCalls();
        connections.values().forEach(Connection::close);
        connections.clear();
    }

    void checkLog(List<LogEntry> log) {
        history.checkLog(log);
        for (LogEntry entry : log) {
            require(
                    !(entry.operation() instanceof AccountOpening opening
                            && entry.result().position()
                                    <= absentPositions.getOrDefault(
                                            new AccountKey(opening.ledger(), opening.account()), 0L)),
                    "a listing finds each opened account",
                    entry::toString);
        }
    }

    private void scheduleBursts(long durationNanos, int maxBurstCount) {
        for (long remaining = random.drawLogUniform(1, maxBurstCount); remaining > 0; remaining--) {
            long burstNanos = random.source().nextLong(durationNanos);
            for (long size = random.drawLogUniform(1, 20); size > 0; size--) {
                scheduleWithTokens(burstNanos + random.drawLogUniform(1, 20 * MILLISECOND), this::sendNextCall);
            }
        }
    }

    private void waitForCalls() {
        context.requireProgress(
                "holds are resolved or expire",
                60 * SECOND,
                () -> pendingCount == 0,
                () -> "pendingCount=" + pendingCount);
    }

    private void scheduleWithTokens(long delayNanos, Runnable task) {
        scheduleTask(delayNanos, () -> {
            if (secretsByPrincipal.keySet().containsAll(List.of(PAYER, PAYEE))) {
                task.run();
            } else {
                scheduleWithTokens(drawRetryDelay(), task);
            }
        });
    }

    private void sendNextCall() {
        String ledger = random.pickElement(ledgers);
        switch (random.drawInt(0, 11)) {
            case 0, 1 -> submitOperation(PAYER, generator.createTransfer(), _ -> {});
            case 2 ->
                submitOperation(
                        ADMIN,
                        new AccountUpdate(
                                generator.createId(),
                                ledger,
                                drawAccount(),
                                random.drawInt(0, 2) * 200L,
                                random.pickElement(List.of(
                                        AccountState.OPEN,
                                        AccountState.OPEN,
                                        AccountState.FROZEN,
                                        AccountState.CLOSED))),
                        _ -> {});
            case 3 -> listHolds(generator.drawPayerAccount(), 0);
            case 4, 5 -> readAccounts(ledger);
            default -> submitHold(generator.createHold(getNow()), _ -> {});
        }
    }

    private void submitHold(Hold hold, Consumer<Result> onResult) {
        Consumer<Result> onFinalResult = result -> {
            onResult.accept(result);
            followHold(hold, result);
        };
        if (generator.needsApproval(hold)) {
            submitWithApproval(hold, onFinalResult);
        } else {
            submitOperation(PAYER, hold, onFinalResult);
        }
    }

    /** Renews the approval until the hold has a final result. Some approvals do not cover it, and a rotation of the key ends others. */
    private void submitWithApproval(Hold hold, Consumer<Result> onResult) {
        Transfer transfer = hold.transfer();
        ApprovalTerms terms = generator.createTerms(hold);
        sendRequest(
                PAYEE, new Request.CreateApproval(ApprovalMapper.createTerms(terms, context.getLedgers())), reply -> {
                    context.getHistory().getAuthorizations().recordApproval(hold.id(), PAYEE, PAYEE, terms);
                    Hold approved = transfer.withApprovals(((Reply.Approval) reply).approval())
                            .withHold(hold.until(), hold.resolver());
                    submitOperation(PAYER, approved, result -> {
                        context.getStatistics().addCount("hold.approved." + result.code(), 1);
                        if (result.code() == ResultCode.FORBIDDEN) {
                            scheduleTask(drawRetryDelay(), () -> submitWithApproval(hold, onResult));
                        } else {
                            onResult.accept(result);
                        }
                    });
                });
    }

    private void followHold(Hold hold, Result result) {
        context.getStatistics().addCount("hold." + result.code(), 1);
        if (!result.isCommitted()) {
            return;
        }
        committedHolds.add(new CommittedHold(hold, result));
        generator.createAttempts(hold, result.position(), ADMIN).forEach(this::scheduleAttempt);
        scheduleTask(random.drawLogUniform(1, SECOND), () -> readHold(hold, result.position()));
        finalCalls.add(() -> readHold(hold, result.position()));
    }

    /** Resolves the hold at its earlier position, which the log may have reused, and then submits it again. */
    private void revisitHold(CommittedHold earlier) {
        Hold hold = earlier.hold;
        Resolution resolution = generator.createResolution(hold, earlier.result.position());
        resolveHold(HoldGenerator.getResolver(hold), resolution, failure -> {
            context.getStatistics().addCount("hold.revisited." + (failure == null ? "resolved" : failure.code()), 1);
            submitHold(
                    hold,
                    retry -> require(
                            failure == null
                                    || retry.position() != earlier.result.position()
                                    || !Objects.equals(retry.time(), earlier.result.time()),
                            RESOLVER_PROMISE,
                            () -> resolution + " got " + failure + ", but the hold has " + retry));
        });
    }

    private void scheduleAttempt(HoldGenerator.Attempt attempt) {
        Runnable send = () -> resolveHold(
                attempt.principal(),
                attempt.resolution(),
                failure -> require(
                        attempt.isAllowed() == (failure == null), RESOLVER_PROMISE, () -> attempt + " got " + failure));
        scheduleTask(random.drawLogUniform(1, 2 * SECOND), send);
        finalCalls.add(send);
    }

    /** onAnswer receives the refusal, or null after a final result. */
    private void resolveHold(String principal, Resolution resolution, Consumer<Reply.@Nullable Failure> onAnswer) {
        history.recordRequest(principal, resolution);
        sendRequest(
                principal,
                new Request.ResolveHolds(List.of(HoldMapper.createItem(resolution, context.getLedgers()))),
                reply -> {
                    ResolutionAnswer answer =
                            ((Reply.Resolutions) reply).answers().getFirst();
                    if (!(answer instanceof ResolutionAnswer.Failed(Reply.Failure failure))) {
                        ResolutionResult result = HoldMapper.createResult(resolution.transferId(), answer);
                        context.getStatistics()
                                .addCount("resolution." + result.result().code() + "." + result.holdState(), 1);
                        history.recordResult(resolution, result);
                        onAnswer.accept(null);
                    } else if (failure.code().isRetryable()) {
                        scheduleTask(drawRetryDelay(), () -> resolveHold(principal, resolution, onAnswer));
                    } else {
                        require(
                                Set.of(ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND).contains(failure.code()),
                                RESOLVER_PROMISE,
                                () -> resolution + " got " + failure);
                        onAnswer.accept(failure);
                    }
                });
    }

    private Instant getNow() {
        return Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(context.getScheduler()));
    }

    private void readHold(Hold hold, long position) {
        sendRequest(
                PAYER,
                new Request.ReadHold(context.getLedgers().getIndex(generator.drawLedger(hold)), position),
                reply -> history.recordHold(HoldMapper.createInfo(position, (Reply.Hold) reply, context.getLedgers())));
    }

    /** Lists the holds of account until only long ones are open. */
    private void awaitExpiries(AccountKey account) {
        int limit = FrameLimits.MAX_ITEMS;
        sendRequest(
                ADMIN,
                new Request.ListHolds(context.getLedgers().getIndex(account.ledger()), account.account(), 0, limit),
                reply -> {
                    var page = HoldMapper.createPage((Reply.Holds) reply);
                    history.recordPage(account, 0, limit, page);
                    if (page.holds().stream().anyMatch(hold -> HoldGenerator.isShort(hold.until(), getNow()))) {
                        scheduleTask(drawRetryDelay(), () -> awaitExpiries(account));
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
                                        Request.LATEST, ledgerIndex, drawAccount(), 0, Long.MAX_VALUE, "", 1000);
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
                                        generator.listAccounts().stream()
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
        long observedPosition = context.getHistory().getObservedPosition();
        boolean mayPrecedeOpening = pendingOpeningCount > 0 && request instanceof Request.ListHolds;
        getConnection(principal).sendRequest(request, TIMEOUT_MILLIS, reply -> {
            pendingCount--;
            context.getScheduler().trace(() -> "client " + principal + " " + request + " -> " + reply);
            if (reply != null && !(reply instanceof Reply.Failure)) {
                onReply.accept(reply);
                return;
            }
            if (isOnPrefix
                    && request instanceof Request.ListHolds listing
                    && reply instanceof Reply.Failure refusal
                    && refusal.code() == ErrorCode.NOT_FOUND) {
                absentPositions.merge(
                        new AccountKey(context.getLedgers().getCode(listing.ledger()), listing.account()),
                        observedPosition,
                        Math::max);
                return;
            }
            require(
                    !(reply instanceof Reply.Failure failure)
                            || failure.code().isRetryable()
                            || (mayPrecedeOpening && failure.code() == ErrorCode.NOT_FOUND),
                    "a valid request is accepted",
                    () -> request + " got " + reply);
            scheduleTask(drawRetryDelay(), () -> sendRequest(principal, request, onReply));
        });
    }

    private void createToken(String principal) {
        List<AccountKey> accounts = generator.listAccounts(principal);
        context.getHistory().getAuthorizations().recordScope(principal, Set.copyOf(accounts));
        List<ScopeRange> scope = accounts.stream()
                .map(key -> new ScopeRange(context.getLedgers().getIndex(key.ledger()), key.account(), key.account()))
                .toList();
        workload.getAdmin()
                .sendRequestWithRetries(
                        new Request.CreateToken(principal, TokenRole.TRANSFER, scope),
                        reply -> secretsByPrincipal.put(principal, ((Reply.CreatedToken) reply).secret()));
    }

    private long drawAccount() {
        return FIRST_ACCOUNT + random.drawInt(0, ACCOUNT_COUNT - 1);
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
