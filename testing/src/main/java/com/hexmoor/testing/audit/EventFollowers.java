package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.testing.history.EventStream;
import com.hexmoor.testing.history.ExchangeGenerator;
import com.hexmoor.testing.history.HoldGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Scoped tokens that follow their events, and the check of their pages against the published order. Each page has a random limit, and a third of them come from a random gateway through HTTP. */
final class EventFollowers implements MemberLoad {
    /** It starts after the load, so its events come from the history and the archive. It is also the resolver of most holds. */
    private static final String LATE_PRINCIPAL = HoldGenerator.PAYEE;

    private static final Duration MAX_WAIT = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final HexmoorClient admin;
    private final HttpGateways http;
    private final int gatewayCount;

    private final List<Follower> followers = new ArrayList<>();
    private volatile boolean isStopping;

    /** Creates the tokens and starts to follow. */
    EventFollowers(HexmoorClient admin, ClientConfig config, ClientOptions options, AuditWorkload workload) {
        this.admin = admin;
        http = new HttpGateways(config, options.timeout());
        gatewayCount = config.httpEndpoints().size();
        long firstPosition = HexmoorClient.await(admin.readPosition()) + 1;
        LedgerCodes ledgers = admin.getLedgers();
        List<AccountRange> rareAccounts = List.of(new AccountRange("*", FIRST_ACCOUNT, Long.MAX_VALUE));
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
                        List.of(ledgers.getCode(0))),
                new EventStream.Reader(LATE_PRINCIPAL, TokenRole.READ, rareAccounts, firstPosition, List.of()));
        for (EventStream.Reader reader : readers) {
            AccessToken token = MemberLoad.runTokenCommand(
                    () -> admin.createToken(reader.principal(), reader.role(), reader.scope()));
            HexmoorClient client = HexmoorClient.connect(
                    config.withToken(Objects.requireNonNull(token.secret())),
                    options.withTimeout(Audit.CONNECT_TIMEOUT)
                            .withPreferredGateway(
                                    followers.size() % config.endpoints().size()));
            followers.add(new Follower(client.withTimeout(options.timeout()), http.withToken(token.secret()), reader));
        }
    }

    @Override
    public Promise getPromise() {
        return Promise.EVENTS;
    }

    @Override
    public void requestStop() {
        isStopping = true;
    }

    /** Lets each follower catch up, with at most recoveryTimeout between events. */
    @Override
    public void finishCalls(AuditReport report, Duration recoveryTimeout) {
        for (Follower follower : followers) {
            follower.loopEnd.join();
            follower.catchUp(recoveryTimeout);
        }
    }

    @Override
    public void checkLog(List<LogEntry> log, AuditReport report) {
        for (Follower follower : followers) {
            report.addChecks(Promise.EVENTS, follower.stream.getEventCount());
            follower.stream.checkEvents(log.iterator());
        }
    }

    @Override
    public void close() {
        isStopping = true;
        followers.forEach(follower -> follower.client.close());
        http.close();
    }

    private final class Follower {
        final HexmoorClient client;
        final HttpGateways memberHttp;
        final EventStream stream;
        final CompletableFuture<Void> loopEnd;
        private EventQuery query;

        Follower(HexmoorClient client, HttpGateways memberHttp, EventStream.Reader reader) {
            this.client = client;
            this.memberHttp = memberHttp;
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
            for (int eventCount = stream.getEventCount(); !readPage(minPosition); eventCount = stream.getEventCount()) {
                if (stream.getEventCount() > eventCount) {
                    deadlineNanos = System.nanoTime() + timeout.toNanos();
                } else if (System.nanoTime() - deadlineNanos > 0) {
                    throw new HexmoorException(ResultCode.TIMEOUT, stream.getReader() + " has not caught up");
                }
            }
        }

        private void followEvents() {
            while (!isStopping && !stream.getReader().principal().equals(LATE_PRINCIPAL)) {
                readPage(0);
            }
        }

        /** Returns whether the reader has caught up. */
        private boolean readPage(long minPosition) {
            try {
                ThreadLocalRandom random = ThreadLocalRandom.current();
                query = query.withLimit(random.nextBoolean() ? random.nextInt(1, 20) : EventQuery.DEFAULT_LIMIT);
                EventPage page;
                if (random.nextInt(3) == 0) {
                    page = HexmoorClient.await(HttpEvents.readEvents(memberHttp, random.nextInt(gatewayCount), query));
                    stream.recordPageWithoutEntries(minPosition, page);
                } else {
                    page = HexmoorClient.await(client.readEvents(query));
                    stream.recordPage(minPosition, page);
                }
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
