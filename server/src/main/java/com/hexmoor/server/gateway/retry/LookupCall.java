package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.gateway.retry.RetryLookup.Original;
import com.hexmoor.server.gateway.retry.RetryLookup.State;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Asks the replicas of one ledger, one after another, about a batch of lookups. One replica's ADMIT suffices, because every copy
 * checks a sequenced operation again. The lookups whose original it finds move to a confirmation, which asks its siblings.
 * So do those that another replica may need the archive for: an operation's outcome needs two replicas that can check its id.
 */
final class LookupCall extends ReplicaCall {
    private static final int NO_PEER = -1;

    /** During an archive outage fresh transfers wait for lookups, and one slow replica must not delay them. */
    private static final long OUTAGE_HEDGE_DELAY_NANOS = 8_000_000;

    /** A replica whose disk is slow still sends empty replies. In a confirmation, its own path to the archive may be slow too. */
    private static final long HEDGE_DELAY_NANOS = 100_000_000;

    /** How long a lookup that may otherwise be refused waits for a silent replica, after its last route. */
    private static final long LATE_REPLY_TIMEOUT_NANOS = 500_000_000;

    /** The lookups in one attempt's request. */
    private static final class Request {
        final List<RetryLookup> lookups;
        boolean hasAnsweredLookup;

        /** Whether the replica had not executed all records that its siblings may have only in the archive. */
        boolean isBehindCover;

        Request(List<RetryLookup> lookups) {
            this.lookups = lookups;
        }
    }

    private final RetryLookups owner;
    private final List<RetryLookup> lookups;

    /** In a confirmation, the peer that has answered each lookup; otherwise NO_PEER. */
    private final int firstVoter;

    private final Map<Long, Request> requestsById = new HashMap<>(2);

    /** Whether a replica was too busy for some of the lookups. */
    private boolean wasRejected;

    /** Whether a replica has needed the archive, which its siblings would read no faster. */
    private boolean hasNeededArchive;

    private long lateReplyDeadlineNanos = Long.MAX_VALUE;

    LookupCall(ReplicaClient client, RetryLookups owner, int ledger, List<RetryLookup> lookups) {
        this(client, owner, ledger, lookups, NO_PEER);
    }

    private LookupCall(
            ReplicaClient client, RetryLookups owner, int ledger, List<RetryLookup> lookups, int firstVoter) {
        super(client, ledger);
        this.owner = owner;
        this.lookups = lookups;
        this.firstVoter = firstVoter;
    }

    @Override
    protected List<Route> listRoutes() {
        List<Route> routes = client.rankLiveRoutes(ledger);
        routes.removeIf(route -> route.peer() == firstVoter);
        return routes;
    }

    @Override
    protected int countMissingAnswers() {
        return lookups.stream().anyMatch(this::awaitsLookup) ? 1 : 0;
    }

    @Override
    protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
        var request = new Request(listAwaitedLookups());
        requestsById.put(attempt.getRequestId(), request);
        var message =
                MessageType.FIND_ORIGINALS.startMessage().writeVarint(ledger).writeVarint(attempt.getRequestId());
        request.lookups.forEach(lookup -> message.writeSizedBytes(lookup.payload));
        return message;
    }

    @Override
    protected long getHedgeDelayNanos(Attempt attempt) {
        if (attempt.getIndex() == 0 && owner.isArchiveStalled(ledger)) {
            return OUTAGE_HEDGE_DELAY_NANOS;
        }
        return isConfirmation() || !hasNeededArchive ? HEDGE_DELAY_NANOS : Long.MAX_VALUE;
    }

    @Override
    protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
        Request request = Objects.requireNonNull(requestsById.get(attempt.getRequestId()));
        Route route = attempt.getRoute();
        boolean isLast = reply.readBoolean();
        var unconfirmed = new ArrayList<RetryLookup>();
        while (reply.hasRemaining()) {
            RetryLookup lookup = request.lookups.get(reply.readVarintAsInt());
            int status = reply.readByte();
            if (status == RetryProtocol.EXECUTED_POSITION) {
                request.isBehindCover = reply.readVarint() < owner.getCoverPosition(ledger);
            } else if (status == RetryProtocol.DUPLICATE) {
                var original = new Original(
                        Outcome.markDuplicate(reply.readVarintAsInt()), reply.readVarint(), reply.readVarint());
                // The late reply to a hedged request can confirm an original too.
                if (lookup.awaitsLedger(ledger)) {
                    request.hasAnsweredLookup = true;
                    addOriginal(lookup, route.peer(), original, unconfirmed, nowNanos);
                }
            } else if (awaitsLookup(lookup) && !(status == RetryProtocol.ADMIT && request.isBehindCover)) {
                request.hasAnsweredLookup = true;
                applyStatus(lookup, status, unconfirmed, nowNanos);
            }
        }
        if (!unconfirmed.isEmpty()) {
            client.startCall(new LookupCall(client, owner, ledger, unconfirmed, route.peer()));
        }
        if (isLast) {
            endAttempt(attempt);
            // A hedge during an outage says nothing about the first replica's files.
            boolean hasReplacedRoute =
                    attempt.getIndex() > 0 && (route.isForwarded() || !owner.isArchiveStalled(ledger));
            if (hasReplacedRoute && !isConfirmation() && request.hasAnsweredLookup && countMissingAnswers() == 0) {
                client.preferRoute(ledger, route);
            }
        }
    }

    @Override
    protected void onRoutesExhausted(long nowNanos) {
        if (isAwaitingReply(nowNanos)) {
            return;
        }
        lateReplyDeadlineNanos = Math.min(lateReplyDeadlineNanos, nowNanos + LATE_REPLY_TIMEOUT_NANOS);
        boolean mayGetReply = !getPendingAttempts().isEmpty() && !wasRejected && nowNanos < lateReplyDeadlineNanos;
        for (RetryLookup lookup : listAwaitedLookups()) {
            if (!mayGetReply || lookup.needsArchive() || !(isConfirmation() || isCovered(lookup))) {
                handleUnanswered(lookup);
            }
        }
        if (!mayGetReply) {
            endCall();
        }
    }

    /** Adds lookup to unconfirmed if peer is the first computation of the ledger to find its original. */
    private void addOriginal(
            RetryLookup lookup, int peer, Original original, List<RetryLookup> unconfirmed, long nowNanos) {
        owner.recordArchiveLatency(lookup, ledger, nowNanos);
        Original agreedOriginal = lookup.getOrCreateQuorum(ledger).addVote(peer, original);
        if (agreedOriginal != null) {
            owner.acceptOriginal(lookup, agreedOriginal);
        } else if (!lookup.isConfirming(ledger)) {
            lookup.confirmingBits |= lookup.getLedgerBit(ledger);
            unconfirmed.add(lookup);
        }
    }

    private void applyStatus(RetryLookup lookup, int status, List<RetryLookup> unconfirmed, long nowNanos) {
        hasNeededArchive |= status == RetryProtocol.ARCHIVED_ID || status == RetryProtocol.ARCHIVED_RECORD;
        long ledgerBit = lookup.getLedgerBit(ledger);
        switch (status) {
            case RetryProtocol.ADMIT -> {
                owner.recordArchiveLatency(lookup, ledger, nowNanos);
                boolean dependsOnArchive =
                        (lookup.archiveBits & ledgerBit) != 0 || (isCovered(lookup) && owner.isArchiveStalled(ledger));
                if (dependsOnArchive && !isConfirmation()) {
                    lookup.confirmingBits |= ledgerBit;
                    lookup.archiveStartNanos = nowNanos;
                    unconfirmed.add(lookup);
                } else {
                    owner.admitOnLedger(lookup, ledgerBit);
                }
            }
            case RetryProtocol.ARCHIVED_ID ->
                owner.awaitArchive(
                        lookup, ledgerBit, lookup.hasOriginal() ? State.ARCHIVED_RECORD : State.ARCHIVED_ID, nowNanos);
            case RetryProtocol.ARCHIVED_RECORD ->
                owner.awaitArchive(lookup, ledgerBit, State.ARCHIVED_RECORD, nowNanos);
            case RetryProtocol.BUSY -> wasRejected = true;
            default -> throw new MalformedDataException("unknown lookup status=" + status);
        }
    }

    /** An original that only one computation has found counts as no answer. */
    private void handleUnanswered(RetryLookup lookup) {
        long ledgerBit = lookup.getLedgerBit(ledger);
        boolean needsArchive = (lookup.archiveBits & ledgerBit) != 0;
        if (wasRejected && (isConfirmation() || !needsArchive)) {
            lookup.confirmingBits &= ~ledgerBit;
            owner.queueLookup(ledger, lookup);
        } else if (needsArchive || isCovered(lookup)) {
            owner.markUnreadable(lookup, needsArchive);
        } else {
            // The operation is admitted on this ledger, because unreachable replicas are no reason to refuse what the
            // relays may still deliver to them.
            owner.admitOnLedger(lookup, ledgerBit);
        }
    }

    /** Returns whether lookup's operation could be sequenced, and then wait for the archive. */
    private boolean isCovered(RetryLookup lookup) {
        return (lookup.coveredBits & lookup.getLedgerBit(ledger)) != 0 && owner.isAvailable(ledger);
    }

    private boolean isConfirmation() {
        return firstVoter != NO_PEER;
    }

    private List<RetryLookup> listAwaitedLookups() {
        return lookups.stream().filter(this::awaitsLookup).toList();
    }

    private boolean awaitsLookup(RetryLookup lookup) {
        return lookup.awaitsLedger(ledger) && lookup.isConfirming(ledger) == isConfirmation();
    }
}
