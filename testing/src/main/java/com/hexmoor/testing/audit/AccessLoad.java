package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Scoped tokens of three roles, which make allowed and forbidden calls on random gateways, from their creation until long after their revocation.
 * Two principals use the same ids. One thread sends all calls, and waits for none of a token's.
 */
final class AccessLoad implements MemberLoad {
    private static final List<String> PRINCIPALS = List.of("audit-member-0", "audit-member-1");
    private static final List<TokenRole> ROLES = List.of(TokenRole.READ, TokenRole.TRANSFER, TokenRole.ADMIN);
    private static final long SCOPE_WIDTH = 1 << 30;
    private static final Duration CALL_INTERVAL = Duration.ofMillis(10);
    private static final int CALLS_PER_TOKEN = 80;
    private static final int MAX_KEPT_TOKENS = 20;

    private final HexmoorClient admin;
    private final ClientConfig config;
    private final ClientOptions options;
    private final HttpGateways http;
    private final AccessHistory history = new AccessHistory();
    private final SplittableRandom random = new SplittableRandom();
    /** The scope starts here. The previous account is open too. */
    private final long firstAccount = random.nextLong(FIRST_ACCOUNT + SCOPE_WIDTH, (1L << 58) - SCOPE_WIDTH);

    private final String ledger;
    private final long firstPosition;
    private final List<AccessToken> tokens = new ArrayList<>();
    private final Set<String> keptTokenIds = new HashSet<>();
    private final List<CompletableFuture<?>> pendingCalls = new ArrayList<>();
    private final long[] idCounts = new long[PRINCIPALS.size()];
    private final CompletableFuture<Void> loadEnd;
    private long operationCount;
    private volatile boolean isStopping;
    private volatile long deadlineMillis = Long.MAX_VALUE;

    /** Opens the accounts and starts the load. */
    AccessLoad(HexmoorClient admin, ClientConfig config, ClientOptions options) {
        this.admin = admin;
        this.config = config;
        this.options = options;
        http = new HttpGateways(config, options.timeout());
        ledger = admin.getLedgers().getCode(0);
        AccountSetup.openAccounts(
                admin,
                LongStream.rangeClosed(firstAccount - 1, firstAccount + 1)
                        .mapToObj(account -> new AccountOpening(ledger, account, 1_000_000, 0))
                        .toList());
        firstPosition = admin.getHighestPosition();
        loadEnd = CompletableFuture.runAsync(
                this::runLoad,
                task -> Thread.ofPlatform().name("audit-access").daemon().start(task));
    }

    @Override
    public Promise getPromise() {
        return Promise.ACCESS;
    }

    @Override
    public void requestStop() {
        isStopping = true;
    }

    /** Uses every token once more, and checks the list of tokens. */
    @Override
    public void finishCalls(AuditReport report, Duration recoveryTimeout) {
        deadlineMillis = System.currentTimeMillis() + recoveryTimeout.toMillis();
        loadEnd.join();
        pendingCalls.forEach(CompletableFuture::join);
        tokens.forEach(token -> sendRandomCall(token, null).join());
        Set<String> listedIds = listTokenIds(admin);
        for (AccessToken token : tokens) {
            if (listedIds.contains(token.id()) != keptTokenIds.contains(token.id())) {
                report.addViolation(
                        Promise.REVOCATION, token + " has the wrong state isListed=" + listedIds.contains(token.id()));
            }
        }
    }

    @Override
    public void checkLog(List<LogEntry> log, AuditReport report) {
        history.checkLog(
                log.stream()
                        .filter(entry -> PRINCIPALS.contains(entry.principal()))
                        .toList(),
                report);
    }

    /** Checks that a token that was revoked before restoredPosition is not valid in the restored cluster. */
    void checkRestoredTokens(HexmoorClient restored, long restoredPosition, AuditReport report) {
        Set<String> listedIds = listTokenIds(restored);
        for (AccessToken token : tokens) {
            if (history.isRevokedBefore(token.id(), restoredPosition)) {
                report.addChecks(Promise.REVOCATION, 1);
                if (listedIds.contains(token.id())) {
                    report.addViolation(Promise.REVOCATION, token + " is valid again after the restore");
                }
            }
        }
    }

    @Override
    public void close() {
        isStopping = true;
        deadlineMillis = 0;
        http.close();
    }

    private static Set<String> listTokenIds(HexmoorClient client) {
        return Set.copyOf(HexmoorClient.await(client.listTokens()).stream()
                .filter(token -> PRINCIPALS.contains(token.principal()))
                .map(AccessToken::id)
                .toList());
    }

    private void runLoad() {
        do {
            try {
                useToken(HexmoorClient.await(admin.createToken(
                        PRINCIPALS.get(random.nextInt(PRINCIPALS.size())),
                        ROLES.get(random.nextInt(ROLES.size())),
                        List.of(new AccountRange(ledger, firstAccount, firstAccount + SCOPE_WIDTH - 1)))));
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                LockSupport.parkNanos(CALL_INTERVAL.toNanos());
            }
            pendingCalls.removeIf(call -> call.state() == Future.State.SUCCESS);
        } while (!isStopping);
    }

    /** Most tokens are revoked while they have calls in flight. A tenth of the calls use an earlier token. */
    private void useToken(AccessToken token) {
        tokens.add(token);
        boolean isKept = keptTokenIds.size() < MAX_KEPT_TOKENS && random.nextInt(5) == 0;
        if (isKept) {
            keptTokenIds.add(token.id());
        }
        String endpoint =
                config.endpoints().get(random.nextInt(config.endpoints().size()));
        HexmoorClient client = connectClient(token, endpoint);
        var calls = new ArrayList<CompletableFuture<?>>();
        for (int index = 0; index < CALLS_PER_TOKEN; index++) {
            if (index == CALLS_PER_TOKEN * 3 / 4 && !isKept) {
                history.recordRevocationStart(token.id(), System.nanoTime());
                pendingCalls.add(CompletableFuture.runAsync(() -> revokeToken(token), Thread::startVirtualThread));
            }
            calls.add(
                    random.nextInt(10) == 0
                            ? sendRandomCall(tokens.get(random.nextInt(tokens.size())), null)
                            : sendRandomCall(token, random.nextBoolean() ? client : null));
            LockSupport.parkNanos(CALL_INTERVAL.toNanos());
        }
        pendingCalls.add(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync(
                        (_, _) -> {
                            if (client != null) {
                                client.close();
                            }
                        },
                        Thread::startVirtualThread));
    }

    /** Returns null, and records the failure, unless the gateway accepts the token. */
    private @Nullable HexmoorClient connectClient(AccessToken token, String endpoint) {
        long sentNanos = System.nanoTime();
        try {
            return HexmoorClient.connect(
                    config.withToken(getSecret(token)).withEndpoints(List.of(endpoint)),
                    options.withRetryRefusals(false));
        } catch (HexmoorException e) {
            history.recordRead(new AccessHistory.Call(
                    token.id(), "connect to " + endpoint, true, sentNanos, System.nanoTime(), e.getCode()));
            return null;
        }
    }

    private void revokeToken(AccessToken token) {
        while (true) {
            try {
                try {
                    HexmoorClient.await(admin.revokeToken(token.id()));
                } catch (HexmoorException e) {
                    // An earlier attempt may have revoked it.
                    if (e.getCode() != ResultCode.NOT_FOUND) {
                        throw e;
                    }
                }
                long acknowledgedNanos = System.nanoTime();
                history.recordRevocation(token.id(), acknowledgedNanos, HexmoorClient.await(admin.readPosition()));
                return;
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable() || System.currentTimeMillis() >= deadlineMillis) {
                    throw e;
                }
                LockSupport.parkNanos(CALL_INTERVAL.toNanos());
            }
        }
    }

    /** Sends the call through client, or through HTTP if that is null. The future completes once it is recorded. */
    private CompletableFuture<?> sendRandomCall(AccessToken token, @Nullable HexmoorClient client) {
        boolean isInScope = random.nextInt(5) > 0;
        long account = isInScope ? firstAccount + random.nextInt(2) : firstAccount - 1;
        boolean mayTransfer = token.role() != TokenRole.READ;
        boolean mayAdminister = isInScope && token.role() == TokenRole.ADMIN;
        // The amount makes each operation unique, and some of them lack funds.
        long amount = ++operationCount * (random.nextInt(5) == 0 ? 1_000_000 : 1);
        Transfer transfer = Transfer.of(createId(token), ledger, account, firstAccount + random.nextInt(2), amount);
        var keys = List.of(new Request.AccountKey(0, firstAccount), new Request.AccountKey(0, account));
        long minPosition = random.nextBoolean() ? firstPosition : Request.LATEST;
        return switch (random.nextInt(14)) {
            case 0, 1 -> sendRead(token, client, new Request.ReadBalances(minPosition, keys), isInScope);
            case 2 ->
                sendRead(token, client, new Request.ReadStatement(Request.LATEST, 0, account, 0, 1, "", 1), isInScope);
            case 3 -> sendRead(token, client, new Request.ReadLog(1, 1), false);
            case 4 -> sendRead(token, client, new Request.ReadTotals(Request.LATEST, 0, ""), false);
            case 5 -> submitOperation(token, client, transfer.withOverride(true), false);
            case 6 -> {
                Condition condition = Condition.requireMinBalance(ledger, firstAccount - 1, 0);
                yield submitOperation(token, client, transfer.withConditions(condition), false);
            }
            case 7 -> {
                long newAccount = isInScope ? firstAccount + 1 + operationCount : account - operationCount;
                yield submitOperation(token, client, new AccountOpening(ledger, newAccount, 1, 0), mayAdminister);
            }
            case 8 -> {
                var update = new AccountUpdate(transfer.id(), ledger, account, operationCount, null);
                yield submitOperation(token, client, update, mayAdminister);
            }
            default -> submitOperation(token, client, transfer, isInScope && mayTransfer);
        };
    }

    /** A fifth of the ids repeat an earlier one of the principal, which makes a conflict. */
    private TransferId createId(AccessToken token) {
        long count = ++idCounts[PRINCIPALS.indexOf(token.principal())];
        long age = random.nextInt(5) == 0 ? (long) Math.pow((double) count, random.nextDouble()) : 0;
        return new TransferId(firstAccount, count - age);
    }

    private CompletableFuture<?> sendRead(
            AccessToken token, @Nullable HexmoorClient client, Request request, boolean isAllowed) {
        long sentNanos = System.nanoTime();
        CompletableFuture<Reply> reply = client != null
                ? client.sendRequest(request, Reply.class)
                : new HttpReader(http.withToken(getSecret(token)), admin.getLedgers(), () -> true)
                        .sendRequest(drawGateway(), request)
                        .orElseThrow();
        return reply.handle((_, error) -> {
            ResultCode failure = error == null ? null : getFailureCode(error);
            history.recordRead(createCall(token, client, request, isAllowed, sentNanos, failure));
            return null;
        });
    }

    private CompletableFuture<?> submitOperation(
            AccessToken token, @Nullable HexmoorClient client, LedgerOperation operation, boolean isAllowed) {
        long sentNanos = System.nanoTime();
        return (client != null
                        ? client.submit(operation)
                        : HttpSubmitter.submitOperation(http.withToken(getSecret(token)), drawGateway(), operation))
                .exceptionally(error -> Result.fromFailure(operation.id(), getFailureCode(error), null))
                .thenAccept(result -> {
                    ResultCode failure = result.status().isFinal() ? null : result.code();
                    history.recordSubmission(
                            new AccessHistory.Key(token.principal(), operation),
                            createCall(token, client, operation, isAllowed, sentNanos, failure),
                            result);
                });
    }

    private static AccessHistory.Call createCall(
            AccessToken token,
            @Nullable HexmoorClient client,
            Object request,
            boolean isAllowed,
            long sentNanos,
            @Nullable ResultCode failure) {
        String description = token.role() + (client == null ? " through HTTP: " : ": ") + request;
        return new AccessHistory.Call(token.id(), description, isAllowed, sentNanos, System.nanoTime(), failure);
    }

    /** Rethrows an error that is not the product's, such as a response that cannot be parsed. */
    private static ResultCode getFailureCode(Throwable error) {
        if ((error instanceof CompletionException ? error.getCause() : error) instanceof HexmoorException failure) {
            return failure.getCode();
        }
        throw new CompletionException(error);
    }

    private int drawGateway() {
        return random.nextInt(config.httpEndpoints().size());
    }

    private static String getSecret(AccessToken token) {
        return Objects.requireNonNull(token.secret());
    }
}
