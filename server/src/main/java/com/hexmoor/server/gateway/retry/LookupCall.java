package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.gateway.retry.RetryLookup.Original;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas of one ledger about a batch of lookups. One replica's ADMIT suffices, because every copy checks a sequenced
 * operation again. An original needs two, and so does an ADMIT that depends on the archive: an operation's outcome needs two replicas
 * that can check its id. The second replica is asked as soon as the first has found either case, so that both read at once.
 */
final class LookupCall extends ReplicaCall {
    /** During an archive outage fresh transfers wait for lookups, and one slow replica must not delay them. */
    private static final long OUTAGE_HEDGE_DELAY_NANOS = 8_000_000;

    /** A running replica has replied by then, and fresh transfers must not wait for another's garbage collection. */
    private static final long FIRST_REPLY_HEDGE_DELAY_NANOS = RetryProtocol.REPLY_INTERVAL_NANOS + 2_000_000;

    /** In a flood, a third replica's reads of the same records would only lengthen the queues. Nothing waits for those retries. */
    private static final long FLOOD_HEDGE_DELAY_NANOS = 1_000_000_000;

    /** A replica whose disk or path to the archive is slow still sends empty replies. */
    private static final long HEDGE_DELAY_NANOS = 100_000_000;

    /** How long a lookup that may otherwise be refused waits for a silent replica, after its last route. */
    private static final long LATE_REPLY_TIMEOUT_NANOS = 500_000_000;

    /** One lookup on this ledger. */
    private static final class Item {
        final RetryLookup lookup;
        boolean needsTwoAnswers;
        /** The first attempt that has answered it. */
        @Nullable
        Attempt answeredAttempt;
        /** Null until a replica finds an original. */
        @Nullable
        Quorum<Original> originals;

        int busyCount;

        Item(RetryLookup lookup) {
            this.lookup = lookup;
        }
    }

    /** The items in one attempt's request. */
    private static final class Request {
        final List<Item> items;
        /** Whether it was sent because an earlier attempt had no answer. */
        final boolean isReplacement;

        boolean hasAnsweredLookup;
        /** Whether the replica had not executed all records that its siblings may have only in the archive. */
        boolean isBehindCover;

        Request(List<Item> items, boolean isReplacement) {
            this.items = items;
            this.isReplacement = isReplacement;
        }
    }

    private final RetryLookups owner;
    /** It may still have finished items. */
    private final List<Item> awaitedItems;

    private final Map<Long, Request> requestsById = new HashMap<>(2);
    /** Whether a replica was too busy for some of the lookups. */
    private boolean wasRejected;

    /** Whether every awaited id was known to be in use at the last count. */
    private boolean awaitsOnlyRecords;

    private long lateReplyDeadlineNanos = Long.MAX_VALUE;

    LookupCall(ReplicaClient client, RetryLookups owner, int ledger, List<RetryLookup> lookups) {
        super(client, ledger);
        this.owner = owner;
        awaitedItems = new ArrayList<>(lookups.size());
        lookups.forEach(lookup -> awaitedItems.add(new Item(lookup)));
    }

    @Override
    protected List<Route> listRoutes() {
        return client.rankLiveRoutes(ledger);
    }

    /** An attempt that has answered an item counts as active until its last reply, so the item then needs one more beside it. */
    @Override
    protected int countMissingAnswers() {
        awaitedItems.removeIf(item -> !item.lookup.awaitsLedger(ledger));
        awaitsOnlyRecords = awaitsOnlyRecords || awaitedItems.stream().allMatch(item -> item.lookup.isIdInUse());
        for (Item item : awaitedItems) {
            if (item.needsTwoAnswers
                    && (item.answeredAttempt == null || getPendingAttempts().contains(item.answeredAttempt))) {
                return Quorum.REQUIRED_COUNT;
            }
        }
        return awaitedItems.isEmpty() ? 0 : 1;
    }

    @Override
    protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
        boolean isReplacement = attempt.getIndex() > 0 && awaitedItems.stream().anyMatch(item -> !item.needsTwoAnswers);
        requestsById.put(attempt.getRequestId(), new Request(List.copyOf(awaitedItems), isReplacement));
        var message =
                MessageType.FIND_ORIGINALS.startMessage().writeVarint(ledger).writeVarint(attempt.getRequestId());
        awaitedItems.forEach(
                item -> message.writeBoolean(item.lookup.skipsRecord).writeSizedBytes(item.lookup.payload));
        return message;
    }

    @Override
    protected long getHedgeDelayNanos(Attempt attempt) {
        if (attempt.getIndex() == 0 && owner.isArchiveStalled(ledger)) {
            return OUTAGE_HEDGE_DELAY_NANOS;
        }
        if (attempt.getIndex() == 0 && !attempt.hasReply()) {
            return FIRST_REPLY_HEDGE_DELAY_NANOS;
        }
        return awaitsOnlyRecords && owner.isFlooded() ? FLOOD_HEDGE_DELAY_NANOS : HEDGE_DELAY_NANOS;
    }

    @Override
    protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
        Request request = Objects.requireNonNull(requestsById.get(attempt.getRequestId()));
        boolean isLast = reply.readBoolean();
        while (reply.hasRemaining()) {
            Item item = request.items.get(reply.readVarintAsInt());
            int status = reply.readByte();
            if (status == RetryProtocol.EXECUTED_POSITION) {
                request.isBehindCover = reply.readVarint() < owner.getCoverPosition(ledger);
            } else if (status == RetryProtocol.DUPLICATE) {
                var original = new Original(
                        Outcome.markDuplicate(reply.readVarintAsInt()), reply.readVarint(), reply.readVarint());
                if (item.lookup.awaitsLedger(ledger)) {
                    request.hasAnsweredLookup = true;
                    addOriginal(item, attempt, original, nowNanos);
                }
            } else if (item.lookup.awaitsLedger(ledger) && !(status == RetryProtocol.ADMIT && request.isBehindCover)) {
                request.hasAnsweredLookup = true;
                applyStatus(item, attempt, status, nowNanos);
            }
        }
        if (isLast) {
            endAttempt(attempt);
            // A hedge during an outage says nothing about the first replica's files.
            boolean hasReplacedRoute =
                    request.isReplacement && (attempt.getRoute().isForwarded() || !owner.isArchiveStalled(ledger));
            if (hasReplacedRoute
                    && request.hasAnsweredLookup
                    && request.items.stream()
                            .allMatch(item -> item.answeredAttempt != null || !item.lookup.awaitsLedger(ledger))) {
                client.preferRoute(ledger, attempt.getRoute());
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
        for (Item item : awaitedItems) {
            if (!mayGetReply
                    || item.lookup.needsArchive()
                    || !(item.answeredAttempt != null || isCovered(item.lookup))) {
                handleUnanswered(item);
            }
        }
        if (!mayGetReply) {
            endCall();
        }
    }

    private void addOriginal(Item item, Attempt attempt, Original original, long nowNanos) {
        owner.recordArchiveLatency(item.lookup, ledger, nowNanos);
        addAnswer(item, attempt);
        item.originals = item.originals == null ? new Quorum<>() : item.originals;
        Original agreedOriginal = item.originals.addVote(attempt.getRoute().peer(), original);
        if (agreedOriginal == null) {
            owner.markInUse(item.lookup);
        } else {
            owner.acceptOriginal(item.lookup, agreedOriginal);
        }
    }

    private static void addAnswer(Item item, Attempt attempt) {
        item.needsTwoAnswers = true;
        item.answeredAttempt = item.answeredAttempt == null ? attempt : item.answeredAttempt;
    }

    private void applyStatus(Item item, Attempt attempt, int status, long nowNanos) {
        RetryLookup lookup = item.lookup;
        long ledgerBit = lookup.getLedgerBit(ledger);
        switch (status) {
            case RetryProtocol.ADMIT -> {
                owner.recordArchiveLatency(lookup, ledger, nowNanos);
                boolean dependsOnArchive =
                        (lookup.archiveBits & ledgerBit) != 0 || (isCovered(lookup) && owner.isArchiveStalled(ledger));
                if (dependsOnArchive
                        && (item.answeredAttempt == null
                                || item.answeredAttempt.getRoute().peer()
                                        == attempt.getRoute().peer())) {
                    addAnswer(item, attempt);
                    lookup.archiveStartNanos = nowNanos;
                } else {
                    owner.admitOnLedger(lookup, ledgerBit);
                }
            }
            case RetryProtocol.IN_USE -> {
                item.needsTwoAnswers = true;
                owner.markInUse(lookup);
            }
            case RetryProtocol.ARCHIVED_ID, RetryProtocol.ARCHIVED_RECORD -> {
                item.needsTwoAnswers = true;

                owner.awaitArchive(lookup, ledgerBit, status == RetryProtocol.ARCHIVED_RECORD, nowNanos);
            }
            case RetryProtocol.BUSY -> {
                wasRejected = true;
                // No two replicas are left, and nothing depends on a retry.
                if (++item.busyCount == Quorum.REQUIRED_COUNT && lookup.isIdInUse()) {
                    owner.markUnreadable(lookup, false);
                }
            }
            default -> throw new MalformedDataException("unknown lookup status=" + status);
        }
    }

    /** An original that only one computation has found counts as no answer. */
    private void handleUnanswered(Item item) {
        RetryLookup lookup = item.lookup;
        long ledgerBit = lookup.getLedgerBit(ledger);
        boolean needsArchive = (lookup.archiveBits & ledgerBit) != 0;
        if (wasRejected && !needsArchive && !lookup.isIdInUse()) {
            owner.queueLookup(ledger, lookup);
        } else if (wasRejected || needsArchive || isCovered(lookup)) {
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
}
