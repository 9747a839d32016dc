package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * A member_admin with a range on every ledger. It opens accounts, and creates tokens that submit net settlements until after their expiry.
 * Both also attempt what they may not do.
 */
final class DelegationLoad implements MemberLoad {
    private static final String PRINCIPAL = "audit-scheme";
    private static final int MEMBER_COUNT = 300;
    private static final long SCOPE_WIDTH = 1 << 20;
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration TOKEN_LIFETIME = Duration.ofSeconds(1);

    /** Allows for the gateways' clocks. */
    private static final Duration EXPIRY_TOLERANCE = Duration.ofSeconds(2);

    private enum Expectation {
        SEQUENCED,
        SEQUENCED_UNLESS_EXPIRED,
        REFUSED
    }

    private record Call(LedgerOperation operation, Expectation expectation, CompletableFuture<Result> result) {}

    private final HexmoorClient member;
    private final ClientConfig config;
    private final ClientOptions options;
    private final SplittableRandom random = new SplittableRandom();
    private final long firstAccount = random.nextLong(1L << 58, (1L << 59) - SCOPE_WIDTH);
    private final List<AccountRange> scope =
            List.of(new AccountRange("*", firstAccount, firstAccount + SCOPE_WIDTH - 1));
    private final List<String> ledgers;

    private final List<Call> calls = new ArrayList<>();
    private final ArrayDeque<AccessToken> usedTokens = new ArrayDeque<>();
    private final CompletableFuture<Void> loadEnd;
    private long nextAccount = firstAccount + MEMBER_COUNT;
    private int expiredTokenCount;
    private volatile boolean isStopping;

    /** Funds the settlement accounts, creates the member_admin and starts the load. */
    DelegationLoad(HexmoorClient admin, ClientConfig config, ClientOptions options) {

        this.config = config;
        this.options = options;
        ledgers = admin.getLedgers().getCodes();
        List<AccountOpening> openings = ledgers.stream()
                .flatMap(ledger -> LongStream.range(firstAccount, nextAccount)
                        .mapToObj(account -> new AccountOpening(ledger, account, 1000, 0)))
                .toList();
        AccountSetup.openAccounts(admin, openings);
        member = connectMember(
                MemberLoad.runTokenCommand(() -> admin.createToken(PRINCIPAL, TokenRole.MEMBER_ADMIN, scope)),
                Audit.CONNECT_TIMEOUT);

        loadEnd = CompletableFuture.runAsync(
                this::runLoad,
                task -> Thread.ofPlatform().name("audit-delegation").daemon().start(task));
    }

    @Override
    public Promise getPromise() {
        return Promise.DELEGATION;
    }

    @Override
    public void requestStop() {
        isStopping = true;
    }

    @Override
    public void finishCalls(AuditReport report, Duration recoveryTimeout) {
        loadEnd.join();
        calls.forEach(call -> call.result.join());
    }

    @Override
    public void checkLog(List<LogEntry> log, AuditReport report) {
        var logged = new HashMap<LedgerOperation, Result>();
        log.stream()
                .filter(entry -> entry.principal().equals(PRINCIPAL))
                .forEach(entry -> logged.putIfAbsent(entry.submittedOperation(), entry.result()));
        int settlementCount = 0;
        for (Call call : calls) {
            Result result = call.result.join();
            Result expected = logged.get(call.operation);
            boolean isCorrect;
            if (call.expectation == Expectation.REFUSED) {
                isCorrect = expected == null && !result.status().isFinal();
            } else if (result.status().isFinal()) {
                isCorrect = expected != null
                        && expected.code() == result.code()
                        && expected.position() == result.position();
            } else {
                isCorrect = result.code().isRetryable()
                        || (call.expectation == Expectation.SEQUENCED_UNLESS_EXPIRED
                                && result.code() == ResultCode.UNAUTHENTICATED);
            }
            if (!isCorrect) {
                report.addViolation(
                        Promise.DELEGATION,
                        "expected " + call.expectation + ", but got " + result + ", and the log has " + expected);
            }
            settlementCount += result.isCommitted() && call.operation instanceof Transfer ? 1 : 0;
        }
        report.addChecks(Promise.DELEGATION, calls.size());
        report.addNote(settlementCount + " settlements of " + MEMBER_COUNT + " members committed, and "
                + expiredTokenCount + " expired tokens were refused");
    }

    @Override
    public void close() {
        isStopping = true;
        member.close();
    }

    private void runLoad() {
        do {
            String ledger = ledgers.get(random.nextInt(ledgers.size()));
            submitOperation(member, new AccountOpening(ledger, nextAccount++, 0, 0), Expectation.SEQUENCED);
            submitOperation(member, new AccountOpening(ledger, nextAccount++, 1, 0), Expectation.REFUSED);
            submitOperation(member, new AccountOpening(ledger, nextAccount + SCOPE_WIDTH, 0, 0), Expectation.REFUSED);
            submitOperation(member, createSettlement().withOverride(true), Expectation.REFUSED);
            try {
                settleUntilExpiry();
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                LockSupport.parkNanos(INTERVAL.toNanos());
            }
            while (!usedTokens.isEmpty()
                    && getExpiry(usedTokens.getFirst()).plus(EXPIRY_TOLERANCE).isBefore(Instant.now())) {
                submitAfterExpiry(usedTokens.removeFirst());
            }
        } while (!isStopping);
    }

    private void settleUntilExpiry() {
        AccessToken token;
        try {
            token = HexmoorClient.await(member.createToken(
                    PRINCIPAL, TokenRole.TRANSFER, scope, Instant.now().plus(TOKEN_LIFETIME)));
        } catch (HexmoorException e) {
            // A request that a failover delays can arrive after the expiry that it names.
            if (e.getCode() == ResultCode.INVALID_REQUEST
                    && String.valueOf(e.getMessage()).contains("expires_at")) {
                return;
            }
            throw e;
        }
        usedTokens.add(token);
        try (HexmoorClient client = connectMember(token, options.timeout())) {
            do {
                submitOperation(client, createSettlement(), Expectation.SEQUENCED_UNLESS_EXPIRED)
                        .join();
                LockSupport.parkNanos(INTERVAL.toNanos());
            } while (Instant.now().isBefore(getExpiry(token).plus(INTERVAL)));
        } catch (HexmoorException e) {
            if (e.getCode() != ResultCode.UNAUTHENTICATED) {
                throw e;
            }
        }
    }

    private void submitAfterExpiry(AccessToken token) {
        try (HexmoorClient client = connectMember(token, options.timeout())) {
            submitOperation(client, createSettlement(), Expectation.REFUSED).join();
        } catch (HexmoorException e) {
            expiredTokenCount += e.getCode() == ResultCode.UNAUTHENTICATED ? 1 : 0;
        }
    }

    private CompletableFuture<Result> submitOperation(
            HexmoorClient client, LedgerOperation operation, Expectation expectation) {
        calls.add(new Call(operation, expectation, client.submit(operation)));
        return calls.getLast().result;
    }

    /** The balances drift, so that some settlements lack funds. */
    private Transfer createSettlement() {
        String ledger = ledgers.get(random.nextInt(ledgers.size()));
        var legs = new Leg[MEMBER_COUNT];
        for (int index = 0; index < MEMBER_COUNT; index += 2) {
            long amount = random.nextLong(1, 200) * (random.nextBoolean() ? 1 : -1);
            legs[index] = new Leg(ledger, firstAccount + index, amount);
            legs[index + 1] = new Leg(ledger, firstAccount + index + 1, -amount);
        }
        return Transfer.of(TransferId.create(), legs);
    }

    private static Instant getExpiry(AccessToken token) {
        return Objects.requireNonNull(token.expiresAt());
    }

    private HexmoorClient connectMember(AccessToken token, Duration connectTimeout) {
        return HexmoorClient.connect(
                        config.withToken(Objects.requireNonNull(token.secret())),
                        options.withTimeout(connectTimeout)
                                .withPreferredGateway(
                                        random.nextInt(config.endpoints().size())))
                .withTimeout(options.timeout());
    }
}
