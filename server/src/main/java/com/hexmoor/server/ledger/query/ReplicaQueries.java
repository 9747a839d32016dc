package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.QueryRequests;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.StatementCursor;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.QueryRequest;
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers one replica's queries. Each waits for its position here, and all but a recent lookup then run in the background. */
public final class ReplicaQueries {
    private static final int MAX_PENDING_QUERIES = 512;
    private static final long CHECK_INTERVAL_NANOS = 5_000_000;
    private static final long PROGRESS_INTERVAL_NANOS = 30_000_000;
    /** After this wait, a log page ends before the first undecided operation. */
    private static final long FULL_LOG_PAGE_WAIT_NANOS = 200_000_000;

    /** After this wait, a statement or an account page waits only for the undecided operations that name its accounts. */
    private static final long ALL_OUTCOMES_WAIT_NANOS = 50_000_000;

    /** A query that still lacks an outcome after this wait gives way to a new one. */
    private static final long STALL_NANOS = 200_000_000;

    /** A statement on a shorter local history does not depend on the archive for a checkpoint to start from. */
    private static final long MAX_SUMMED_BYTES = 1L << 30;

    /** Bounds the history that a query can make a named node undo. */
    private static final long MAX_NAMED_AGE_POSITIONS = 1L << 28;

    /** message is not sent if the statement must wait for the operation at awaitedPosition, which is otherwise 0. */
    private record StatementAnswer(ByteWriter message, long awaitedPosition) {}

    private final NodeRuntime runtime;
    private final ReplicaView view;
    private final QueryQueues queues;
    private final CaptureCache captureCache;
    private final CaptureQueries captures;
    /** For old positions on a named node. It never runs while a checkpoint is read, because they share one memory budget. */
    private final CaptureQueries oldCaptures;

    private final SummarySpace summarySpace;
    private final @Nullable PastAccounts pastAccounts;
    private final List<PendingQuery> pendingQueries = new ArrayList<>();

    /** Each account page may need a capture of its own, whereas all waiting totals share one. */
    private final QueryPermits accountPermits = new QueryPermits(2);

    private final TailFilters tailFilters = new TailFilters();
    private final HistoryRecord record = new HistoryRecord();
    /** The account pages that wait for a capture from a checkpoint, of which one is built at a time. */
    private final ArrayDeque<PendingQuery> checkpointPages = new ArrayDeque<>();

    private boolean isReadingCheckpoint;
    private long nextCheckNanos;
    private long nextProgressNanos;

    public ReplicaQueries(NodeRuntime runtime, ReplicaView view, @Nullable LedgerObjects archive, QueryQueues queues) {
        this.runtime = runtime;
        this.view = view;
        this.queues = queues;
        pastAccounts = PastAccounts.create(runtime, view.getLedger(), archive);
        captureCache = new CaptureCache(runtime, view, queues);
        captures = new CaptureQueries(view, queues, captureCache, () -> queues.captureQueue, this::deferQuery);
        oldCaptures =
                new CaptureQueries(view, queues, captureCache, queues.archiveQueues::chooseQueue, this::deferQuery);
        summarySpace = new SummarySpace(runtime);
    }

    /** Handles CANCEL_QUERY after its ledger. */
    public void onCancellation(Link link, ByteReader message) {
        long requestId = message.readVarint();
        pendingQueries.forEach(pending -> pending.cancelIfMatching(link, requestId));
    }

    /** Accepts a QUERY message after its ledger; {@link #doWork} starts it. */
    public void onQuery(Link link, ByteReader message) {
        long requestId = message.readVarint();
        QueryRequest request = SchemaMessages.parseBody(QueryRequest.parser(), message);
        long nowNanos = runtime.getNanoTime();
        long deadlineNanos = nowNanos + request.getTimeoutMillis() * 1_000_000;
        long principal = request.getPrincipal();
        var pending =
                new PendingQuery(link, requestId, principal, QueryRequests.toQuery(request), nowNanos, deadlineNanos);
        long ownCount = pendingQueries.stream()
                .filter(other -> other.principal == principal)
                .count();
        // Each gateway has one feed of this ledger, which must not fail because many of its readers ask for history.
        if ((pending.query instanceof Query.Events events && events.isFeed())
                || FairBudget.computeAvailableAmount(ownCount, MAX_PENDING_QUERIES - pendingQueries.size()) > 0
                || evictStalledQuery(ownCount, nowNanos)) {
            pendingQueries.add(pending);
        } else {
            pending.fail(
                    ErrorCode.OVERLOADED,
                    describeReplica() + " has " + ownCount + " unanswered queries of this principal");
        }
    }

    /** Answers a QUERY message, after its ledger, with a retryable failure. cause continues a sentence about the replica. */
    public void refuseQuery(Link link, ByteReader message, String cause) {
        ByteWriter reply = MessageType.QUERY_REPLY.startMessage().writeVarint(message.readVarint());
        new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, describeReplica() + " " + cause).encode(reply);
        link.send(reply);
    }

    /** Returns the number of times that a query has found a common checkpoint damaged. */
    public long getDamagedObjectCount() {
        return pastAccounts == null ? 0 : pastAccounts.getDamagedCount();
    }

    /** Returns when to call again. It throws CorruptDataException if a lookup reads a damaged record. */
    public long doWork(long nowNanos) {
        summarySpace.doWork(nowNanos, view.getHistory(), queues.statementQueue);
        if (pendingQueries.isEmpty()) {
            return advanceCaptures(nowNanos);
        }
        boolean isCheckDue = nowNanos >= nextCheckNanos;
        boolean isProgressDue = nowNanos >= nextProgressNanos;
        for (PendingQuery pending : pendingQueries) {
            if (pending.isFinished()) {
                continue;
            }
            if (nowNanos >= pending.deadlineNanos || !pending.isLinkOpen()) {
                String text = "%s has decidedPosition=%d and did not answer for position=%d before the timeout"
                        .formatted(describeReplica(), view.getDecidedPosition(), pending.query.position());
                pending.fail(ErrorCode.TIMEOUT, text);
            } else if (!pending.isStarted) {
                pending.isStarted = tryStart(pending, nowNanos);
                // A query that waits for its position is acknowledged once, which shows the gateway that the link
                // works.
                if (isProgressDue
                        && (pending.hasRequestedPermit() || !pending.hasSentProgress)
                        && isComputing(pending, nowNanos)) {
                    pending.sendProgress();
                }
            } else if (pending.query instanceof Query.Lookup) {
                if (isCheckDue && pending.awaitedPosition != 0) {
                    answerLookup(pending, pending.awaitedPosition);
                }
            } else if (isProgressDue && isComputing(pending, nowNanos)) {
                pending.sendProgress();
            }
        }
        pendingQueries.removeIf(PendingQuery::isFinished);
        nextCheckNanos = isCheckDue ? nowNanos + CHECK_INTERVAL_NANOS : nextCheckNanos;
        nextProgressNanos = isProgressDue ? nowNanos + PROGRESS_INTERVAL_NANOS : nextProgressNanos;
        return Math.min(advanceCaptures(nowNanos), nextCheckNanos);
    }

    /** Refuses the pending queries, so that their gateways ask another replica. */
    public void close() {
        pendingQueries.forEach(
                pending -> pending.fail(ErrorCode.LEDGER_UNAVAILABLE, describeReplica() + " has closed"));
        pendingQueries.clear();
    }

    /** Refuses the oldest stalled query of the principal that has the most queries, at least minCount, and returns whether there was one. */
    private boolean evictStalledQuery(long minCount, long nowNanos) {
        Map<Long, Long> counts = pendingQueries.stream()
                .collect(Collectors.groupingBy(pending -> pending.principal, Collectors.counting()));
        ToLongFunction<PendingQuery> getCount = pending -> counts.getOrDefault(pending.principal, 0L);
        Optional<PendingQuery> stalled = pendingQueries.stream()
                .filter(pending -> getCount.applyAsLong(pending) >= minCount && isStalled(pending, nowNanos))
                .max(Comparator.comparingLong(getCount));
        stalled.ifPresent(pending -> {
            pending.fail(
                    ErrorCode.OVERLOADED,
                    describeReplica() + " has too many queries that wait for undecided operations");
            pendingQueries.remove(pending);
        });
        return stalled.isPresent();
    }

    private boolean isStalled(PendingQuery pending, long nowNanos) {
        long position = pending.query.position();
        boolean isPastDecided = view.getDecidedPosition() < position && position <= view.getExecutedPosition();
        return nowNanos - pending.receivedNanos >= STALL_NANOS
                && switch (pending.query) {
                    case Query.Totals _, Query.Events _ -> isPastDecided;
                    case Query.Log log -> isPastDecided && view.getDecidedPosition() < log.fromPosition();
                    default -> awaitsOutcome(pending);
                };
    }

    private boolean awaitsOutcome(PendingQuery pending) {
        return pending.awaitedPosition > view.getDecidedPosition() && view.isUndecided(pending.awaitedPosition);
    }

    private long advanceCaptures(long nowNanos) {
        if (!checkpointPages.isEmpty()) {
            serveCheckpointPages();
        }
        if (!isReadingCheckpoint) {
            oldCaptures.doWork();
        }
        captures.doWork();
        return captureCache.doWork(nowNanos);
    }

    private static long findPosition(HistoryScanner scanner, Query.PositionAt search) {
        long probedPosition = search.probedPosition();
        return probedPosition > 0 && scanner.seekPosition(probedPosition) && scanner.record.position == probedPosition
                ? probedPosition
                : Math.min(search.position(), scanner.findPositionAtTime(search.timeMillis()));
    }

    private boolean isComputing(PendingQuery pending, long nowNanos) {
        return nowNanos - pending.receivedNanos >= PROGRESS_INTERVAL_NANOS;
    }

    private boolean tryStart(PendingQuery pending, long nowNanos) {
        long decidedPosition = view.getDecidedPosition();
        long position = pending.query.position();
        boolean isReady = switch (pending.query) {
            case Query.Lookup _, Query.PositionAt _ -> view.getExecutedPosition() >= position;
            case Query.HoldRecords holds -> {
                pending.awaitedPosition =
                        view.getExecutedPosition() >= position ? HoldReader.findAwaitedPosition(view, holds) : position;
                yield pending.awaitedPosition == 0;
            }
            case Query.Log log
            when nowNanos - pending.receivedNanos >= FULL_LOG_PAGE_WAIT_NANOS -> decidedPosition >= log.fromPosition();
            case Query.Statement _, Query.Accounts _, Query.AccountHolds _
            when nowNanos - pending.receivedNanos >= ALL_OUTCOMES_WAIT_NANOS ->
                view.getExecutedPosition() >= position && !awaitsOutcome(pending);
            default -> decidedPosition >= position;
        };
        if (!isReady || !tryAcquirePermit(pending)) {
            return false;
        }
        switch (pending.query) {
            case Query.Lookup lookup -> startLookup(pending, lookup);
            case Query.HoldRecords holds ->
                answerInBackground(pending, queues.choosePageQueue(), HoldReader.startReading(view, holds, pending));
            case Query.AccountHolds holds -> startHoldListing(pending, holds);
            case Query.DueHolds holds ->
                pending.finish(pending.encodeAnswer(() -> HoldReader.listDueHolds(view, holds)));
            case Query.Statement statement -> startStatement(pending, statement, decidedPosition);
            case Query.Log log -> startPart(pending, PartSelection.forLog(log, view.getLedger(), decidedPosition));
            case Query.Events events ->
                startPart(pending, PartSelection.forEvents(events, view.getLedger(), decidedPosition));
            case Query.PositionAt search ->
                answerInBackground(
                        pending,
                        queues.choosePageQueue(),
                        scanner -> new Reply.Position(findPosition(scanner, search)));
            case Query.LogPositionAt _ ->
                pending.fail(ErrorCode.INVALID_REQUEST, "only a sequencer answers query=" + pending.query);
            case Query.Accounts _, Query.Totals _ -> {
                if (pastAccounts == null || !pending.readsArchive) {
                    captures.add(pending);
                } else if (!pending.query.namesNode()) {
                    answerFromCheckpoint(pending, pastAccounts);
                } else if (view.getExecutedPosition() - position <= MAX_NAMED_AGE_POSITIONS) {
                    oldCaptures.add(pending);
                } else {
                    pending.fail(
                            ErrorCode.INVALID_REQUEST,
                            "position=%d is over %d positions old, so a named node cannot answer for it"
                                    .formatted(position, MAX_NAMED_AGE_POSITIONS));
                }
            }
        }
        return true;
    }

    private void startPart(PendingQuery pending, PartSelection selection) {
        new LogPartReader(runtime, view, queues, pending, selection, cause -> failUnavailable(pending, cause))
                .startReading();
    }

    private void startStatement(PendingQuery pending, Query.Statement statement, long decidedPosition) {
        pending.awaitedPosition = 0;
        CapturedBalance current = PastAccounts.mayStartAtCheckpoint(statement)
                        && view.getExecutedPosition() - decidedPosition <= CapturedBalance.MAX_UNDECIDED_POSITIONS
                ? view.captureBalance(statement.account())
                : null;
        view.getHistory()
                .scan(
                        pending.readsArchive ? queues.archiveQueues.chooseQueue() : queues.statementQueue,
                        scanner -> readStatement(scanner, pending, statement, decidedPosition, current),
                        answer -> {
                            if (answer.awaitedPosition == 0) {
                                pending.finish(answer.message);
                            } else {
                                deferQuery(pending, answer.awaitedPosition);
                            }
                        },
                        cause -> failUnavailable(pending, cause));
    }

    private void startHoldListing(PendingQuery pending, Query.AccountHolds query) {
        pending.awaitedPosition = 0;
        view.getHistory()
                .scan(
                        queues.choosePageQueue(),
                        HoldReader.startListing(view, query),
                        listing -> {
                            if (listing.awaitedPosition() == 0) {
                                pending.finish(pending.encodeAnswer(listing::reply));
                            } else {
                                deferQuery(pending, listing.awaitedPosition());
                            }
                        },
                        cause -> failUnavailable(pending, cause));
    }

    /** Takes the permit of pending, which starts again once the operation at awaitedPosition is decided. */
    private void deferQuery(PendingQuery pending, long awaitedPosition) {
        pending.releasePermit();
        pending.awaitedPosition = awaitedPosition;
        pending.isStarted = false;
    }

    private StatementAnswer readStatement(
            HistoryScanner scanner,
            PendingQuery pending,
            Query.Statement statement,
            long decidedPosition,
            @Nullable CapturedBalance current) {
        int ledger = view.getLedger();
        Function<Query.Statement, StatementReader> createReader =
                query -> new StatementReader(scanner, tailFilters, summarySpace, ledger, query, decidedPosition);
        StatementReader reader = createReader.apply(statement);
        var deadline = new ScanDeadline(runtime, pending);
        ByteWriter message = pending.encodeAnswer(() -> {
            StatementCursor start = current == null
                    ? null
                    : current.findStatementStart(scanner, ledger, statement, decidedPosition, createReader);
            if (start == null && pastAccounts != null && pending.readsArchive) {
                start = pastAccounts.findStatementStart(scanner, statement, statement.clampPosition(decidedPosition));
            }
            // A page with an endPosition is compared with one that has reached that position in time.
            return reader.readPage(
                    start == null ? statement.cursor() : start,
                    pending.readsArchive && statement.endPosition() == 0 ? deadline::isReached : pending::isFinished);
        });
        return new StatementAnswer(message, reader.getAwaitedPosition());
    }

    private void answerFromCheckpoint(PendingQuery pending, PastAccounts past) {
        if (pending.query instanceof Query.Totals) {
            view.getHistory()
                    .scan(
                            queues.archiveQueues.chooseQueue(),
                            scanner ->
                                    pending.encodeAnswer(() -> past.computeTotals(scanner, pending.query.position())),
                            pending::finish,
                            cause -> answerWithoutArchive(pending, cause));
        } else {
            checkpointPages.add(pending);
        }
    }

    private void serveCheckpointPages() {
        checkpointPages.removeIf(pending -> pending.isFinished() || captureCache.servePage(pending));
        if (!isReadingCheckpoint && !checkpointPages.isEmpty() && !oldCaptures.hasActivePass()) {
            isReadingCheckpoint = true;
            startCheckpointPass(checkpointPages.remove(), Objects.requireNonNull(pastAccounts), null);
        }
    }

    private void startCheckpointPass(PendingQuery pending, PastAccounts past, @Nullable CapturedAccounts earlier) {
        var query = (Query.Accounts) pending.query;
        AccountCollector collector = captureCache.createCollector(query, earlier);
        view.getHistory()
                .scan(
                        queues.archiveQueues.chooseQueue(),
                        scanner -> past.computeCapture(scanner, query.position(), collector, earlier),
                        captured -> {
                            if (captured.canAnswer(query)) {
                                isReadingCheckpoint = false;
                                captureCache.addCapture(captured);
                                captureCache.servePage(pending);
                            } else {
                                startCheckpointPass(pending, past, captured);
                            }
                        },
                        cause -> {
                            isReadingCheckpoint = false;
                            answerWithoutArchive(pending, cause);
                        });
    }

    /** If the later history is all local, undoing that gives the answer instead. */
    private void answerWithoutArchive(PendingQuery pending, HistoryUnavailableException cause) {
        if (pending.query.position() >= view.getHistory().getLocalPosition()) {
            captures.add(pending);
        } else {
            failUnavailable(pending, cause);
        }
    }

    private boolean readsArchive(Query query) {
        History history = view.getHistory();
        long localPosition = history.getLocalPosition();
        return pastAccounts != null
                && switch (query) {
                    case Query.Lookup _, Query.LogPositionAt _, Query.AccountHolds _, Query.DueHolds _ -> false;
                    case Query.HoldRecords holds -> HoldReader.readsArchive(view, holds);
                    case Query.Log log -> log.fromPosition() <= localPosition;
                    case Query.Events _ -> query.position() <= localPosition;
                    case Query.PositionAt _ -> localPosition > 0;
                    case Query.Statement statement ->
                        statement.cursor().position() < localPosition
                                || (PastAccounts.mayStartAtCheckpoint(statement)
                                        && history.getByteCount() > MAX_SUMMED_BYTES);
                    case Query.Accounts _, Query.Totals _ ->
                        // Only a capture can omit undecided operations, and the history after those is local.
                        query.position() <= view.getDecidedPosition()
                                && (query.position() < localPosition
                                        || pastAccounts.isOld(
                                                query, view.getExecutedPosition(), view.getAccountCount()));
                };
    }

    private boolean tryAcquirePermit(PendingQuery pending) {
        if (!pending.hasRequestedPermit()) {
            pending.readsArchive = readsArchive(pending.query);
        }
        QueryPermits permits = findPermits(pending);
        return permits == null || permits.tryAcquire(pending);
    }

    private @Nullable QueryPermits findPermits(PendingQuery pending) {
        if (pending.readsArchive) {
            return readsOneBlock(pending) ? queues.recordPermits : queues.archivePermits;
        }
        return switch (pending.query) {
            case Query.Statement _ -> queues.statementPermits;
            case Query.Log _, Query.PositionAt _, Query.HoldRecords _, Query.AccountHolds _ -> queues.logPermits;
            case Query.Events events -> events.isFeed() ? null : queues.logPermits;
            case Query.Accounts _ -> accountPermits;
            default -> null;
        };
    }

    private static boolean readsOneBlock(PendingQuery pending) {
        return pending.query instanceof Query.HoldRecords holds && holds.extent() == Extent.ONE_BLOCK;
    }

    private void answerInBackground(
            PendingQuery pending, BackgroundQueue queue, Function<HistoryScanner, Reply> reader) {
        QueuePool archivePool = readsOneBlock(pending) ? queues.recordQueues : queues.archiveQueues;
        view.getHistory()
                .scan(
                        pending.readsArchive ? archivePool.chooseQueue() : queue,
                        scanner -> pending.encodeAnswer(() -> reader.apply(scanner)),
                        pending::finish,
                        cause -> failUnavailable(pending, cause));
    }

    private void failUnavailable(PendingQuery pending, HistoryUnavailableException cause) {
        pending.fail(
                ErrorCode.LEDGER_UNAVAILABLE, describeReplica() + " cannot read its history: " + cause.getMessage());
    }

    private void startLookup(PendingQuery pending, Query.Lookup lookup) {
        view.lookUpId(lookup.principal(), lookup.idHigh(), lookup.idLow(), pending::isFinished, position -> {
            if (position == IdIndex.NOT_FOUND) {
                pending.fail(ErrorCode.NOT_FOUND, "the principal has not used this id on ledger=" + getLedgerCode());
            } else if (position == IdIndex.UNAVAILABLE) {
                pending.fail(ErrorCode.LEDGER_UNAVAILABLE, describeReplica() + " cannot read its archived ids");
            } else {
                answerLookup(pending, position);
            }
        });
    }

    /** Answers unless the operation at position is still undecided. */
    private void answerLookup(PendingQuery pending, long position) {
        History history = view.getHistory();
        boolean isDecided = position <= view.getDecidedPosition();
        pending.awaitedPosition = 0;
        if (isDecided && !history.isInMemory(position)) {
            if (position <= history.getLocalPosition() && !queues.recordPermits.tryAcquire(pending)) {
                pending.awaitedPosition = position;
                return;
            }
            answerInBackground(
                    pending,
                    position > history.getLocalPosition()
                            ? queues.choosePageQueue()
                            : queues.recordQueues.chooseQueue(),
                    scanner -> createLookupReply(pending, scanner.readRecord(position)));
            return;
        }
        history.read(position, record);
        if (isDecided || record.outcome != Outcome.UNDECIDED) {
            pending.finish(pending.encodeAnswer(() -> createLookupReply(pending, record)));
        } else {
            pending.awaitedPosition = position;
        }
    }

    private static Reply createLookupReply(PendingQuery pending, HistoryRecord original) {
        RecordDecoder.getDecidedOutcome(original);
        var page = new RecordPage.Builder();
        RecordDecoder.addRecord(original, page);
        return new Reply.Records(Math.max(pending.query.position(), original.position), List.of(), page.buildPage());
    }

    private String describeReplica() {
        return "the replica of ledger=" + getLedgerCode() + " on node="
                + runtime.getSelf().id();
    }

    private String getLedgerCode() {
        return runtime.getCluster().ledgers().get(view.getLedger());
    }
}
