package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.ReadPermits;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.connection.PermitKind;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates, authorizes and admits REQUEST frames, and routes each to the component that answers it. */
public final class RequestHandler {
    private final NodeRuntime runtime;
    private final Timers timers;
    private final ClientOutput output;
    private final AdmissionControl admission;
    private final ReadPositions positions;
    private final BalanceReads balanceReads;
    private final ScopedQueries queries;
    private final TokenAdministration tokens;

    private final ApprovalIssuer approvals;
    private final HoldRequests holds;
    private final BiConsumer<PendingCall, Request.ReadEvents> readEvents;
    private final ReadPermits permits;
    private final RequestPacer pacer;
    private final LargeReads largeReads;
    private final RefusalCause unreadReplies;

    public RequestHandler(
            NodeRuntime runtime,
            GatewaySettings settings,
            Timers timers,
            ClientOutput output,
            AdmissionControl admission,
            ReadPositions positions,
            BalanceReads balanceReads,
            ScopedQueries queries,
            TokenAdministration tokens,
            HoldRequests holds,
            ApprovalIssuer approvals,
            BiConsumer<PendingCall, Request.ReadEvents> readEvents) {
        this.runtime = runtime;
        this.timers = timers;
        this.output = output;
        this.admission = admission;
        this.positions = positions;
        this.balanceReads = balanceReads;
        this.queries = queries;
        this.tokens = tokens;
        this.approvals = approvals;
        this.holds = holds;
        this.readEvents = readEvents;

        permits = new ReadPermits(runtime, settings);
        pacer = new RequestPacer(runtime, timers, settings.maxUnplacedBytes() / 4);
        largeReads = new LargeReads(runtime, timers);
        unreadReplies = new RefusalCause(
                runtime,
                "unread_replies",
                ErrorCode.OVERLOADED,
                "the connection has not read its earlier replies",
                RefusalCause.NO_FENCE);
    }

    public boolean isIdle() {
        return pacer.isEmpty() && permits.isIdle();
    }

    /** Handles a REQUEST frame after its type byte. A malformed body fails only that request. */
    public void onRequest(ClientConnection connection, ByteReader frame) {
        long requestId = frame.readVarint();
        int timeoutMillis = frame.readVarintAsInt();
        if (frame.getRemaining() < RequestPacer.MIN_FRAME_BYTES) {
            handleBody(connection, requestId, timeoutMillis, frame);
        } else {
            pacer.addTask(connection.getToken().principalNumber(), new RequestPacer.Task(frame.getRemaining(), () -> {
                if (connection.isOpen() && !connection.isRevoked) {
                    handleBody(connection, requestId, timeoutMillis, frame);
                }
            }));
        }
    }

    private void handleBody(ClientConnection connection, long requestId, int timeoutMillis, ByteReader frame) {
        Request request;
        try {
            request = Request.decode(frame);
        } catch (MalformedDataException e) {
            var failure = new Reply.Failure(ErrorCode.INVALID_REQUEST, "malformed request: " + e.getMessage());
            output.sendReply(connection, requestId, failure);
            return;
        }
        runRequest(connection, timeoutMillis, request, reply -> output.sendReply(connection, requestId, reply));
    }

    /** Handles request with the rights and the permits of connection, and calls onReply exactly once. */
    public void runRequest(ClientConnection connection, int timeoutMillis, Request request, Consumer<Reply> onReply) {
        PermitKind kind = switch (request) {
            case Request.ReadBalances _ -> PermitKind.BALANCE_ITEMS;
            case Request.ResolveHolds _ -> PermitKind.RESOLUTIONS;
            default -> PermitKind.QUERIES;
        };
        int permitCount = countPermits(request);
        List<String> ledgers = runtime.getCluster().ledgers();
        Reply.Failure refusal = new RequestValidator(ledgers.size()).findDefect(request);
        if (refusal == null) {
            refusal = new AccessPolicy(ledgers).checkRequest(connection.getToken(), request);
        }
        if (refusal == null) {
            RefusalCause cause = admitRequest(connection, request, kind, permitCount);
            refusal = cause == null ? null : cause.countRefusal();
        }
        if (refusal != null) {
            onReply.accept(refusal);
            return;
        }
        var call = new PendingCall(connection, timeoutMillis, runtime.getNanoTime(), timers, reply -> {
            if (positions.canMarkReply(reply)) {
                permits.releasePermits(connection, kind, permitCount);
                onReply.accept(reply);
            } else {
                positions.confirmBranch(reply, confirmed -> {
                    permits.releasePermits(connection, kind, permitCount);
                    onReply.accept(confirmed);
                });
            }
        });
        routeRequest(call, request);
    }

    /** Takes the request's permits and returns null, or returns why it is refused. */
    private @Nullable RefusalCause admitRequest(
            ClientConnection connection, Request request, PermitKind kind, int permitCount) {
        // A stopping gateway refuses reads, because continuous reads would otherwise keep a stopping gateway from ever
        // draining.
        RefusalCause cause = admission.getShutdownRefusal();
        if (cause == null && request instanceof Request.ReadBalances read && permits.exceedsOverloadShare(connection)) {
            cause = admission.findBackloggedLedger(read.accounts());
        }
        if (cause == null
                && request instanceof Request.LookupTransfer lookup
                && permits.exceedsQueryOverloadShare(connection)) {
            cause = admission.findBacklog(lookup.ledger());
        }
        if (cause == null && output.isBacklogged(connection)) {
            cause = unreadReplies;
        }
        return cause != null ? cause : permits.acquirePermits(connection, kind, permitCount);
    }

    /** A query costs one permit, and one more for roughly every 50 KB of memory that its page may take. */
    private static int countPermits(Request request) {
        return switch (request) {
            case Request.ReadBalances read ->
                ReadPermits.REQUEST_OVERHEAD_ITEMS + read.accounts().size();
            // A statement is kept decoded until a second replica confirms it.
            case Request.ReadStatement read -> 1 + read.limit() / 125;
            case Request.ListAccounts list -> 1 + list.limit() / 500;
            case Request.ListHolds list -> 1 + list.limit() / 500;
            case Request.ResolveHolds resolve ->
                ReadPermits.REQUEST_OVERHEAD_ITEMS + resolve.items().size();
            case Request.ReadLog read -> 1 + read.limit() / 1000;
            // Most of these wait for a long time, so they have a budget of their own.
            case Request.ReadEvents _ -> 0;
            default -> 1;
        };
    }

    private void routeRequest(PendingCall call, Request request) {
        switch (request) {
            case Request.ReadPosition _ ->
                positions.resolvePosition(
                        call, Request.LATEST, position -> call.sendReply(new Reply.Position(position)));
            case Request.ReadBalances read ->
                positions.resolvePosition(
                        call,
                        read.minPosition(),
                        position -> largeReads.scheduleRead(
                                call,
                                read.accounts().size(),
                                () -> balanceReads.startRead(call, read.accounts(), position)));
            case Request.LookupTransfer lookup -> queries.lookUpTransfer(call, lookup);
            case Request.ResolveHolds resolve -> holds.resolveHolds(call, resolve);
            case Request.ReadHold read -> holds.readHold(call, read);
            case Request.ListHolds list -> holds.listHolds(call, list);
            case Request.ReadStatement read -> queries.readStatement(call, read);
            case Request.ListAccounts list -> queries.listAccounts(call, list);
            case Request.ReadTotals read -> queries.readTotals(call, read);
            case Request.FindPosition find -> queries.findPosition(call, find);
            case Request.ReadLog read -> queries.readLog(call, read);
            case Request.ReadEvents read -> readEvents.accept(call, read);
            case Request.CheckHistory check -> positions.checkHistory(call, check.mark());
            case Request.ListNodes _ -> call.sendReply(listNodes());
            case Request.CreateToken create -> tokens.createToken(call, create);
            case Request.ChangeLayout change -> tokens.changeLayout(call, change.layout());
            case Request.CreateApproval create -> approvals.createApproval(call, create.terms());
            case Request.RotateApprovalKey _ -> approvals.rotateKey(call);
            case Request.ListTokens listing -> tokens.listTokens(call, listing);
            case Request.RevokeToken revoke -> tokens.revokeToken(call, revoke.tokenId());
        }
    }

    private Reply.Nodes listNodes() {
        return new Reply.Nodes(runtime.getCluster().findActiveNodes().stream()
                .map(node -> new Reply.NodeInfo(
                        node.id(),
                        node.role().name().toLowerCase(Locale.ROOT),
                        node.zone(),
                        node.host(),
                        node.httpPort(),
                        node.ledgers()))
                .toList());
    }
}
