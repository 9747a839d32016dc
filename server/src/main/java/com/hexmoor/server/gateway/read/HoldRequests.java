package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HoldDetails;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.gateway.submission.OutcomeListener;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves the requests that read, list and resolve holds. */
public final class HoldRequests {
    static final Reply.Failure HOLD_NOT_FOUND =
            new Reply.Failure(ErrorCode.NOT_FOUND, "the ledger has no such hold that this token may see");
    static final Reply.Failure UNKNOWN_SUBMITTER = new Reply.Failure(
            ErrorCode.SEQUENCER_UNAVAILABLE, "the gateway's token table does not yet have the hold's submitter");

    /** See {@code SubmissionHandler.tryAdmitResolution}. */
    public interface Submitter {
        @Nullable
        RefusalCause tryAdmitResolution(
                ClientConnection connection,
                byte[] resolution,
                long branchId,
                int timeoutMillis,
                OutcomeListener listener);
    }

    /** The records that the gateway has in memory, each confirmed by two computations of the current log. */
    public interface RecentRecords {
        @Nullable
        ByteReader findCommittedPayload(int ledger, long position);
    }

    /** The parts of the gateway that these requests use. mayNeedArchive tells whether the check of a resolution's key may need the archive. */
    public record Services(
            NodeRuntime runtime,
            SequencerClient sequencer,
            ReadPositions positions,
            QueryService queries,
            RecentRecords recentRecords,
            Predicate<Operation> mayNeedArchive,
            Submitter submitter) {}

    private static final long ADMISSION_RETRY_NANOS = 2_000_000;

    /** One call of doWork ends after this many calls that admit nothing. */
    private static final int MAX_BLOCKED_CALLS = 8;

    private final Services services;
    private final ArrayDeque<ResolutionCall> waitingCalls = new ArrayDeque<>();
    private final CommittedHold hold = new CommittedHold();
    private final Operation decoded = new Operation();

    public HoldRequests(Services services) {
        this.services = services;
    }

    /**
     * Admits the resolutions that wait for the window, in turns, and returns when to call again. It must precede the admission of submissions: under
     * overload, new holds would otherwise take the window while the earlier ones expire.
     */
    public long doWork(long nowNanos) {
        int blockedCount = 0;
        for (int remaining = waitingCalls.size(); remaining > 0 && blockedCount < MAX_BLOCKED_CALLS; remaining--) {
            blockedCount += waitingCalls.remove().resumeAdmission() ? 0 : 1;
        }
        return waitingCalls.isEmpty() ? Long.MAX_VALUE : nowNanos + ADMISSION_RETRY_NANOS;
    }

    void resolveHolds(PendingCall call, Request.ResolveHolds request) {
        new ResolutionCall(services, waitingCalls::add, hold, decoded, call, request.items()).startCall();
    }

    void listHolds(PendingCall call, Request.ListHolds request) {
        services.positions.resolvePosition(
                call,
                Request.LATEST,
                position -> services.queries.sendQuery(
                        request.ledger(),
                        new Query.AccountHolds(position, request.account(), request.afterPosition(), request.limit()),
                        call.createCaller(),
                        call::sendReply));
    }

    void readHold(PendingCall call, Request.ReadHold request) {
        long holdPosition = request.holdPosition();
        services.positions.resolvePosition(call, Request.LATEST, position -> {
            if (holdPosition < 1 || holdPosition > position) {
                call.sendReply(HOLD_NOT_FOUND);
                return;
            }
            services.queries.sendQuery(
                    request.ledger(),
                    new Query.HoldRecords(holdPosition, List.of(holdPosition), Extent.ONE_BLOCK),
                    call.createCaller(),
                    reply -> {
                        if (reply instanceof Reply.Records records) {
                            readResolution(call, position, records.page().openCursor());
                        } else {
                            call.sendReply(reply);
                        }
                    });
        });
    }

    private void readResolution(PendingCall call, long position, RecordPage.Cursor record) {
        if (!record.readNext()) {
            call.sendReply(HOLD_NOT_FOUND);
        } else if (!hold.tryLoad(record, services.sequencer.getTokenTable())) {
            call.sendReply(UNKNOWN_SUBMITTER);
        } else if (!hold.isVisibleTo(call.getToken()) && !mayLookUp(call.getToken(), record)) {
            call.sendReply(HOLD_NOT_FOUND);
        } else {
            // A ledger that has only a condition of the hold takes no part in its resolution.
            services.queries.sendQuery(
                    hold.operation.legLedgers[0],
                    CommittedHold.createResolutionLookup(hold.position, position),
                    call.createCaller(),
                    reply -> call.sendReply(describeHold(call.getToken(), position, record, reply)));
        }
    }

    private Reply describeHold(Token token, long position, RecordPage.Cursor record, Reply lookupReply) {
        if (lookupReply instanceof Reply.Failure failure && failure.code() != ErrorCode.NOT_FOUND) {
            return failure;
        }
        if (!hold.tryLoad(record, services.sequencer.getTokenTable())) {
            return UNKNOWN_SUBMITTER;
        }
        Operation terms = hold.operation;
        boolean seesAllLegs = mayLookUp(token, record);
        List<Terms.NetAmount> legs = IntStream.range(0, terms.legCount)
                .filter(leg -> seesAllLegs || hold.isInScope(token, leg))
                .mapToObj(leg ->
                        new Terms.NetAmount(terms.legLedgers[leg], terms.legAccounts[leg], terms.legAmounts[leg]))
                .toList();
        HoldState state = HoldState.HELD;
        long resolutionPosition = 0;
        if (lookupReply instanceof Reply.Records records) {
            RecordPage.Cursor resolution = records.page().openCursor();
            resolution.readNext();
            if (resolution.getOutcome() == Outcome.COMMITTED) {
                resolution.decodeOperation(decoded);
                state = decoded.isOverdue() ? HoldState.EXPIRED : decoded.getRequestedState();
                resolutionPosition = resolution.getPosition();
            }
        }
        return new Reply.Hold(
                Math.max(position, resolutionPosition),
                new HoldDetails(
                        terms.idHigh,
                        terms.idLow,
                        hold.principal,
                        terms.resolver,
                        terms.holdUntilMicros,
                        legs,
                        state,
                        resolutionPosition,
                        state == HoldState.POSTED ? decoded.partialAmount : 0));
    }

    private boolean mayLookUp(Token token, RecordPage.Cursor record) {
        boolean mayNamePrincipal =
                record.getPrincipal() == token.principalNumber() || token.role().includes(TokenRole.ADMIN);
        return token.scope().isUnrestricted()
                || (mayNamePrincipal
                        && new AccessPolicy(services.runtime.getCluster().ledgers()).mayLookUp(token, record, decoded));
    }
}
