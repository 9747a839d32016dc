package com.hexmoor.client;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.ApprovalMapper;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Balances;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.LogPage;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.StatementPage;
import com.hexmoor.protocol.model.StatementQuery;
import com.hexmoor.protocol.model.TransferId;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client of one cluster, with batching, gateway failover, deadlines and safe retries.
 *
 * <p>A submission's future always completes with a {@link Result}. Any other future may fail with a {@link
 * HexmoorException}. Futures complete on the client's I/O thread, so dependent actions must not block: waiting
 * there for another call throws IllegalStateException. A call blocks only while {@link
 * ClientOptions#maxPendingBytes()} is used up. An interrupt or its deadline then refuses the operations that it has not
 * yet queued.
 */
public final class HexmoorClient implements AutoCloseable {

    /** As a position: the sequencer's latest commit, which makes a read linearizable. */
    public static final long LATEST = Request.LATEST;

    static final ThreadLocal<Operation> SCRATCH = ThreadLocal.withInitial(Operation::new);

    private final Dispatcher dispatcher;
    private final ClientOptions options;
    private final long timeoutNanos;

    private HexmoorClient(Dispatcher dispatcher, ClientOptions options) {
        this.dispatcher = dispatcher;
        this.options = options;
        timeoutNanos = options.timeout().toNanos();
    }

    public static HexmoorClient connect(ClientConfig config) {
        return connect(config, ClientOptions.DEFAULTS);
    }

    /** Connects to some gateway, or throws {@link HexmoorException} if none is reachable or accepts the token. */
    public static HexmoorClient connect(ClientConfig config, ClientOptions options) {
        TlsTransport transport = new TlsTransport(config, null);
        return await(connect(transport, transport.getEventLoop(), config.token(), options));
    }

    /** Connects on an epoll or NIO eventLoop that several clients may share. Closing the client leaves it running. */
    public static CompletableFuture<HexmoorClient> connectAsync(
            ClientConfig config, ClientOptions options, EventLoop eventLoop) {
        return connect(new TlsTransport(config, eventLoop), eventLoop, config.token(), options);
    }

    /** Connects over a custom transport that runs on executor. */
    public static CompletableFuture<HexmoorClient> connect(
            GatewayTransport transport, EventExecutor executor, String token, ClientOptions options) {
        Dispatcher dispatcher = new Dispatcher(transport, executor, token, options);
        return dispatcher
                .connect()
                .whenComplete((unused, error) -> {
                    if (error != null) {
                        dispatcher.close();
                    }
                })
                .thenApply(unused -> new HexmoorClient(dispatcher, options));
    }

    /** Waits for future like join, but throws its {@link HexmoorException} unwrapped. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof HexmoorException cause ? cause : e;
        }
    }

    /** Returns a view with another deadline for its calls. It shares this client's connection and its close. */
    public HexmoorClient withTimeout(Duration timeout) {
        return new HexmoorClient(dispatcher, options.withTimeout(timeout));
    }

    /** Returns the owner of this client's token. */
    public String getPrincipal() {
        return dispatcher.getSession().getPrincipal();
    }

    /** Returns the scope of this client's token, with indexes of {@link #getLedgers}. An unscoped token has no range. */
    public List<ScopeRange> getScope() {
        return dispatcher.getSession().getScope();
    }

    /** Returns the ledgers that the client knows: after {@link #readPosition}, all that were added before that call. */
    public LedgerCodes getLedgers() {
        return dispatcher.getSession().getLedgers();
    }

    /** Returns the highest position of any result or read that this client has seen, or 0. */
    public long getHighestPosition() {
        return dispatcher.getSession().getHighestPosition();
    }

    /**
     * Returns a mark that covers every result that this client has received. The client presents it to each gateway that it connects to, and if the
     * cluster has lost that history, every call gets history_lost. Store it with the results, for {@link #checkHistory} after a restart.
     */
    public HistoryMark getHistoryMark() {
        return dispatcher.getSession().getHistoryMark();
    }

    /** Returns the id of the only cluster that this client uses. It is empty while the gateways are of release 3.0.0 or earlier. */
    public String getClusterId() {
        return dispatcher.getSession().getClusterId();
    }

    /** Completes if the cluster has the history through mark, and fails with history_lost otherwise. */
    public CompletableFuture<Void> checkHistory(HistoryMark mark) {
        return sendRequest(new Request.CheckHistory(mark), Reply.Position.class).thenAccept(reply -> {});
    }

    /** Submits a transfer, a hold, an account opening or an account update. Operations are sent in the order of the calls. */
    public CompletableFuture<Result> submit(LedgerOperation operation) {
        return submit(operation, null);
    }

    /**
     * Submits operation, and runs attemptCheck on the I/O thread before each attempt to send it. A {@link
     * HexmoorException} from it ends the operation with that refusal, or as unknown if an earlier attempt may have been
     * sequenced. This keeps an operation from being sent after an earlier one that it depends on has failed.
     */
    public CompletableFuture<Result> submit(LedgerOperation operation, @Nullable Runnable attemptCheck) {
        Operation encoded = SCRATCH.get();
        try {
            OperationMapper.fillOperation(operation, getLedgers(), encoded);
            return dispatcher.submitOne(encoded, operation, attemptCheck, timeoutNanos);
        } catch (HexmoorException e) {
            if (e.getCode() == ResultCode.UNKNOWN_LEDGER) {
                var collector = new ResultCollector(List.of(operation), attemptCheck, dispatcher, timeoutNanos);
                submitAfterRefresh(collector);
                return collector.getFuture().thenApply(results -> results.get(0));
            }
            return CompletableFuture.completedFuture(Result.fromFailure(operation.id(), e.getCode(), e.getMessage()));
        }
    }

    /** Submits independent operations in order, and returns their results in the same order. */
    public CompletableFuture<List<Result>> submitAll(List<? extends LedgerOperation> operations) {
        var collector = new ResultCollector(List.copyOf(operations), null, dispatcher, timeoutNanos);
        if (hasUnknownLedger(operations)) {
            submitAfterRefresh(collector);
        } else {
            submitBatch(collector.encodeOperations(getLedgers(), null), collector);
        }
        return collector.getFuture();
    }

    private boolean hasUnknownLedger(List<? extends LedgerOperation> operations) {
        LedgerCodes ledgers = getLedgers();
        for (LedgerOperation operation : operations) {
            for (String code : OperationMapper.listLedgerCodes(operation)) {
                if (ledgers.findIndex(code) < 0) {
                    return true;
                }
            }
        }
        return false;
    }

    private void submitAfterRefresh(ResultCollector collector) {
        try {
            dispatcher.submitAfterRefresh(collector, timeoutNanos);
        } catch (HexmoorException e) {
            for (int index = 0; index < collector.getCount(); index++) {
                collector.onFailure(index, e.getCode(), e.getMessage());
            }
        }
    }

    /** The bulk API: submits a copy of batch, which the caller may reuse at once. */
    public void submitBatch(OperationBatch batch, ResultListener listener) {
        dispatcher.submitBatch(batch, listener, timeoutNanos);
    }

    /** Returns the sequencer's latest committed position. */
    public CompletableFuture<Long> readPosition() {
        return sendRequest(new Request.ReadPosition(), Reply.Position.class).thenApply(Reply.Position::position);
    }

    /** Finds the last position whose time is not after time, or 0. A future time fails with invalid_request. */
    public CompletableFuture<Long> findPosition(Instant time) {
        return sendRequest(
                        new Request.FindPosition(convertToMillis(time.truncatedTo(ChronoUnit.MILLIS))),
                        Reply.Position.class)
                .thenApply(Reply.Position::position);
    }

    /** Reads up to 10,000 accounts on any ledgers, at one position. */
    public CompletableFuture<Balances> readBalances(List<AccountKey> accounts) {
        return readBalances(accounts, getDefaultMinPosition());
    }

    /** Reads accounts at one position that is at least minPosition and the highest one seen. It needs no sequencer. */
    public CompletableFuture<Balances> readBalances(List<AccountKey> accounts, long minPosition) {
        List<AccountKey> keys = List.copyOf(accounts);
        long position = minPosition == LATEST ? LATEST : Math.max(minPosition, getHighestPosition());
        return call(Reply.Balances.class, () -> {
                    checkCount("accounts", keys.size(), FrameLimits.MAX_ITEMS);
                    return new Request.ReadBalances(
                            position,
                            keys.stream()
                                    .map(key -> new Request.AccountKey(getIndex(key.ledger()), key.account()))
                                    .toList());
                })
                .thenApply(reply -> ReplyMapper.createBalances(reply, keys));
    }

    public CompletableFuture<Optional<Account>> readAccount(String ledger, long account) {
        return readBalances(List.of(new AccountKey(ledger, account)))
                .thenApply(balances -> Optional.ofNullable(balances.accounts().get(0)));
    }

    /** Finds the transfer or update that claimed this principal's id on ledger. It waits while that is undecided. */
    public CompletableFuture<Optional<LogEntry>> lookupTransfer(String ledger, TransferId id) {
        return lookupTransfer(ledger, id, "");
    }

    /** Finds an id of another principal, which needs an admin token. An empty principal is the token's own. */
    public CompletableFuture<Optional<LogEntry>> lookupTransfer(String ledger, TransferId id, String principal) {
        return call(
                        Reply.Records.class,
                        () -> new Request.LookupTransfer(
                                getDefaultMinPosition(), getIndex(ledger), id.high(), id.low(), principal))
                .thenApply(reply -> ReplyMapper.createLogEntries(reply, getLedgers()).stream()
                        .findFirst())
                .exceptionallyCompose(error ->
                        error.getCause() instanceof HexmoorException cause && cause.getCode() == ResultCode.NOT_FOUND
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(error));
    }

    /** Reads one page of a statement. It fails with not_found if the account does not exist. */
    public CompletableFuture<StatementPage> readStatement(StatementQuery query) {
        if (query.cursor() != null) {
            return call(Reply.Statement.class, () -> createStatementRequest(query))
                    .thenApply(ReplyMapper::createStatementPage);
        }
        // A replica would have to search its whole history to learn that an account was never opened.
        AccountKey key = query.account();
        RetrySchedule schedule = dispatcher.startCall(timeoutNanos);
        return readAccount(key.ledger(), key.account())
                .thenCompose(account -> account.isPresent()
                        ? dispatcher.enqueueRequest(createStatementRequest(query), schedule)
                        : CompletableFuture.failedFuture(
                                new HexmoorException(ResultCode.NOT_FOUND, "account " + key + " does not exist")))
                .thenApply(reply -> ReplyMapper.createStatementPage((Reply.Statement) reply));
    }

    private Request createStatementRequest(StatementQuery query) {
        return new Request.ReadStatement(
                getDefaultMinPosition(),
                getIndex(query.account().ledger()),
                query.account().account(),
                query.from() == null ? 0 : convertToMillis(query.from()),
                query.to() == null ? Long.MAX_VALUE : convertToMillis(query.to()),
                Objects.requireNonNullElse(query.cursor(), ""),
                checkLimit(query.limit()));
    }

    /** Reads up to limit accounts from the number firstAccount on, at exactly position or {@link #LATEST}. */
    public CompletableFuture<AccountPage> listAccounts(String ledger, long position, long firstAccount, int limit) {
        return call(
                        Reply.Accounts.class,
                        () -> new Request.ListAccounts(position, getIndex(ledger), firstAccount, checkLimit(limit), ""))
                .thenApply(reply -> ReplyMapper.createAccountPage(reply, LedgerCodes.normalize(ledger)));
    }

    /** Sums every ledger at one position. */
    public CompletableFuture<List<LedgerTotals>> readTotals() {
        return readTotals(LATEST);
    }

    /** Sums every ledger at exactly position or {@link #LATEST}. */
    public CompletableFuture<List<LedgerTotals>> readTotals(long position) {
        return sendRequest(new Request.ReadTotals(position, Request.ALL_LEDGERS, ""), Reply.Totals.class)
                .thenApply(reply -> ReplyMapper.createTotals(reply, getLedgers()));
    }

    public CompletableFuture<LedgerTotals> readTotals(String ledger) {
        return readTotals(ledger, LATEST);
    }

    public CompletableFuture<LedgerTotals> readTotals(String ledger, long position) {
        return call(Reply.Totals.class, () -> new Request.ReadTotals(position, getIndex(ledger), ""))
                .thenApply(
                        reply -> ReplyMapper.createTotals(reply, getLedgers()).get(0));
    }

    /** Reads up to limit entries of the published order. */
    public CompletableFuture<LogPage> readLog(long firstPosition, int limit) {
        return call(Reply.Records.class, () -> new Request.ReadLog(firstPosition, checkLimit(limit)))
                .thenApply(reply -> new LogPage(
                        ReplyMapper.createLogEntries(reply, getLedgers()),
                        Math.max(1, firstPosition) + reply.page().getRecordCount()));
    }

    /** Reads the token's next events. It completes as soon as there is one, or with an empty page after the query's maxWait. */
    public CompletableFuture<EventPage> readEvents(EventQuery query) {
        return readEncodedEvents(query).thenApply(reply -> ReplyMapper.createEventPage(reply, getLedgers()));
    }

    /** The bulk API: {@link #readEvents} without an object for each event. */
    public CompletableFuture<Reply.Events> readEncodedEvents(EventQuery query) {
        Duration maxWait = query.maxWait();
        if (maxWait.isNegative() || maxWait.compareTo(Duration.ofMillis(FrameLimits.MAX_EVENT_WAIT_MILLIS)) > 0) {
            return CompletableFuture.failedFuture(new HexmoorException(
                    ResultCode.INVALID_REQUEST,
                    "maxWait=" + maxWait + " is outside 0-" + FrameLimits.MAX_EVENT_WAIT_MILLIS + " ms"));
        }
        long timeoutMillis = Math.min(options.timeout().plus(maxWait).toMillis(), FrameLimits.MAX_TIMEOUT_MILLIS);
        return withTimeout(Duration.ofMillis(timeoutMillis)).call(Reply.Events.class, () -> {
            checkCount("ledgers", query.ledgers().size(), FrameLimits.MAX_ITEMS);
            if ("".equals(query.cursor())) {
                // The protocol's empty cursor would give a caller that has lost its cursor every event again.
                throw new HexmoorException(
                        ResultCode.INVALID_REQUEST, "cursor is empty; pass null to start at fromPosition");
            }
            return new Request.ReadEvents(
                    Objects.requireNonNullElse(query.cursor(), ""),
                    query.fromPosition(),
                    query.ledgers().stream().map(this::getIndex).toList(),
                    checkLimit(query.limit()),
                    (int) maxWait.toMillis());
        });
    }

    /** The bulk API: reads the positions firstPosition to lastPosition, inclusive. Long.MAX_VALUE follows the log. */
    public LogReader openLogReader(long firstPosition, long lastPosition) {
        return new LogReader(this, firstPosition, lastPosition, timeoutNanos);
    }

    /**
     * Posts or voids up to 1,000 holds, and returns their results in the same order. Each is retried like a submission, but is not ordered with those.
     * After an unknown result, send the same resolution again.
     */
    public CompletableFuture<List<ResolutionResult>> resolveHolds(List<Resolution> resolutions) {
        return PendingResolutions.resolveHolds(dispatcher, List.copyOf(resolutions), timeoutNanos);
    }

    public CompletableFuture<ResolutionResult> resolveHold(Resolution resolution) {
        return resolveHolds(List.of(resolution)).thenApply(results -> results.get(0));
    }

    /** Reads the hold at position on any of its ledgers, or fails with not_found. */
    public CompletableFuture<HoldInfo> readHold(String ledger, long position) {
        return call(Reply.Hold.class, () -> new Request.ReadHold(getIndex(ledger), position))
                .thenApply(reply -> HoldMapper.createInfo(position, reply, getLedgers()));
    }

    /** Reads up to limit of an account's open holds whose positions follow afterPosition, which is 0 for the first page. */
    public CompletableFuture<HoldPage> listHolds(String ledger, long account, long afterPosition, int limit) {
        return call(
                        Reply.Holds.class,
                        () -> new Request.ListHolds(getIndex(ledger), account, afterPosition, checkLimit(limit)))
                .thenApply(HoldMapper::createPage);
    }

    /** Returns the opaque approval of terms, which their submitter passes to {@code Transfer.withApprovals}. */
    public CompletableFuture<String> createApproval(ApprovalTerms terms) {
        return call(
                        Reply.Approval.class,
                        () -> new Request.CreateApproval(ApprovalMapper.createTerms(terms, getLedgers())))
                .thenApply(Reply.Approval::approval);
    }

    /** Ends every approval, and returns a position after which none of them is used. It needs an unscoped admin token. */
    public CompletableFuture<Long> rotateApprovalKey() {
        return sendRequest(new Request.RotateApprovalKey(), Reply.Position.class)
                .thenApply(Reply.Position::position);
    }

    /** Creates an unscoped token, which covers every account. Only this reply has the secret. */
    public CompletableFuture<AccessToken> createToken(String principal, TokenRole role) {
        return createToken(principal, role, null, null);
    }

    /** Creates a token for the accounts in scope, or fails with invalid_request if that is empty. */
    public CompletableFuture<AccessToken> createToken(String principal, TokenRole role, List<AccountRange> scope) {
        return createToken(principal, role, List.copyOf(scope), null);
    }

    /** Creates a token that is unscoped if scope is null, and that ends at expiresAt, rounded up to the millisecond, unless that is null. */
    public CompletableFuture<AccessToken> createToken(
            String principal, TokenRole role, @Nullable List<AccountRange> scope, @Nullable Instant expiresAt) {
        return scope != null && scope.isEmpty()
                ? CompletableFuture.failedFuture(new HexmoorException(
                        ResultCode.INVALID_REQUEST, "scope is empty; omit it to create an unscoped token"))
                : sendCreateToken(
                        principal,
                        role,
                        scope == null ? List.of() : List.copyOf(scope),
                        expiresAt == null ? Reply.TokenInfo.NO_EXPIRY : convertToMillis(expiresAt));
    }

    private CompletableFuture<AccessToken> sendCreateToken(
            String principal, TokenRole role, List<AccountRange> scope, long expiresAtMillis) {
        return call(Reply.CreatedToken.class, () -> {
                    checkCount("scope", scope.size(), FrameLimits.MAX_SCOPE_RANGES);
                    List<ScopeRange> ranges = scope.stream()
                            .map(range -> new ScopeRange(
                                    range.ledger().equals(AccountRange.EVERY_LEDGER)
                                            ? ScopeRange.EVERY_LEDGER
                                            : getIndex(range.ledger()),
                                    range.firstAccount(),
                                    range.lastAccount()))
                            .toList();
                    return new Request.CreateToken(principal, role, ranges, expiresAtMillis);
                })
                .thenApply(reply -> ReplyMapper.createToken(reply.token(), reply.secret(), getLedgers()));
    }

    /** Returns the valid tokens that this client's token may manage. It reads them in pages, which are no single snapshot. */
    public CompletableFuture<List<AccessToken>> listTokens() {
        return listTokens(null, 0, Integer.MAX_VALUE);
    }

    /** Returns the first limit of those tokens whose ids exceed afterId, and that belong to principal unless it is null. */
    public CompletableFuture<List<AccessToken>> listTokens(@Nullable String principal, long afterId, int limit) {
        return listTokens(principal, afterId, limit, page -> {});
    }

    /** Also passes each page to onPage as it arrives. An exception from onPage fails the call. */
    public CompletableFuture<List<AccessToken>> listTokens(
            @Nullable String principal, long afterId, int limit, Consumer<List<AccessToken>> onPage) {
        if (afterId < 0 || limit < 1) {
            return CompletableFuture.failedFuture(new HexmoorException(
                    ResultCode.INVALID_REQUEST,
                    "afterId=" + afterId + " must not be negative, and limit=" + limit + " must be positive"));
        }
        return new TokenPages(this::sendTokenRequest, principal == null ? "" : principal, limit, onPage)
                .readTokens(afterId);
    }

    /** Revokes a token and returns it, or fails with not_found. */
    public CompletableFuture<AccessToken> revokeToken(String tokenId) {
        return sendTokenRequest(new Request.RevokeToken(tokenId)).thenApply(tokens -> tokens.get(0));
    }

    /** Sends any request of the binary protocol, such as one addressed to a node, with failover and retries. */
    public <T extends Reply> CompletableFuture<T> sendRequest(Request request, Class<T> replyType) {
        return call(replyType, () -> request);
    }

    /** Closes the connection. Unanswered operations complete as unknown, or as refused if they were never sent. */
    @Override
    public void close() {
        dispatcher.close();
    }

    private CompletableFuture<List<AccessToken>> sendTokenRequest(Request request) {
        return sendRequest(request, Reply.Tokens.class)
                .thenApply(reply -> reply.tokens().stream()
                        .map(token -> ReplyMapper.createToken(token, null, getLedgers()))
                        .toList());
    }

    private <T extends Reply> CompletableFuture<T> call(Class<T> replyType, Supplier<Request> createRequest) {
        try {
            return sendWithCurrentLedgers(createRequest).thenApply(replyType::cast);
        } catch (HexmoorException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Reply> sendWithCurrentLedgers(Supplier<Request> createRequest) {
        try {
            return dispatcher.sendRequest(createRequest.get(), timeoutNanos);
        } catch (HexmoorException e) {
            if (e.getCode() != ResultCode.UNKNOWN_LEDGER) {
                throw e;
            }
        }
        RetrySchedule schedule = dispatcher.startCall(timeoutNanos);
        return dispatcher.refreshLedgers(timeoutNanos).thenCompose(failure -> {
            if (failure != null) {
                throw failure.createException();
            }
            return dispatcher.enqueueRequest(createRequest.get(), schedule);
        });
    }

    private long getDefaultMinPosition() {
        long highestPosition = getHighestPosition();
        return options.monotonicReads() && highestPosition > 0 ? highestPosition : LATEST;
    }

    private int getIndex(String ledger) {
        return getLedgers().getIndex(ledger);
    }

    /** Rounds up, which keeps an inclusive start and an exclusive end exact for times in whole milliseconds. */
    private static long convertToMillis(Instant time) {
        if (time.getEpochSecond() >= Long.MAX_VALUE / 1000 - 1) {
            return Long.MAX_VALUE;
        }
        return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
    }

    private static int checkLimit(int limit) {
        if (limit < 1 || limit > FrameLimits.MAX_ITEMS) {
            throw new HexmoorException(
                    ResultCode.INVALID_REQUEST, "limit=" + limit + " is outside [1, " + FrameLimits.MAX_ITEMS + "]");
        }
        return limit;
    }

    private static void checkCount(String name, int count, int maximum) {
        if (count > maximum) {
            throw new HexmoorException(
                    ResultCode.INVALID_REQUEST, name + " has " + count + " elements; the maximum is " + maximum);
        }
    }
}
