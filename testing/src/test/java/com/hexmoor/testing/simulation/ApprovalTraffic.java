package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static com.hexmoor.testing.history.ExchangeGenerator.MAKER;
import static com.hexmoor.testing.history.ExchangeGenerator.PAYER;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.ApprovalMapper;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.AuthorizationHistory;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.ExchangeGenerator;
import com.hexmoor.testing.history.Submission;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A payer and a maker with scoped tokens, who exchange money under approvals. Meanwhile the admin revokes the maker's token or
 * rotates the key, or the token expires. Each call goes to a random gateway, and the history checker checks that each debit was authorized.
 */
final class ApprovalTraffic {
    private static final double PROBABILITY = 0.4;
    private static final long FIRST_ACCOUNT = 3_000_000;
    private static final int TIMEOUT_MILLIS = 2000;

    /** A token of the maker, in a period without a key rotation. Its approvals end together. */
    private static final class Issuer {
        final Reply.CreatedToken token;
        final String id;
        boolean mayHaveEnded;

        Issuer(Reply.CreatedToken token, int number) {
            this.token = token;
            id = token.token().id() + "/" + number;
        }

        boolean hasExpiry() {
            return token.token().expiresAtMillis() != Reply.TokenInfo.NO_EXPIRY;
        }
    }

    private record Approval(String value, Issuer issuer) {}

    private final SimulationContext context;
    private final Workload workload;
    private final RandomChoices random;
    private final ExchangeGenerator generator;
    private final Map<String, Connection> connections = new LinkedHashMap<>();
    private final Map<TransferId, Result> firstResults = new HashMap<>();
    private final Set<TransferId> forbiddenIds = new HashSet<>();
    private final List<Runnable> retries = new ArrayList<>();
    private String payerSecret = "";

    /** Null while the maker's approvals are being ended. */
    private @Nullable Issuer issuer;

    /** A gateway can execute a rotation after the caller has timed out and repeated it, which ends the approvals of a later key. */
    private boolean hasUnansweredRotation;

    private int issuerCount;
    private int pendingCount;

    /** It has its own random source, so that a run without approvals is unchanged. */
    ApprovalTraffic(SimulationContext context, Workload workload, long seed) {
        this.context = context;
        this.workload = workload;
        random = new RandomChoices(new SplittableRandom(~seed * 31).split());
        generator =
                new ExchangeGenerator(random.source(), workload.getAccounts().getLedgers(), FIRST_ACCOUNT);
    }

    void scheduleIfDrawn(long durationNanos) {
        if (!random.drawChance(PROBABILITY)) {
            return;
        }
        generator.recordScopes(getAuthorizations());
        workload.submitOperations(workload.getAdmin(), generator.createOpenings());
        createToken(
                PAYER,
                payer -> createToken(MAKER, maker -> {
                    payerSecret = payer.secret();
                    issuer = new Issuer(maker, issuerCount++);
                }));
        for (long remaining = random.drawLogUniform(3, 60); remaining > 0; remaining--) {
            scheduleTask(random.source().nextLong(durationNanos), this::requestQuote);
        }
        for (int remaining = random.drawInt(0, 3); remaining > 0; remaining--) {
            scheduleTask(random.source().nextLong(durationNanos), this::endApprovals);
        }
    }

    /** On a healed cluster, waits for every call, and then retries every transfer. */
    void requireFinished() {
        waitForCalls();
        retries.forEach(Runnable::run);
        waitForCalls();
        connections.values().forEach(Connection::close);
    }

    List<AccountKey> listAccounts(String principal) {
        return generator.listAccounts(principal);
    }

    void checkLog(List<LogEntry> log) {
        for (LogEntry entry : log) {
            require(
                    !entry.principal().equals(PAYER)
                            || !forbiddenIds.contains(entry.operation().id()),
                    "a transfer that has a result is never forbidden",
                    entry::toString);
        }
    }

    private void waitForCalls() {
        context.requireProgress(
                "approved transfers finish",
                60 * SECOND,
                () -> pendingCount == 0,
                () -> "pendingCount=" + pendingCount);
    }

    private void requestQuote() {
        Issuer current = issuer;
        if (current == null) {
            scheduleTask(drawRetryDelay(), this::requestQuote);
            return;
        }
        ExchangeGenerator.Quote quote = generator.createQuote(
                Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(context.getScheduler())));
        var request = new Request.CreateApproval(ApprovalMapper.createTerms(quote.terms(), context.getLedgers()));
        pendingCount++;
        getConnection(current.token.secret()).sendRequest(request, TIMEOUT_MILLIS, reply -> {
            pendingCount--;
            // An approval that races with a rotation may have either key.
            if (reply instanceof Reply.Approval approval && !current.mayHaveEnded) {
                quote.exchanges()
                        .forEach(exchange ->
                                startExchange(quote.terms(), exchange, new Approval(approval.approval(), current)));
                return;
            }
            require(
                    current.hasExpiry()
                            || current.mayHaveEnded
                            || !(reply instanceof Reply.Failure failure)
                            || failure.code().isRetryable(),
                    "valid terms are approved",
                    () -> request + " got " + reply);
            scheduleTask(drawRetryDelay(), this::requestQuote);
        });
    }

    private void startExchange(ApprovalTerms terms, ExchangeGenerator.Exchange exchange, Approval approval) {
        getAuthorizations().recordApproval(exchange.transfer().id(), MAKER, approval.issuer.id, terms);
        Runnable submit = () -> submitExchange(exchange, approval);
        scheduleTask(random.drawLogUniform(1, SECOND), submit);
        retries.add(submit);
    }

    private void submitExchange(ExchangeGenerator.Exchange exchange, Approval approval) {
        Transfer transfer = exchange.transfer().withApprovals(approval.value);
        Submission submission = context.getHistory().recordSubmission(ClientHistory.UNORDERED, PAYER, transfer);
        pendingCount++;
        getConnection(payerSecret)
                .submitItems(
                        List.of(new Connection.Item(transfer, result -> {
                            pendingCount--;
                            context.getScheduler().trace(() -> "client " + PAYER + " " + transfer + " -> " + result);
                            if (result != null) {
                                context.getHistory().recordResult(submission, result);
                            }
                            if (result == null || result.code().isRetryable()) {
                                scheduleTask(drawRetryDelay(), () -> submitExchange(exchange, approval));
                            } else {
                                checkResult(exchange, approval, result);
                            }
                        })),
                        TIMEOUT_MILLIS);
    }

    private void checkResult(ExchangeGenerator.Exchange exchange, Approval approval, Result result) {
        Supplier<String> describeResult = () -> exchange + " got " + result;
        TransferId id = exchange.transfer().id();
        context.getStatistics().addCount("approved." + result.code() + (result.duplicate() ? ".duplicate" : ""), 1);
        if (result.status().isFinal()) {
            require(
                    firstResults.computeIfAbsent(id, _ -> result).position() == result.position(),
                    "a retry returns the first result",
                    describeResult);
        } else {
            require(
                    result.code() == ResultCode.FORBIDDEN
                            && (!exchange.isAllowed()
                                    || approval.issuer.mayHaveEnded
                                    || approval.issuer.hasExpiry()
                                    || (hasUnansweredRotation
                                            && String.valueOf(result.message())
                                                    .endsWith("the approval key was rotated"))),
                    "a transfer within its approval is accepted",
                    describeResult);
            forbiddenIds.add(id);
        }
    }

    private void endApprovals() {
        Issuer ended = issuer;
        if (ended == null || ended.hasExpiry()) {
            scheduleTask(drawRetryDelay(), this::endApprovals);
            return;
        }
        issuer = null;
        ended.mayHaveEnded = true;
        if (random.drawChance(0.5)) {
            rotateKey(ended);
            return;
        }
        sendAsAdmin(new Request.RevokeToken(ended.token.token().id()), _ -> replaceEndedIssuer(ended));
    }

    private void rotateKey(Issuer ended) {
        pendingCount++;
        workload.getAdmin().sendRequest(new Request.RotateApprovalKey(), reply -> {
            pendingCount--;
            if (reply == null
                    || (reply instanceof Reply.Failure failure && failure.code().isRetryable())) {
                hasUnansweredRotation = true;
                scheduleTask(drawRetryDelay(), () -> rotateKey(ended));
            } else {
                getAuthorizations().recordEnd(ended.id, ((Reply.Position) reply).position());
                issuer = new Issuer(ended.token, issuerCount++);
            }
        });
    }

    /** Some new tokens expire within seconds. A gateway with a wrong clock may refuse to create one. */
    private void replaceIssuer() {
        if (random.drawChance(0.5)) {
            createToken(MAKER, token -> issuer = new Issuer(token, issuerCount++));
            return;
        }
        long expiresAtMillis =
                SimulatedProcess.getTrueEpochMillis(context.getScheduler()) + random.drawLogUniform(100, 3000);
        pendingCount++;
        getConnection(ClusterGenerator.ADMIN_TOKEN)
                .sendRequest(
                        new Request.CreateToken(MAKER, TokenRole.TRANSFER, createScope(MAKER), expiresAtMillis),
                        TIMEOUT_MILLIS,
                        reply -> {
                            pendingCount--;
                            if (reply instanceof Reply.CreatedToken token) {
                                issuer = new Issuer(token, issuerCount++);
                                waitForExpiry(issuer);
                            } else {
                                scheduleTask(drawRetryDelay(), this::replaceIssuer);
                            }
                        });
    }

    private void waitForExpiry(Issuer expiring) {
        sendAsAdmin(new Request.ListTokens(), reply -> {
            Reply.TokenInfo token = expiring.token.token();
            if (!((Reply.Tokens) reply).tokens().contains(token)) {
                context.getStatistics().addCount("tokens_expired", 1);
                replaceEndedIssuer(expiring);
            } else {
                scheduleTask(drawRetryDelay(), () -> waitForExpiry(expiring));
            }
        });
    }

    private void replaceEndedIssuer(Issuer ended) {
        issuer = null;
        sendAsAdmin(new Request.ReadPosition(), reply -> {
            getAuthorizations().recordEnd(ended.id, ((Reply.Position) reply).position());
            replaceIssuer();
        });
    }

    private List<ScopeRange> createScope(String principal) {
        if (random.drawChance(0.5)) {
            long account = generator.listAccounts(principal).getFirst().account();
            return List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, account, account));
        }
        return generator.listAccounts(principal).stream()
                .map(key -> new ScopeRange(context.getLedgers().getIndex(key.ledger()), key.account(), key.account()))
                .toList();
    }

    private void createToken(String principal, Consumer<Reply.CreatedToken> onToken) {
        sendAsAdmin(
                new Request.CreateToken(
                        principal,
                        random.pickElement(List.of(TokenRole.TRANSFER, TokenRole.MEMBER_ADMIN)),
                        createScope(principal)),
                reply -> onToken.accept((Reply.CreatedToken) reply));
    }

    private void sendAsAdmin(Request request, Consumer<Reply> onReply) {
        pendingCount++;
        workload.getAdmin().sendRequestWithRetries(request, reply -> {
            pendingCount--;
            onReply.accept(reply);
        });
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

    private Connection getConnection(String secret) {
        int gateway = random.pickElement(context.getCluster().getConfig().findNodes(Role.GATEWAY))
                .index();
        return connections.compute(
                gateway + secret,
                (_, current) ->
                        current != null && current.isOpen() ? current : new FrameConnection(context, gateway, secret));
    }

    private AuthorizationHistory getAuthorizations() {
        return context.getHistory().getAuthorizations();
    }
}
