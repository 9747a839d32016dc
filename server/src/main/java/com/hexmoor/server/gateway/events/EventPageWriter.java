package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.approval.QuoteRejections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;

/** Applies the rule of what a token may see of a record, and encodes one page. Its page numbers the principals anew. */
final class EventPageWriter {
    /** The outcome of a redacted rejection, whose code and index would reveal the state of other members' accounts. */
    private static final int REDACTED_REJECTION = Outcome.encodeFailure(Outcome.MAX_CODE);

    private static final long[] NO_APPROVERS = {};
    private static final BitSet NO_APPROVED_CHECKS = new BitSet();
    private static final long NO_NUMBER = -1;

    /** Buffers that all pages of a gateway share. */
    static final class Scratch {
        private final Operation operation = new Operation();
        private final ByteReader reader = new ByteReader();
        private final ByteWriter payload = new ByteWriter();
        private final long[] visiblePayers = new long[Operation.MAX_PARTICIPANTS];
    }

    /** The current record's operation. {@link #addEvent} changes it. */
    final Operation operation;

    private final Scratch scratch;
    private final Subscription subscription;
    private final Token token;
    private final TokenTable tokens;
    private final AccessPolicy policy;
    private final RecordPage.Builder page = new RecordPage.Builder();
    private final BitSet redactedIndexes = new BitSet();
    private final Long2LongHashMap pageNumbersByPrincipal = new Long2LongHashMap(NO_NUMBER);
    private final List<String> principals = new ArrayList<>();

    private long submitter;
    private long[] approvers = NO_APPROVERS;
    private int outcome;
    private boolean isResolver;

    EventPageWriter(Scratch scratch, Subscription subscription, TokenTable tokens, AccessPolicy policy) {
        this.scratch = scratch;
        this.subscription = subscription;
        this.tokens = tokens;
        this.policy = policy;
        operation = scratch.operation;
        token = subscription.token;
    }

    int getEventCount() {
        return page.getRecordCount();
    }

    int getByteCount() {
        return page.getByteCount();
    }

    /** Decodes the current record of source, which matches the subscription, and returns whether it is an event of the token. */
    boolean loadRecord(EventSource source) {
        submitter = wrapPayload(source).readShortVarint();
        approvers = RecordPayload.decodeApprovers(wrapPayload(source), operation);
        outcome = source.getChunk().getOutcome(source.getIndex());
        boolean isHold = operation.getHoldEffect() == HoldEffect.RESERVE;
        isResolver = isHold
                && (operation.resolver.isEmpty()
                        ? submitter == token.principalNumber()
                        : operation.resolver.equals(token.principal()));
        // Another resolver's name can have the same key.
        return (!isHold || isEventLedger(source.ledger))
                && (outcome == Outcome.COMMITTED || submitter == token.principalNumber() || isApprover());
    }

    private boolean isApprover() {
        for (long approver : approvers) {
            if (approver == token.principalNumber()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the gateway knows the ledgers and principals of the loaded record, which can arrive before them. */
    boolean canNameRecord() {
        boolean isKnown = tokens.findPrincipalName(submitter) != null;
        for (long approver : approvers) {
            isKnown &= tokens.findPrincipalName(approver) != null;
        }
        for (int index = 0; index < operation.participantCount; index++) {
            isKnown &= operation.participants[index] < subscription.accountsByLedger.length;
        }
        return isKnown;
    }

    /** Returns whether ledger is one of the loaded event's ledgers. */
    boolean isEventLedger(int ledger) {
        return isResolver ? operation.hasLegOn(ledger) : changesScope(ledger);
    }

    private boolean changesScope(int ledger) {
        return subscription.accountsByLedger[ledger].isChangedBy(operation, ledger);
    }

    /** Adds the loaded record, which is the current one of source. */
    void addEvent(EventSource source) {
        if (!maySeeWholeEntry(source)) {
            redactRecord();
            redactedIndexes.set(page.getRecordCount());
        } else if (approvers.length > 0) {
            BitSet approvedChecks = RecordPayload.decodeApprovedChecks(wrapPayload(source), operation);
            outcome = QuoteRejections.redactOutcome(
                    outcome, QuoteRejections.findFirstHiddenCheck(token.scope(), operation, approvedChecks));
        }
        long[] pageApprovers = approvers.length == 0
                ? NO_APPROVERS
                : Arrays.stream(approvers).map(this::assignPageNumber).toArray();
        ByteWriter payload = scratch.payload.clear();
        RecordPayload.encode(assignPageNumber(submitter), pageApprovers, operation, payload);
        page.addRecord(
                source.getPosition(),
                source.getChunk().getTimeMillis(source.getIndex()),
                outcome,
                0,
                payload.getArray(),
                0,
                payload.getLength());
    }

    Reply.Events buildReply(EventCursor nextCursor, boolean isCaughtUp, List<Integer> unavailableLedgers) {
        return new Reply.Events(
                principals,
                page.buildPage(),
                redactedIndexes,
                nextCursor.formatText(),
                isCaughtUp,
                unavailableLedgers,
                nextCursor.getHighestPosition());
    }

    /** An opening or an update has only the values of an account in the scope, which the token may read. No lookup finds a resolution. */
    private boolean maySeeWholeEntry(EventSource source) {
        if (token.scope().isUnrestricted() || operation.administersAccount()) {
            return true;
        }
        return !operation.resolvesHold()
                && (submitter == token.principalNumber() || token.role().includes(TokenRole.ADMIN))
                && policy.mayLookUp(
                        token,
                        submitter,
                        operation,
                        approvers.length == 0
                                ? NO_APPROVED_CHECKS
                                : RecordPayload.decodeApprovedChecks(wrapPayload(source), operation));
    }

    /** Keeps the legs in the scope and, on their ledgers, the debits if they all come from one account. */
    private void redactRecord() {
        for (int index = 0; index < operation.participantCount; index++) {
            int ledger = operation.participants[index];
            scratch.visiblePayers[index] = changesScope(ledger) ? operation.findSolePayer(ledger) : Effects.NO_ACCOUNT;
        }
        int legCount = operation.legCount;
        operation.legCount = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int ledger = operation.legLedgers[leg];
            long account = operation.legAccounts[leg];
            long amount = operation.legAmounts[leg];
            if (subscription.accountsByLedger[ledger].contains(account)
                    || (amount < 0 && account == scratch.visiblePayers[operation.findParticipant(ledger)])) {
                operation.addLeg(ledger, account, amount);
            }
        }
        operation.conditionCount = 0;
        operation.overridesState = false;
        operation.expiresAtMicros = Effects.NO_EXPIRY;
        approvers = NO_APPROVERS;
        outcome = outcome == Outcome.COMMITTED ? outcome : REDACTED_REJECTION;
    }

    private long assignPageNumber(long principal) {
        long number = pageNumbersByPrincipal.get(principal);
        if (number == NO_NUMBER) {
            number = principals.size();
            pageNumbersByPrincipal.put(principal, number);
            principals.add(Objects.requireNonNull(tokens.findPrincipalName(principal)));
        }
        return number;
    }

    private ByteReader wrapPayload(EventSource source) {
        return source.getChunk().wrapPayload(source.getIndex(), scratch.reader);
    }
}
