package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Request.AccountKey;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Sends and records reads. Each goes to a random gateway, through a client that cannot fail over, so that a gateway
 * that is cut off or was paused keeps being asked. Not thread-safe.
 */
final class ReadSender implements AutoCloseable {
    private static final int LOG_PAGE_RECORDS = 20;
    private static final int PAGE_LIMIT = 50;
    private static final int STATEMENT_PAGE_COUNT = 6;
    private static final int MAX_CUTOFF_LEAD_MILLIS = 50;
    private static final int READS_PER_ROUND = 300;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final AuditWorkload workload;
    private final Recording recording;
    private final List<HexmoorClient> clients = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final Operation operation = new Operation();
    private final long startMillis;
    private final long upgradeMillis;
    private final HttpGateways httpGateways;
    private final HttpReader http;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile boolean isClosing;
    private volatile List<AccountKey> holdAccounts = List.of();

    /** The load began at startMillis, and the cluster may run release 1.0.0 for upgradeTime after that. */
    ReadSender(
            ClientConfig config,
            ClientOptions options,
            AuditWorkload workload,
            Recording recording,
            long startMillis,
            Duration upgradeTime) {
        this.startMillis = startMillis;
        this.workload = workload;
        this.recording = recording;
        ClientOptions connectOptions = options.withRetryRefusals(false).withTimeout(Audit.CONNECT_TIMEOUT);
        for (String endpoint : config.endpoints()) {
            clients.add(HexmoorClient.connect(config.withEndpoints(List.of(endpoint)), connectOptions)
                    .withTimeout(options.timeout()));
        }
        httpGateways = new HttpGateways(config, options.timeout());
        upgradeMillis = startMillis + upgradeTime.toMillis();
        http = new HttpReader(httpGateways, clients.getFirst().getLedgers(), this::isUpgraded);
    }

    /** Adds reads of accounts that have holds. Any thread may call it. */
    void setHoldAccounts(List<AccountKey> accounts) {
        holdAccounts = List.copyOf(accounts);
    }

    void sendRandomRead() {
        // The result is fetched first, so that seenPosition covers it.
        int submission = sampleSubmission();
        long result = recording.getResult(submission);
        long seenPosition = recording.getSeenPosition();
        long minPosition = seenPosition > 0 && random.nextBoolean() ? seenPosition : Request.LATEST;
        workload.fillOperation(recording.getKey(submission), operation);
        int kind = random.nextInt(100);
        if (kind < 30) {
            List<AccountKey> witnesses = workload.listWitnessAccounts(random.nextInt(workload.getLedgerCount()));
            sendRequest(seenPosition, new Request.ReadBalances(minPosition, witnesses), true);
        } else if (kind < 40 && result > 0) {
            int ledger = operation.participants[random.nextInt(operation.participantCount)];
            var lookup = new Request.LookupTransfer(minPosition, ledger, operation.idHigh, operation.idLow, "");
            sendRequest(seenPosition, lookup, false);
        } else if (kind == 40) {
            long fromPosition = Math.max(
                    1, random.nextBoolean() ? seenPosition - LOG_PAGE_RECORDS / 2 : samplePosition(seenPosition));
            sendRequest(seenPosition, new Request.ReadLog(fromPosition, LOG_PAGE_RECORDS), false);
        } else if (kind == 41
                && Recording.getOutcome(result) == Outcome.COMMITTED
                && operation.type == Operation.TRANSFER) {
            int leg = random.nextInt(operation.legCount);
            sendStatementRead(seenPosition, new AccountKey(operation.legLedgers[leg], operation.legAccounts[leg]));
        } else if (kind == 43 && !holdAccounts.isEmpty()) {
            sendStatementRead(seenPosition, holdAccounts.get(random.nextInt(holdAccounts.size())));
        } else if (kind > 43 && kind < 48 && !holdAccounts.isEmpty()) {
            sendRequest(seenPosition, new Request.ReadBalances(minPosition, holdAccounts), false);
        } else if (kind == 42 && isUpgraded()) {
            sendRequest(seenPosition, new Request.FindPosition(sampleCutoffMillis()), false);
        } else {
            sendRequest(seenPosition, new Request.ReadBalances(minPosition, sampleAccounts()), false);
        }
    }

    /** Reads one ledger's totals, and a page of accounts. */
    void sendScans() {
        long seenPosition = recording.getSeenPosition();
        int ledger = random.nextInt(workload.getLedgerCount());
        sendRequest(seenPosition, new Request.ReadTotals(samplePosition(seenPosition), ledger, ""), false);
        AccountKey key = (holdAccounts.isEmpty() || random.nextBoolean() ? sampleAccounts() : holdAccounts).getFirst();
        long firstAccount = random.nextBoolean() ? 0 : key.account();
        var page = new Request.ListAccounts(samplePosition(seenPosition), key.ledger(), firstAccount, PAGE_LIMIT, "");
        sendRequest(seenPosition, page, false);
    }

    /** Sends at least readCount reads, with scans, and returns when each is answered or has failed. */
    void sendReadsAndWait(int readCount) {
        for (int sentCount = 0; sentCount < readCount; sentCount += READS_PER_ROUND) {
            sendScans();
            for (int index = 0; index < READS_PER_ROUND; index++) {
                sendRandomRead();
            }
            while (pendingCount.get() > 0) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }

    /** No read is recorded after this returns. */
    @Override
    public void close() {
        isClosing = true;
        httpGateways.close();
        clients.forEach(HexmoorClient::close);
    }

    private boolean isUpgraded() {
        return System.currentTimeMillis() >= upgradeMillis;
    }

    /** Prefers times that the log has not passed yet. */
    private long sampleCutoffMillis() {
        long nowMillis = System.currentTimeMillis();
        return random.nextInt(20) > 0
                ? nowMillis + random.nextInt(MAX_CUTOFF_LEAD_MILLIS)
                : nowMillis - random.nextLong(Math.max(1, nowMillis - startMillis));
    }

    /** Prefers recent submissions, whose accounts are the most likely to have undecided legs. */
    private int sampleSubmission() {
        int sentCount = recording.getSubmissionCount();
        return Math.max(0, sentCount - (int) Math.pow(sentCount, random.nextDouble()));
    }

    private List<AccountKey> sampleAccounts() {
        List<AccountKey> accounts = new ArrayList<>();
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            workload.fillOperation(recording.getKey(sampleSubmission()), operation);
            if (operation.type == Operation.UPDATE_ACCOUNT) {
                accounts.add(new AccountKey(operation.ledger, operation.account));
                continue;
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                accounts.add(new AccountKey(operation.legLedgers[leg], operation.legAccounts[leg]));
            }
        }
        return accounts;
    }

    /** Reads from the start or from a random time of the load. */
    private void sendStatementRead(long seenPosition, AccountKey key) {
        long spanMillis = Math.max(1, System.currentTimeMillis() - startMillis);
        long timeMillis = startMillis + random.nextLong(spanMillis);
        var request = new Request.ReadStatement(
                Request.LATEST,
                key.ledger(),
                key.account(),
                random.nextInt(4) == 0 ? 0 : timeMillis,
                random.nextBoolean() ? Long.MAX_VALUE : timeMillis + 1 + random.nextLong(spanMillis),
                "",
                random.nextInt(1, PAGE_LIMIT));
        recordReply(seenPosition, request, readPages(request, STATEMENT_PAGE_COUNT), false);
    }

    /** Joins up to pageCount pages, each from a random gateway. */
    private CompletableFuture<Reply> readPages(Request.ReadStatement request, int pageCount) {
        return callRandomGateway(request).thenCompose(reply -> {
            var page = (Reply.Statement) reply;
            if (pageCount == 1 || page.nextCursor().isEmpty()) {
                return CompletableFuture.completedFuture(reply);
            }
            var next = new Request.ReadStatement(
                    request.minPosition(),
                    request.ledger(),
                    request.account(),
                    request.fromTimeMillis(),
                    request.toTimeMillis(),
                    page.nextCursor(),
                    request.limit());
            return readPages(next, pageCount - 1).thenApply(nextReply -> {
                var rest = (Reply.Statement) nextReply;
                List<Reply.Entry> entries = Stream.concat(page.entries().stream(), rest.entries().stream())
                        .toList();
                return new Reply.Statement(rest.position(), entries, rest.nextCursor());
            });
        });
    }

    /** Returns LATEST or any position through seenPosition. */
    private long samplePosition(long seenPosition) {
        return seenPosition == 0 || random.nextInt(3) == 0 ? Request.LATEST : 1 + random.nextLong(seenPosition);
    }

    private void sendRequest(long seenPosition, Request request, boolean isWitness) {
        recordReply(seenPosition, request, callRandomGateway(request), isWitness);
    }

    /** Thread-safe. */
    private CompletableFuture<Reply> callRandomGateway(Request request) {
        int gateway = ThreadLocalRandom.current().nextInt(clients.size());
        Optional<CompletableFuture<Reply>> httpCall =
                ThreadLocalRandom.current().nextInt(4) == 0 ? http.sendRequest(gateway, request) : Optional.empty();
        String call = (httpCall.isPresent() ? "HTTP " : "") + request.getClass().getSimpleName();
        return httpCall.orElseGet(() -> clients.get(gateway).sendRequest(request, Reply.class))
                .whenComplete((_, error) -> {
                    if (error == null) {
                        recording.countCalls(call + " answered", 1);
                    } else if (!isClosing) {
                        recording.addFailure(call, error);
                    }
                });
    }

    private void recordReply(long seenPosition, Request request, CompletableFuture<Reply> call, boolean isWitness) {
        pendingCount.incrementAndGet();
        call.whenComplete((reply, error) -> {
            if (error == null) {
                recording.addObservation(new Observation(seenPosition, request, reply, isWitness));
            } else if (error.getCause() instanceof HexmoorException cause && cause.getCode() == ResultCode.NOT_FOUND) {
                var failure = new Reply.Failure(ErrorCode.NOT_FOUND, "");
                recording.addObservation(new Observation(seenPosition, request, failure, false));
            }
            pendingCount.decrementAndGet();
        });
    }
}
