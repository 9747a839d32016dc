package com.hexmoor.testing.audit;

import static com.hexmoor.testing.history.HoldGenerator.PAYEE;
import static com.hexmoor.testing.history.HoldGenerator.PAYER;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.testing.history.AuthorizationHistory;
import com.hexmoor.testing.history.HoldGenerator;
import com.hexmoor.testing.history.HoldHistory;
import com.hexmoor.testing.history.PromiseViolation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Holds of members with scoped tokens, whose resolutions race with each other and with the expiry. Each attempt goes to a random gateway, through HTTP
 * or the client library, and is repeated until it has an answer. Each payment has its own virtual thread. Holds that stay open are resolved
 * later, several in one request, so some are open during every fault.
 */
final class HoldLoad implements MemberLoad {
    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(10);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_PENDING_PAYMENTS = 200;
    private static final int MAX_RESOLUTIONS_PER_REQUEST = 20;
    private static final int MIN_OPEN_HOLDS = 200;
    private static final int MAX_LEDGERS = 4;
    private static final long OPENING_BALANCE = 50_000;

    /** One principal's connections. It has a client for each gateway. */
    private record Member(List<HexmoorClient> clients, HttpGateways http) {}

    private record OpenHold(Hold hold, long position) {}

    private final HexmoorClient admin;
    private final LongSupplier seenPosition;
    /** Guarded by itself. */
    private final List<OpenHold> openHolds = new ArrayList<>();

    private final HoldGenerator generator;
    private final HoldHistory history;
    private final AuthorizationHistory authorizations = new AuthorizationHistory();
    private final Map<String, Member> membersByPrincipal = new HashMap<>();
    private final Map<TransferId, Hold> holdsById = new ConcurrentHashMap<>();
    private final Queue<Result> holdResults = new ConcurrentLinkedQueue<>();
    private final Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    private final Semaphore paymentPermits = new Semaphore(MAX_PENDING_PAYMENTS);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final CompletableFuture<Void> loadEnd;
    private volatile boolean isStopping;
    private volatile long deadlineMillis = Long.MAX_VALUE;

    /** Opens the accounts, creates the tokens and starts the load. A read must reflect the seenPosition from before it was sent. */
    HoldLoad(HexmoorClient admin, ClientConfig config, ClientOptions options, LongSupplier seenPosition) {
        this.admin = admin;
        this.seenPosition = seenPosition;
        var random = new SplittableRandom();
        List<String> ledgers =
                admin.getLedgers().getCodes().stream().limit(MAX_LEDGERS).toList();
        generator = new HoldGenerator(random, ledgers, random.nextLong(1L << 59, 1L << 60));
        history = new HoldHistory(Set.of(admin.getPrincipal()));
        List<AccountOpening> openings = generator.listAccounts().stream()
                .map(key -> new AccountOpening(key.ledger(), key.account(), OPENING_BALANCE, 0))
                .toList();
        AccountSetup.openAccounts(admin, openings);
        membersByPrincipal.put(admin.getPrincipal(), connectMember(config, options));
        for (String principal : List.of(PAYER, PAYEE)) {
            List<AccountKey> accounts = generator.listAccounts(principal);
            authorizations.recordScope(principal, Set.copyOf(accounts));
            List<AccountRange> scope = accounts.stream()
                    .map(key -> new AccountRange(key.ledger(), key.account(), key.account()))
                    .toList();
            String secret = MemberLoad.runTokenCommand(() -> admin.createToken(principal, TokenRole.TRANSFER, scope))
                    .secret();
            membersByPrincipal.put(principal, connectMember(config.withToken(Objects.requireNonNull(secret)), options));
        }

        loadEnd = CompletableFuture.runAsync(this::runLoad, threads);
    }

    List<AccountKey> listAccounts() {
        return generator.listAccounts();
    }

    @Override
    public Promise getPromise() {
        return Promise.HOLDS;
    }

    @Override
    public void requestStop() {
        isStopping = true;
    }

    /** Lets every payment finish within recoveryTimeout, and then resolves the holds that are still open. */
    @Override
    public void finishCalls(AuditReport report, Duration recoveryTimeout) {
        finishPayments(recoveryTimeout);
        startTask(() -> resolveOpenHolds(0)).join();
        failures.forEach(failure -> report.addFailure(Promise.HOLDS, failure));
    }

    @Override
    public void close() {
        finishPayments(Duration.ZERO);
        for (Member member : membersByPrincipal.values()) {
            member.clients.forEach(HexmoorClient::close);
            member.http.close();
        }
    }

    private void finishPayments(Duration timeout) {
        deadlineMillis = System.currentTimeMillis() + timeout.toMillis();
        isStopping = true;
        loadEnd.join();
        paymentPermits.acquireUninterruptibly(MAX_PENDING_PAYMENTS);
        paymentPermits.release(MAX_PENDING_PAYMENTS);
    }

    private void runLoad() {
        while (!isStopping) {
            LockSupport.parkNanos(PAYMENT_INTERVAL.toNanos());
            if (paymentPermits.tryAcquire()) {
                var _ = startTask(this::runPayment).whenComplete((_, _) -> paymentPermits.release());
            }
        }
    }

    private CompletableFuture<Void> startTask(Runnable task) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        task.run();
                    } catch (PromiseViolation violation) {
                        failures.add(new IllegalStateException(violation.getMessage()));
                    } catch (RuntimeException e) {
                        failures.add(e);
                    }
                },
                threads);
    }

    private void runPayment() {
        Hold hold = generator.createHold(Instant.ofEpochMilli(System.currentTimeMillis()));
        holdsById.put(hold.id(), hold);
        Result result = submitHold(hold);
        if (!result.isCommitted()) {
            return;
        }
        List<HoldGenerator.Attempt> attempts = generator.createAttempts(hold, result.position(), admin.getPrincipal());
        List<CompletableFuture<Void>> races = attempts.stream()
                .map(attempt -> startTask(() -> {
                    LockSupport.parkNanos(
                            (long) Math.pow(1e9, ThreadLocalRandom.current().nextDouble()));
                    resolveHolds(List.of(attempt));
                }))
                .toList();
        if (ThreadLocalRandom.current().nextInt(10) == 0) {
            listHolds(generator.drawPayerAccount());
        }
        races.forEach(CompletableFuture::join);
        boolean isShort = HoldGenerator.isShort(hold.until(), Instant.ofEpochMilli(System.currentTimeMillis()));
        while (readHold(hold, result.position()).state() == HoldState.HELD) {
            if (!isShort) {
                synchronized (openHolds) {
                    openHolds.add(new OpenHold(hold, result.position()));
                }
                resolveOpenHolds(MIN_OPEN_HOLDS + MAX_RESOLUTIONS_PER_REQUEST);
                break;
            }
            pauseForRetry(ResultCode.TIMEOUT, "the hold at position=" + result.position() + " has not expired");
        }
        if (ThreadLocalRandom.current().nextInt(4) == 0) {
            submitHold(hold);
            attempts.forEach(attempt -> resolveHolds(List.of(attempt)));
        }
    }

    /** Resolves random open holds until at most remainingCount are left. */
    private void resolveOpenHolds(int remainingCount) {
        while (true) {
            var attempts = new ArrayList<HoldGenerator.Attempt>();
            synchronized (openHolds) {
                if (openHolds.size() <= remainingCount) {
                    return;
                }
                while (!openHolds.isEmpty() && attempts.size() < MAX_RESOLUTIONS_PER_REQUEST) {
                    OpenHold open = openHolds.remove(ThreadLocalRandom.current().nextInt(openHolds.size()));
                    attempts.add(new HoldGenerator.Attempt(
                            HoldGenerator.getResolver(open.hold),
                            generator.createResolution(open.hold, open.position),
                            true));
                }
            }
            attempts.stream()
                    .collect(Collectors.groupingBy(HoldGenerator.Attempt::principal))
                    .values()
                    .forEach(this::resolveHolds);
        }
    }

    /** Renews an approval that does not cover the hold. */
    private Result submitHold(Hold hold) {
        while (true) {
            Hold approved = generator.needsApproval(hold) ? approveHold(hold) : hold;
            Result result =
                    callWithRetries(PAYER, client -> client.submit(approved), http -> http.submitHold(approved));
            if (result.status().isFinal()) {
                holdResults.add(result);
                return result;
            }
            require(
                    result.code().isRetryable()
                            || (result.code() == ResultCode.FORBIDDEN && generator.needsApproval(hold)),
                    "a valid hold is accepted",
                    () -> hold + " got " + result);
            pauseForRetry(ResultCode.TIMEOUT, hold + " got " + result);
        }
    }

    private Hold approveHold(Hold hold) {
        ApprovalTerms terms = generator.createTerms(hold);
        authorizations.recordApproval(hold.id(), PAYEE, PAYEE, terms);
        String approval = callWithRetries(
                PAYEE,
                client -> client.createApproval(terms),
                http -> getMember(PAYEE).clients.get(http.gateway()).createApproval(terms));
        return hold.transfer().withApprovals(approval).withHold(hold.until(), hold.resolver());
    }

    /** Sends attempts, which have one principal and different holds, in one request, and repeats those without an answer. */
    private void resolveHolds(List<HoldGenerator.Attempt> attempts) {
        attempts.forEach(attempt -> history.recordRequest(attempt.principal(), attempt.resolution()));
        for (List<HoldGenerator.Attempt> pending = attempts; !pending.isEmpty(); ) {
            List<Resolution> resolutions =
                    pending.stream().map(HoldGenerator.Attempt::resolution).toList();
            List<ResolutionResult> answers = callWithRetries(
                    pending.getFirst().principal(),
                    client -> client.resolveHolds(resolutions),
                    http -> http.resolveHolds(resolutions));
            var unanswered = new ArrayList<HoldGenerator.Attempt>();
            for (int index = 0; index < pending.size(); index++) {
                if (answers.get(index).result().code().isRetryable()) {
                    unanswered.add(pending.get(index));
                } else {
                    recordAnswer(pending.get(index), answers.get(index));
                }
            }
            if (!unanswered.isEmpty()) {
                pauseForRetry(ResultCode.TIMEOUT, pending + " got " + answers);
            }
            pending = unanswered;
        }
    }

    private void recordAnswer(HoldGenerator.Attempt attempt, ResolutionResult answer) {
        ResultCode code = answer.result().code();
        require(
                attempt.isAllowed()
                        ? code.getStatus().isFinal()
                        : code == ResultCode.FORBIDDEN || code == ResultCode.NOT_FOUND,
                "the resolver, and only the resolver, resolves a hold",
                () -> attempt + " got " + answer);
        if (attempt.isAllowed()) {
            history.recordResult(attempt.resolution(), answer);
        }
    }

    private HoldInfo readHold(Hold hold, long position) {
        String ledger = generator.drawLedger(hold);
        long minPosition = Math.max(position, seenPosition.getAsLong());
        HoldInfo info = callWithRetries(
                PAYER, client -> client.readHold(ledger, position), http -> http.readHold(ledger, position));
        requireFreshRead(info, info.position(), minPosition);
        require(
                generator.needsApproval(hold)
                        || info.heldLegs().equals(hold.transfer().legs()),
                "the submitter of a hold sees all its legs",
                info::toString);
        history.recordHold(info);
        return info;
    }

    /** Reads the first page, and the page of recent holds. */
    private void listHolds(AccountKey key) {
        int limit = ThreadLocalRandom.current().nextInt(1, 50);
        long recentPosition = holdResults.stream()
                .skip(Math.max(0, holdResults.size() - 50))
                .findFirst()
                .orElseThrow()
                .position();
        for (long afterPosition : List.of(0L, recentPosition)) {
            long minPosition = seenPosition.getAsLong();
            HoldPage page = callWithRetries(
                    PAYER,
                    client -> client.listHolds(key.ledger(), key.account(), afterPosition, limit),
                    http -> http.listHolds(key, afterPosition, limit));
            requireFreshRead(page, page.position(), minPosition);
            history.recordPage(key, afterPosition, limit, page);
        }
    }

    private static void requireFreshRead(Object reply, long position, long minPosition) {
        require(
                position >= minPosition,
                "a read of holds never goes backwards",
                () -> reply + " is before minPosition=" + minPosition);
    }

    private <T> T callWithRetries(
            String principal,
            Function<HexmoorClient, CompletableFuture<T>> libraryCall,
            Function<HttpHolds, CompletableFuture<T>> httpCall) {
        Member member = getMember(principal);
        while (true) {
            int gateway = ThreadLocalRandom.current().nextInt(member.clients.size());
            try {
                return HexmoorClient.await(
                        ThreadLocalRandom.current().nextInt(3) == 0
                                ? httpCall.apply(new HttpHolds(member.http, gateway))
                                : libraryCall.apply(member.clients.get(gateway)));
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                pauseForRetry(e.getCode(), String.valueOf(e.getMessage()));
            }
        }
    }

    /** Throws once the recovery timeout has passed. */
    private void pauseForRetry(ResultCode code, String reason) {
        if (System.currentTimeMillis() >= deadlineMillis) {
            throw new HexmoorException(code, reason);
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }

    private Member getMember(String principal) {
        return Objects.requireNonNull(membersByPrincipal.get(principal));
    }

    @Override
    public void checkLog(List<LogEntry> allEntries, AuditReport report) {
        List<LogEntry> log = allEntries.stream()
                .filter(entry -> entry.operation().id() != null
                        && holdsById.containsKey(entry.operation().id()))
                .toList();
        report.addChecks(Promise.HOLDS, holdsById.size());
        report.addNote(describeLog(log));
        history.checkLog(log);
        log.forEach(authorizations::checkEntry);
        Map<Long, LogEntry> entriesByPosition =
                log.stream().collect(Collectors.toMap(LogEntry::position, entry -> entry));
        for (Result result : holdResults) {
            LogEntry entry = entriesByPosition.get(result.position());
            require(
                    entry != null
                            && entry.operation().equals(holdsById.get(result.id()))
                            && entry.result().code() == result.code()
                            && Objects.equals(entry.result().time(), result.time()),
                    "acknowledged means saved",
                    () -> result + " differs from " + entry);
        }
    }

    private static String describeLog(List<LogEntry> log) {
        var counts = new TreeMap<String, Integer>();
        for (LogEntry entry : log) {
            if (entry.operation() instanceof Hold) {
                counts.merge("hold " + entry.result().status(), 1, Integer::sum);
            } else if (entry.operation() instanceof HoldResolution resolution) {
                counts.merge(
                        entry.result().isCommitted()
                                ? resolution.getResultingState().toString()
                                : "hold_resolved",
                        1,
                        Integer::sum);
            }
        }
        return "holds=" + counts;
    }

    private static Member connectMember(ClientConfig config, ClientOptions options) {
        var clients = new ArrayList<HexmoorClient>();
        for (int gateway = 0; gateway < config.endpoints().size(); gateway++) {
            ClientOptions connectOptions =
                    options.withTimeout(Audit.CONNECT_TIMEOUT).withPreferredGateway(gateway);
            clients.add(HexmoorClient.connect(config, connectOptions).withTimeout(options.timeout()));
        }
        return new Member(clients, new HttpGateways(config, options.timeout()));
    }
}
