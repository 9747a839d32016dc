package com.hexmoor.testing.audit;

import static com.hexmoor.testing.history.ExchangeGenerator.MAKER;
import static com.hexmoor.testing.history.ExchangeGenerator.PAYER;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.testing.history.AuthorizationHistory;
import com.hexmoor.testing.history.ExchangeGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exchanges money under approvals, with scoped tokens alone, while the approval key rotates, and checks the results against the published order. */
final class ApprovalLoad implements MemberLoad {
    private static final Duration QUOTE_INTERVAL = Duration.ofMillis(20);

    private static final int QUOTES_PER_KEY = 100;

    private record Call(
            ExchangeGenerator.Exchange exchange, String approval, long sentNanos, CompletableFuture<Result> result) {}

    private final HexmoorClient admin;
    private final ExchangeGenerator generator;
    private final AuthorizationHistory authorizations = new AuthorizationHistory();
    private final AccessToken makerToken;
    private final HexmoorClient maker;
    private final HexmoorClient payer;
    private final HttpGateways http;
    private final int gatewayCount;
    private final long callTimeoutNanos;
    /** The calls that a rotation overlapped or preceded, and that may therefore be forbidden. */
    private final BitSet endedCallIndexes = new BitSet();

    private List<Result> retries = List.of();
    private int keyNumber;
    private int unansweredRotationCount;

    private final List<Call> calls = new ArrayList<>();
    private final CompletableFuture<Void> loadEnd;
    private volatile boolean isStopping;

    /** Opens the accounts, creates the tokens and starts the load. */
    ApprovalLoad(HexmoorClient admin, ClientConfig config, ClientOptions options) {
        this.admin = admin;
        http = new HttpGateways(config, options.timeout());
        gatewayCount = config.httpEndpoints().size();
        callTimeoutNanos = options.timeout().toNanos();
        var random = new SplittableRandom();
        generator = new ExchangeGenerator(random, admin.getLedgers().getCodes(), random.nextLong(1L << 59, 1L << 60));
        generator.recordScopes(authorizations);
        AccountSetup.openAccounts(admin, generator.createOpenings());
        makerToken = createToken(MAKER);
        maker = connectMember(config, makerToken, options.withPreferredGateway(0));
        payer = connectMember(
                config,
                createToken(PAYER),
                options.withPreferredGateway(config.endpoints().size() - 1));

        loadEnd = CompletableFuture.runAsync(
                this::runLoad,
                task -> Thread.ofPlatform().name("audit-approvals").daemon().start(task));
    }

    @Override
    public Promise getPromise() {
        return Promise.APPROVALS;
    }

    @Override
    public void requestStop() {
        isStopping = true;
    }

    /** Revokes the maker's token, and retries every transfer. */
    @Override
    public void finishCalls(AuditReport report, Duration recoveryTimeout) {
        loadEnd.join();
        calls.forEach(call -> call.result.join());
        MemberLoad.runTokenCommand(() -> admin.revokeToken(makerToken.id()));
        long endPosition = HexmoorClient.await(admin.readPosition());
        authorizations.recordEnd(getIssuerId(), endPosition);
        retries = payer.withTimeout(Audit.CONNECT_TIMEOUT)
                .submitAll(calls.stream()
                        .map(call -> call.exchange.transfer().withApprovals(call.approval))
                        .toList())
                .join();
        report.addNote("retries with ended approvals="
                + retries.stream().collect(Collectors.groupingBy(Result::status, Collectors.counting())));
    }

    @Override
    public void checkLog(List<LogEntry> log, AuditReport report) {
        var logged = new HashMap<TransferId, Result>();
        for (LogEntry entry : log) {
            if (entry.principal().equals(PAYER)) {
                logged.putIfAbsent(
                        entry.operation().id(),
                        authorizations.createSubmittersView(entry).result());
                authorizations.checkEntry(entry);
            }
        }
        assignUnansweredRotations();
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            Result first = call.result.join();
            Result retry = retries.get(index);
            Result expected = logged.get(call.exchange.transfer().id());
            boolean isFirstCorrect = first.status().isFinal()
                    ? isSameResult(expected, first)
                    : first.code().isRetryable()
                            || (first.code() == ResultCode.FORBIDDEN
                                    && (!call.exchange.isAllowed() || endedCallIndexes.get(index)));
            // The client reports a refusal as unknown if it has resent the operation.
            boolean isRetryCorrect = expected == null
                    ? retry.code() == ResultCode.FORBIDDEN || retry.status() == Status.UNKNOWN
                    : isSameResult(expected, retry) && retry.duplicate();
            if (!isFirstCorrect || !isRetryCorrect) {
                report.addViolation(
                        Promise.APPROVALS,
                        call.exchange + " got " + first + " and then " + retry + ", but the log has " + expected);
            }
        }
        report.addChecks(Promise.APPROVALS, calls.size());
        report.addNote(logged.values().stream().filter(Result::isCommitted).count() + " of " + calls.size()
                + " transfers with approvals committed, and " + (calls.size() - logged.size())
                + " were never sequenced");
    }

    @Override
    public void close() {
        try (maker;
                payer;
                http) {
            requestStop();
            loadEnd.exceptionally(_ -> null).join();
        }
    }

    /** A rotation without an answer can commit at any later time, so each one explains the refusals of one call timeout. */
    private void assignUnansweredRotations() {
        long explainedUntilNanos = Long.MIN_VALUE;
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            if (call.exchange.isAllowed()
                    && call.result.join().code() == ResultCode.FORBIDDEN
                    && !endedCallIndexes.get(index)) {
                if (call.sentNanos > explainedUntilNanos && unansweredRotationCount-- > 0) {
                    explainedUntilNanos = call.sentNanos + callTimeoutNanos;
                }
                endedCallIndexes.set(index, call.sentNanos <= explainedUntilNanos);
            }
        }
    }

    /** Sends the rotation once, through HTTP. */
    private void rotateKey() {
        IntStream.range(0, calls.size())
                .filter(index -> !calls.get(index).result.isDone())
                .forEach(endedCallIndexes::set);
        try {
            int gateway = ThreadLocalRandom.current().nextInt(gatewayCount);
            long position = HexmoorClient.await(http.sendRequest(
                    gateway, "DELETE", "/v1/approvals/key?", null, json -> HttpGateways.parseLong(json, "position")));
            authorizations.recordEnd(getIssuerId(), position);
            keyNumber++;
        } catch (HexmoorException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            unansweredRotationCount++;
        }
    }

    private String getIssuerId() {
        return "key-" + keyNumber;
    }

    private static boolean isSameResult(@Nullable Result expected, Result actual) {
        return expected != null && expected.code() == actual.code() && expected.position() == actual.position();
    }

    private void runLoad() {
        for (int quoteCount = 1; !isStopping; quoteCount++) {
            LockSupport.parkNanos(QUOTE_INTERVAL.toNanos());
            ExchangeGenerator.Quote quote = generator.createQuote(Instant.ofEpochMilli(System.currentTimeMillis()));
            String approval;
            try {
                approval = HexmoorClient.await(maker.createApproval(quote.terms()));
            } catch (HexmoorException e) {
                if (e.getCode().isRetryable()) {
                    continue;
                }
                throw e;
            }
            String issuerId = getIssuerId();
            if (quoteCount % QUOTES_PER_KEY == 0) {
                rotateKey();
                endedCallIndexes.set(
                        calls.size(), calls.size() + quote.exchanges().size());
            }
            for (ExchangeGenerator.Exchange exchange : quote.exchanges()) {
                authorizations.recordApproval(exchange.transfer().id(), MAKER, issuerId, quote.terms());
                calls.add(new Call(
                        exchange,
                        approval,
                        System.nanoTime(),
                        payer.submit(exchange.transfer().withApprovals(approval))));
            }
        }
    }

    private AccessToken createToken(String principal) {
        List<AccountRange> scope = generator.listAccounts(principal).stream()
                .map(key -> new AccountRange(key.ledger(), key.account(), key.account()))
                .toList();
        return MemberLoad.runTokenCommand(() -> admin.createToken(principal, TokenRole.TRANSFER, scope));
    }

    private static HexmoorClient connectMember(ClientConfig config, AccessToken token, ClientOptions options) {
        return HexmoorClient.connect(
                        config.withToken(Objects.requireNonNull(token.secret())),
                        options.withTimeout(Audit.CONNECT_TIMEOUT))
                .withTimeout(options.timeout());
    }
}
