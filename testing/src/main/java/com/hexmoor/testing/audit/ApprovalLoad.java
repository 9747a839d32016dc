package com.hexmoor.testing.audit;

import static com.hexmoor.testing.history.ExchangeGenerator.MAKER;
import static com.hexmoor.testing.history.ExchangeGenerator.PAYER;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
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
import com.hexmoor.testing.history.PromiseViolation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Exchanges money under approvals, with scoped tokens alone, and checks the results against the published order. */
final class ApprovalLoad implements AutoCloseable {
    private static final Duration QUOTE_INTERVAL = Duration.ofMillis(20);

    private record Call(ExchangeGenerator.Exchange exchange, String approval, CompletableFuture<Result> result) {}

    private final HexmoorClient admin;
    private final ExchangeGenerator generator;
    private final AuthorizationHistory authorizations = new AuthorizationHistory();
    private final AccessToken makerToken;
    private final HexmoorClient maker;
    private final HexmoorClient payer;
    private final long firstPosition;
    private final List<Call> calls = new ArrayList<>();
    private final CompletableFuture<Void> loadEnd;
    private volatile boolean isStopping;

    /** Opens the accounts, creates the tokens and starts the load. */
    ApprovalLoad(HexmoorClient admin, ClientConfig config, ClientOptions options) {
        this.admin = admin;
        var random = new SplittableRandom();
        generator = new ExchangeGenerator(random, admin.getLedgers().getCodes(), random.nextLong(1L << 59, 1L << 60));
        generator.recordScopes(authorizations);
        for (Result result : admin.submitAll(generator.createOpenings()).join()) {
            if (!result.isCommitted()) {
                throw new HexmoorException(result.code(), "cannot open an account: " + result);
            }
        }
        makerToken = createToken(MAKER);
        maker = connectMember(config, makerToken, options.withPreferredGateway(0));
        payer = connectMember(
                config,
                createToken(PAYER),
                options.withPreferredGateway(config.endpoints().size() - 1));
        firstPosition = admin.getHighestPosition();
        loadEnd = CompletableFuture.runAsync(
                this::runLoad,
                task -> Thread.ofPlatform().name("audit-approvals").daemon().start(task));
    }

    void stopLoad() {
        isStopping = true;
        loadEnd.join();
    }

    /** On a recovered cluster, revokes the maker's token, retries every transfer, and reads the log. */
    void checkCalls(AuditReport report) {
        stopLoad();
        calls.forEach(call -> call.result.join());
        HexmoorClient.await(admin.revokeToken(makerToken.id()));
        long endPosition = HexmoorClient.await(admin.readPosition());
        authorizations.recordEnd(makerToken.id(), endPosition);
        List<Result> retries = payer.withTimeout(Audit.CONNECT_TIMEOUT)
                .submitAll(calls.stream()
                        .map(call -> call.exchange.transfer().withApprovals(call.approval))
                        .toList())
                .join();
        Map<TransferId, Result> logged = readFirstResults(report);
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            Result first = call.result.join();
            Result retry = retries.get(index);
            Result expected = logged.get(call.exchange.transfer().id());
            boolean isFirstCorrect = first.status().isFinal()
                    ? isSameResult(expected, first)
                    : first.code().isRetryable()
                            || (first.code() == ResultCode.FORBIDDEN && !call.exchange.isAllowed());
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
                payer) {
            stopLoad();
        }
    }

    private static boolean isSameResult(@Nullable Result expected, Result actual) {
        return expected != null && expected.code() == actual.code() && expected.position() == actual.position();
    }

    private Map<TransferId, Result> readFirstResults(AuditReport report) {
        var results = new HashMap<TransferId, Result>();
        LogReader log = admin.openLogReader(firstPosition, HexmoorClient.await(admin.readPosition()));
        while (log.readNext()) {
            if (log.getPrincipalName().equals(PAYER)) {
                LogEntry entry = log.createEntry();
                results.putIfAbsent(entry.operation().id(), entry.result());
                try {
                    authorizations.checkEntry(entry);
                } catch (PromiseViolation violation) {
                    report.addViolation(Promise.APPROVALS, String.valueOf(violation.getMessage()));
                }
            }
        }
        return results;
    }

    private void runLoad() {
        while (!isStopping) {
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
            for (ExchangeGenerator.Exchange exchange : quote.exchanges()) {
                authorizations.recordApproval(exchange.transfer().id(), MAKER, makerToken.id(), quote.terms());
                calls.add(new Call(
                        exchange, approval, payer.submit(exchange.transfer().withApprovals(approval))));
            }
        }
    }

    private AccessToken createToken(String principal) {
        List<AccountRange> scope = generator.listAccounts(principal).stream()
                .map(key -> new AccountRange(key.ledger(), key.account(), key.account()))
                .toList();
        return HexmoorClient.await(admin.createToken(principal, TokenRole.TRANSFER, scope));
    }

    private static HexmoorClient connectMember(ClientConfig config, AccessToken token, ClientOptions options) {
        return HexmoorClient.connect(
                        config.withToken(Objects.requireNonNull(token.secret())),
                        options.withTimeout(Audit.CONNECT_TIMEOUT))
                .withTimeout(options.timeout());
    }
}
