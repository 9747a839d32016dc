package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.testing.history.EventStream;
import com.hexmoor.testing.history.ExchangeGenerator;
import com.hexmoor.testing.history.PromiseViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Scoped tokens that follow their events during the load, and the check of their pages against the published order. */
final class EventFollowers implements AutoCloseable {
    private static final Duration MAX_WAIT = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final HexmoorClient admin;
    private final long firstPosition;
    private final List<Follower> followers = new ArrayList<>();
    private volatile boolean isStopping;

    /** Creates the tokens and starts to follow. */
    EventFollowers(HexmoorClient admin, ClientConfig config, ClientOptions options, AuditWorkload workload) {
        this.admin = admin;
        firstPosition = HexmoorClient.await(admin.readPosition()) + 1;
        LedgerCodes ledgers = admin.getLedgers();
        List<AccountRange> rareAccounts = List.of(new AccountRange("*", 1L << 59, Long.MAX_VALUE));
        List<AccountRange> witnessAccounts = workload.listWitnessAccounts(0).stream()
                .skip(1)
                .limit(2)
                .map(key -> new AccountRange(ledgers.getCode(key.ledger()), key.account(), key.account()))
                .toList();
        List<EventStream.Reader> readers = List.of(
                new EventStream.Reader(admin.getPrincipal(), TokenRole.READ, rareAccounts, firstPosition, List.of()),
                new EventStream.Reader("audit-payee", TokenRole.READ, witnessAccounts, firstPosition, List.of()),
                new EventStream.Reader(
                        ExchangeGenerator.MAKER,
                        TokenRole.READ,
                        rareAccounts,
                        firstPosition,
                        List.of(ledgers.getCode(0))));
        for (EventStream.Reader reader : readers) {
            AccessToken token =
                    HexmoorClient.await(admin.createToken(reader.principal(), reader.role(), reader.scope()));
            HexmoorClient client = HexmoorClient.connect(
                    config.withToken(Objects.requireNonNull(token.secret())),
                    options.withTimeout(Audit.CONNECT_TIMEOUT)
                            .withPreferredGateway(
                                    followers.size() % config.endpoints().size()));
            followers.add(new Follower(client.withTimeout(options.timeout()), reader));
        }
    }

    /** On a recovering cluster, lets each follower catch up within recoveryTimeout, and checks its pages. */
    void checkEvents(AuditReport report, Duration recoveryTimeout) {
        isStopping = true;
        for (Follower follower : followers) {
            try {
                follower.loopEnd.join();
                follower.catchUp(recoveryTimeout);
                long lastPosition = HexmoorClient.await(admin.readPosition());
                LogReader log = admin.openLogReader(firstPosition, lastPosition);
                follower.stream.checkEvents(Stream.generate(() -> log.readNext() ? log.createEntry() : null)
                        .takeWhile(Objects::nonNull)
                        .iterator());
            } catch (PromiseViolation | CompletionException violation) {
                report.addViolation(Promise.EVENTS, String.valueOf(violation.getMessage()));
            } catch (HexmoorException e) {
                report.addViolation(Promise.RECOVERY, "the events cannot be checked: " + e.getMessage());
            }
            report.addChecks(Promise.EVENTS, follower.stream.getEventCount());
        }
    }

    @Override
    public void close() {
        isStopping = true;
        followers.forEach(follower -> follower.client.close());
    }

    private final class Follower {
        final HexmoorClient client;
        final EventStream stream;
        final CompletableFuture<Void> loopEnd;
        private EventQuery query;

        Follower(HexmoorClient client, EventStream.Reader reader) {
            this.client = client;
            stream = new EventStream(reader);
            query = new EventQuery(null, reader.fromPosition(), reader.ledgers(), EventQuery.DEFAULT_LIMIT, MAX_WAIT);
            loopEnd = CompletableFuture.runAsync(
                    this::followEvents,
                    task -> Thread.ofPlatform().name("audit-events").daemon().start(task));
        }

        void catchUp(Duration timeout) {
            long minPosition = HexmoorClient.await(admin.readPosition());
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            query = query.withMaxWait(Duration.ZERO);
            while (!readPage(minPosition)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new HexmoorException(ResultCode.TIMEOUT, stream.getReader() + " has not caught up");
                }
            }
        }

        private void followEvents() {
            while (!isStopping) {
                readPage(0);
            }
        }

        /** Returns whether the reader has caught up. */
        private boolean readPage(long minPosition) {
            try {
                EventPage page = HexmoorClient.await(client.readEvents(query));
                stream.recordPage(minPosition, page);
                query = query.withCursor(page.nextCursor());
                return page.caughtUp();
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                return false;
            }
        }
    }
}
