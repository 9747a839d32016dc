package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.approval.QuoteRejections;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the queries that replicas answer, and keeps out of their answers what the token's scope does not cover. */
public final class ScopedQueries {
    private static final Reply.Failure TRANSFER_NOT_FOUND = new Reply.Failure(
            ErrorCode.NOT_FOUND, "the ledger has no transfer with that id and principal that this token may see");

    private static final Reply.Failure TRANSFER_OUTSIDE_SCOPE = new Reply.Failure(
            ErrorCode.FORBIDDEN,
            "the id is in use by an operation outside this token's scope, which may have committed");

    private static final long CUTOFF_RETRY_NANOS = 20_000_000;

    private final Timers timers;
    private final QueryService service;
    private final SequencerClient sequencer;
    private final ReadPositions positions;
    private final NodeRuntime runtime;
    private final Operation operation = new Operation();

    public ScopedQueries(
            NodeRuntime runtime,
            QueryService service,
            SequencerClient sequencer,
            ReadPositions positions,
            Timers timers) {
        this.timers = timers;
        this.service = service;
        this.sequencer = sequencer;
        this.positions = positions;
        this.runtime = runtime;
    }

    void lookUpTransfer(PendingCall call, Request.LookupTransfer request) {
        lookUpTransfer(call, request, request.minPosition());
    }

    private void lookUpTransfer(PendingCall call, Request.LookupTransfer request, long minPosition) {
        positions.resolvePosition(call, minPosition, position -> {
            long principalNumber = request.principal().isEmpty()
                    ? call.getToken().principalNumber()
                    : getTokenTable().findPrincipalNumber(request.principal());
            if (principalNumber == TokenTable.UNKNOWN_PRINCIPAL) {
                // A position from the relays can be newer than the token table, but not one from the leader.
                if (minPosition == Request.LATEST) {
                    call.sendReply(TRANSFER_NOT_FOUND);
                } else {
                    lookUpTransfer(call, request, Request.LATEST);
                }
                return;
            }
            service.lookupTransfer(
                    position,
                    request,
                    principalNumber,
                    call.createCaller(),
                    reply -> call.sendReply(
                            isHidden(call.getToken(), reply)
                                    ? selectLookupFailure(call.getToken(), request, reply)
                                    : addPrincipalNames(redactRejection(call.getToken(), reply))));
        });
    }

    void readStatement(PendingCall call, Request.ReadStatement request) {
        positions.resolvePosition(
                call,
                QueryService.getCursorPosition(request),
                _ -> positions.resolvePosition(
                        call,
                        request.minPosition(),
                        position -> service.readStatement(position, request, call.createCaller(), call::sendReply)));
    }

    void listAccounts(PendingCall call, Request.ListAccounts request) {
        List<ScopeRange> scope =
                TokenAdministration.describeToken(call.getToken()).scope();
        positions.resolvePosition(
                call,
                request.position(),
                position -> service.listAccounts(position, request, scope, call.createCaller(), call::sendReply));
    }

    void readTotals(PendingCall call, Request.ReadTotals request) {
        positions.resolvePosition(
                call,
                request.position(),
                position -> service.readTotals(position, request, call.createCaller(), call::sendReply));
    }

    /** The log must first pass the time, or a later batch could change the answer. */
    void findPosition(PendingCall call, Request.FindPosition request) {
        // A command waits for a leader without limit, so the call first confirms that there is one.
        positions.resolvePosition(
                call,
                Request.LATEST,
                _ -> sequencer.advanceTimePast(
                        request.timeMillis(), refusal -> onTimeAdvanced(call, request, refusal)));
    }

    private void onTimeAdvanced(PendingCall call, Request.FindPosition request, Reply.@Nullable Failure refusal) {
        if (refusal == null) {
            positions.resolvePosition(
                    call,
                    Request.LATEST,
                    endPosition -> service.findPosition(endPosition, request, call.createCaller(), call::sendReply));
        } else if (refusal.code().isRetryable()) {
            timers.scheduleAt(runtime.getNanoTime() + CUTOFF_RETRY_NANOS, () -> findPosition(call, request));
        } else {
            call.sendReply(refusal);
        }
    }

    /** Asks the leader for the end of the log only if the page could reach it. */
    void readLog(PendingCall call, Request.ReadLog request) {
        long knownPosition = positions.getKnownPosition();
        long knownCount = knownPosition - Math.max(1, request.fromPosition()) + 1;
        boolean isEndNeeded = knownCount < (sequencer.isLeaderKnown() ? request.limit() : 1);
        positions.resolvePosition(
                call,
                isEndNeeded ? Request.LATEST : knownPosition,
                endPosition -> service.readLog(
                        endPosition, request, call.createCaller(), reply -> call.sendReply(addPrincipalNames(reply))));
    }

    /**
     * A token that can get id_conflict for an id is never told that the id is unused, because its holder could then pay
     * again. Any other token cannot distinguish a hidden operation from an unused id.
     */
    private static Reply.Failure selectLookupFailure(Token token, Request.LookupTransfer request, Reply hiddenReply) {
        boolean isUsed =
                hiddenReply instanceof Reply.Records records && records.page().getRecordCount() > 0;
        boolean canSubmitId = token.role().includes(TokenRole.TRANSFER)
                && token.scope().allowsLedger(request.ledger())
                && (request.principal().isEmpty() || request.principal().equals(token.principal()));
        return isUsed && canSubmitId ? TRANSFER_OUTSIDE_SCOPE : TRANSFER_NOT_FOUND;
    }

    /** A scoped token sees the operations that its scope would allow it to submit. */
    private boolean isHidden(Token token, Reply reply) {
        if (!(reply instanceof Reply.Records records)) {
            return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.NOT_FOUND;
        }
        RecordPage.Cursor cursor = records.page().openCursor();
        if (!cursor.readNext()) {
            return true;
        }
        return !new AccessPolicy(runtime.getCluster().ledgers()).mayLookUp(token, cursor, operation);
    }

    private Reply redactRejection(Token token, Reply reply) {
        if (!(reply instanceof Reply.Records records)) {
            return reply;
        }
        var page = new RecordPage.Builder();
        for (RecordPage.Cursor record = records.page().openCursor(); record.readNext(); ) {
            int firstHiddenCheck = QuoteRejections.findFirstHiddenCheck(
                    token.scope(), operation, record.decodeApprovedChecks(operation));
            ByteReader payload = record.wrapPayload();
            page.addRecord(
                    record.getPosition(),
                    record.getTimeMillis(),
                    QuoteRejections.redactOutcome(record.getOutcome(), firstHiddenCheck),
                    record.getOriginalPosition(),
                    payload.getArray(),
                    payload.getOffset(),
                    payload.getRemaining());
        }
        return new Reply.Records(records.position(), records.principals(), page.buildPage());
    }

    /** Adds the names of only those principals that the records use. */
    private Reply addPrincipalNames(Reply reply) {
        if (!(reply instanceof Reply.Records records)) {
            return reply;
        }
        TokenTable table = getTokenTable();
        BitSet numbers = records.page().findPrincipals();
        var names = new ArrayList<>(Collections.nCopies(numbers.length(), ""));
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            String name = table.findPrincipalName(number);
            if (name == null) {
                String message = "the gateway's token table does not yet have principal=" + number;
                return new Reply.Failure(ErrorCode.SEQUENCER_UNAVAILABLE, message);
            }
            names.set(number, name);
        }
        return new Reply.Records(records.position(), names, records.page());
    }

    private TokenTable getTokenTable() {
        return Objects.requireNonNull(sequencer.getTokenTable(), "a request was authenticated without a token table");
    }
}
