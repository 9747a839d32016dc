package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.gateway.retry.RetryLookup.Original;
import com.hexmoor.server.gateway.retry.RetryLookup.State;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.runtime.ForwardedLink;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's side of the {@link RetryProtocol}. A sequenced retry costs a cold check on every replica of each of its
 * ledgers, and stays undecided while the archive is down. A lookup costs one check, and can be abandoned.
 * An original that it finds needs a second replica, unless no other can answer.
 */
public final class RetryLookups {
    private static final long SEND_INTERVAL_NANOS = 1_000_000;

    /** A packet to another machine, and its reply, each cost about half of this in CPU time. */
    private static final long SEND_INTERVAL_NANOS_PER_NODE = 200_000;

    private static final int NO_REPLICA = -1;
    private static final long CHECK_INTERVAL_NANOS = 3_000_000;
    private static final long STATUS_INTERVAL_NANOS = 20_000_000;
    private static final long SILENCE_TIMEOUT_NANOS = 100_000_000;
    private static final long HEDGE_DELAY_NANOS = 8_000_000;
    private static final long CONFIRMATION_HEDGE_DELAY_NANOS = 100_000_000;
    private static final long PREFERENCE_NANOS = 10_000_000_000L;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    /** How long a lookup that would be refused waits for a late reply, after its last route. */
    private static final long LATE_REPLY_NANOS = 500_000_000;

    /** How long a silent request can still be answered. It outlasts the other routes and LATE_REPLY_NANOS. */
    private static final long SILENT_REQUEST_NANOS = 1_500_000_000;

    /** A longer wait for the archive shows that it is slow or down. */
    private static final long ARCHIVE_TIMEOUT_NANOS = 1_000_000_000;

    /** A principal's half is 6,000 lookups, which keep the replicas busy without a long queue. */
    private static final long MAX_SEARCHING_BYTES = 2 << 20;

    @FunctionalInterface
    public interface RelayLinks {
        /** Returns the link to the relay that serves ledger in zone. */
        Link getLink(int zone, int ledger);
    }

    /** A replica, reached directly or through its relay. */
    private record Route(NodeConfig replica, boolean isForwarded) {}

    private static final class Ledger {
        final ArchivedIds archivedIds;
        List<RetryLookup> unsent = new ArrayList<>();
        List<NodeConfig> replicas = List.of();
        int fetchCount;

        // The route that answered after another had failed.
        @Nullable
        Route preferredRoute;

        long preferenceEndNanos;

        Ledger(boolean hasArchive) {
            archivedIds = new ArchivedIds(hasArchive);
        }
    }

    /** The lookups that one replica is asked, and the replicas to ask after it. */
    private static final class Request {
        final List<RetryLookup> lookups;

        /** Shared with the successors. A silent replica is added again as a forwarded route. */
        final List<Route> replicas;

        final int replicaIndex;
        final int ledger;
        long timeoutNanos;
        long hedgeNanos = Long.MAX_VALUE;
        int successorIndex;
        boolean hasSuccessor;
        boolean hasLastReply;
        boolean isSilent;
        boolean hasAnsweredLookup;

        /** Whether the replica had not executed all records that its siblings may have only in the archive. */
        boolean isBehindCover;

        /** Whether this replica or an earlier one was too busy for some of the lookups. */
        boolean wasRejected;

        /** Whether a sibling has already found the original of each lookup. */
        boolean isConfirmation;

        /** In a confirmation, the request that passed its lookups on to this one. */
        @Nullable
        Request predecessor;

        Request(int ledger, List<RetryLookup> lookups, List<Route> replicas, int replicaIndex) {
            this.ledger = ledger;
            this.lookups = lookups;
            this.replicas = replicas;
            this.replicaIndex = replicaIndex;
            successorIndex = replicaIndex + 1;
        }

        /** Leaves the lookups, which have no route left, to a hedged predecessor. Returns false if none still searches. */
        boolean tryDeferToPredecessor() {
            for (Request earlier = predecessor; earlier != null; earlier = earlier.predecessor) {
                if (!earlier.hasLastReply && !earlier.isSilent) {
                    earlier.hasSuccessor = false;
                    earlier.successorIndex = replicaIndex;
                    earlier.wasRejected |= wasRejected;
                    return true;
                }
            }
            return false;
        }

        boolean awaitsLookup(RetryLookup lookup) {
            return lookup.awaitsLedger(ledger) && lookup.isConfirming(ledger) == isConfirmation;
        }

        int getNode() {
            return replicas.get(replicaIndex).replica.index();
        }
    }

    private final NodeRuntime runtime;
    private final IntFunction<ClusterHealth.Ledger> getHealth;
    private final PeerLinks links;
    private final RelayLinks relayLinks;
    private final long maxArchivedBytes;
    private final List<Ledger> ledgers = new ArrayList<>();
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final RetryUsage totalUsage = new RetryUsage();
    private final BitSet askedNodes = new BitSet();
    private final ByteWriter out = new ByteWriter();
    private final int[] selectedLedgers = new int[Operation.MAX_PARTICIPANTS];
    private boolean hasArchivedIds;
    private boolean hasUnsent;
    private boolean isArchiveSlow;
    private long lastRequestId;
    private long nextSendNanos;
    private long nextCheckNanos;
    private long nextStatusNanos;
    private long lookupCount;
    private long duplicateCount;

    public RetryLookups(NodeRuntime runtime, IntFunction<ClusterHealth.Ledger> getHealth, RelayLinks relayLinks) {
        this.relayLinks = relayLinks;
        this.runtime = runtime;
        this.getHealth = getHealth;
        links = new PeerLinks(runtime);
        maxArchivedBytes = Math.clamp(runtime.getMemoryBytes() / 32, 1 << 20, 32 << 20);
        onClusterChanged();
        runtime.registerMetric(
                "hexmoor_gateway_id_lookups_total", "Operations looked up before their admission", () -> lookupCount);
        runtime.registerMetric(
                "hexmoor_gateway_id_lookup_duplicates_total",
                "Retries that a lookup answered, so that they were not sequenced",
                () -> duplicateCount);
    }

    public void onClusterChanged() {
        boolean hasArchive =
                !runtime.getCluster().settings().getString("archive_url", "").isEmpty();
        while (ledgers.size() < runtime.getCluster().ledgers().size()) {
            ledgers.add(new Ledger(hasArchive));
            hasArchivedIds |= hasArchive;
        }
        int zone = runtime.getSelf().zone();
        for (int index = 0; index < ledgers.size(); index++) {
            ledgers.get(index).replicas = runtime.getCluster().findReplicas(index).stream()
                    .sorted(Comparator.comparing((NodeConfig node) -> node.role() == Role.STANDBY)
                            .thenComparingInt(node -> Math.floorMod(node.zone() - zone, ClusterConfig.ZONE_COUNT)))
                    .toList();
        }
    }

    /** Returns whether the check of a valid operation's id may need the archive. */
    public boolean mayNeedArchive(long principal, Operation operation) {
        return hasArchivedIds && selectLedgers(principal, operation) > 0;
    }

    /** A principal may take half of what the others leave. */
    public boolean hasCapacity(RetryUsage usage) {
        return usage.searchingBytes <= MAX_SEARCHING_BYTES - totalUsage.searchingBytes;
    }

    /** Looks a valid operation up on the ledgers where it may need the archive, or else on one of its ledgers. */
    public RetryLookup startLookup(long principal, Operation operation, RetryUsage usage) {
        int ledgerCount = selectLedgers(principal, operation);
        if (ledgerCount == 0) {
            // Ledgers are listed busiest first.
            selectedLedgers[ledgerCount++] = operation.participants[0];
            for (int index = 1; index < operation.participantCount; index++) {
                selectedLedgers[0] = Math.max(selectedLedgers[0], operation.participants[index]);
            }
        }
        OperationCodec.encode(operation, out.clear().writeVarint(principal));
        var lookup = new RetryLookup(out.toByteArray(), usage, Arrays.copyOf(selectedLedgers, ledgerCount));
        countLookup(lookup, 1);
        lookupCount++;
        for (int index = 0; index < ledgerCount; index++) {
            ArchivedIds archivedIds = ledgers.get(selectedLedgers[index]).archivedIds;
            if (archivedIds.coversId(getDomain(principal, operation), operation.idHigh, IdKeys.getLow(operation))) {
                lookup.coveredBits |= 1L << index;
            }
            queueLookup(selectedLedgers[index], lookup);
        }
        return lookup;
    }

    /** Returns whether later operations should no longer wait for a lookup that needs the archive. */
    public boolean isOverdue(RetryLookup lookup, long nowNanos) {
        isArchiveSlow |= nowNanos - lookup.archiveStartNanos > ARCHIVE_TIMEOUT_NANOS;
        return isArchiveSlow;
    }

    /** Handles an ORIGINALS message after its type byte. */
    public void onOriginals(ByteReader message) {
        long requestId = message.readVarint();
        Request request = requests.get(requestId);
        if (request == null) {
            return;
        }
        long nowNanos = runtime.getNanoTime();
        request.timeoutNanos = Math.max(request.timeoutNanos, nowNanos + SILENCE_TIMEOUT_NANOS);
        boolean isLast = message.readBoolean();
        var unconfirmed = new ArrayList<RetryLookup>();
        while (message.hasRemaining()) {
            applyStatus(request, request.lookups.get(message.readVarintAsInt()), message, unconfirmed, nowNanos);
        }
        if (!unconfirmed.isEmpty()) {
            requestConfirmation(request, unconfirmed, nowNanos);
        }
        if (!isLast) {
            return;
        }
        requests.remove(requestId);
        request.hasLastReply = true;
        // A hedge says nothing about the first replica's files.
        if (!askNextReplica(request, nowNanos)
                && !request.isConfirmation
                && request.replicaIndex > 0
                && request.hasAnsweredLookup
                && (request.replicas.get(request.replicaIndex).isForwarded || !isArchiveStalled(request.ledger))) {
            Ledger ledger = ledgers.get(request.ledger);
            ledger.preferredRoute = request.replicas.get(request.replicaIndex);
            ledger.preferenceEndNanos = nowNanos + PREFERENCE_NANOS;
        }
    }

    /** Handles an ID_INTERVALS message after its type byte. */
    public void onIntervals(ByteReader message) {
        ledgers.get(message.readVarintAsInt()).archivedIds.onIntervals(message);
        hasArchivedIds = true;
    }

    public long doWork(long nowNanos) {
        if (nowNanos >= nextStatusNanos) {
            nextStatusNanos = nowNanos + STATUS_INTERVAL_NANOS;
            updateArchivedIds(nowNanos);
        }
        if (!requests.isEmpty() && nowNanos >= nextCheckNanos) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            List<Request> overdue = requests.values().stream()
                    .filter(request -> nowNanos >= Math.min(request.timeoutNanos, request.hedgeNanos))
                    .toList();
            requests.values()
                    .removeIf(request -> request.isSilent
                            && (nowNanos >= request.timeoutNanos
                                    || request.lookups.stream().noneMatch(request::awaitsLookup)));
            overdue.forEach(request -> handleOverdue(request, nowNanos));
        }
        if (hasUnsent && nowNanos >= nextSendNanos) {
            askedNodes.clear();
            sendQueuedLookups(nowNanos);
            nextSendNanos =
                    nowNanos + Math.max(SEND_INTERVAL_NANOS, SEND_INTERVAL_NANOS_PER_NODE * askedNodes.cardinality());
        }
        return hasUnsent ? nextSendNanos : requests.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
    }

    private static long getDomain(long principal, Operation operation) {
        return IdKey.getDomain(IdKeys.getSpace(principal, operation), operation.idHigh, IdKeys.getLow(operation));
    }

    private int selectLedgers(long principal, Operation operation) {
        long low = IdKeys.getLow(operation);
        long domain = getDomain(principal, operation);
        int ledgerCount = 0;
        for (int index = 0; index < operation.participantCount; index++) {
            if (ledgers.get(operation.participants[index]).archivedIds.mayNeedArchive(domain, operation.idHigh, low)) {
                selectedLedgers[ledgerCount++] = operation.participants[index];
            }
        }
        return ledgerCount;
    }

    private void updateArchivedIds(long nowNanos) {
        hasArchivedIds = false;
        for (int index = 0; index < ledgers.size(); index++) {
            Ledger ledger = ledgers.get(index);
            ClusterHealth.Ledger health = getHealth.apply(index);
            ledger.archivedIds.applyHealth(health);
            hasArchivedIds |= !ledger.archivedIds.isEmpty();
            if (!health.liveNodes().isEmpty() && ledger.archivedIds.startFetchIfDue(nowNanos)) {
                int node = health.liveNodes()
                        .get(Math.floorMod(
                                ledger.fetchCount++, health.liveNodes().size()));
                out.clear().writeByte(MessageType.FETCH_ID_INTERVALS).writeVarint(index);
                links.getLink(node).send(out);
                Link forwarded = ledger.archivedIds.wasPreviousFetchUnanswered()
                        ? findLink(new Route(runtime.getCluster().nodes().get(node), true), index)
                        : null;
                if (forwarded != null) {
                    forwarded.send(out);
                }
            }
        }
    }

    /** Returns null if route cannot take a message now. */
    private @Nullable Link findLink(Route route, int ledger) {
        Link link = route.isForwarded
                ? relayLinks.getLink(route.replica.zone(), ledger)
                : links.getLink(route.replica.index());
        if (!link.isOpen() || link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return null;
        }
        return route.isForwarded ? new ForwardedLink(link, route.replica.index()) : link;
    }

    public boolean isArchiveStalled(int ledger) {
        return ledgers.get(ledger).archivedIds.isArchiveStalled();
    }

    private void queueLookup(int ledger, RetryLookup lookup) {
        ledgers.get(ledger).unsent.add(lookup);
        hasUnsent = true;
    }

    private void sendQueuedLookups(long nowNanos) {
        hasUnsent = false;
        for (int index = 0; index < ledgers.size(); index++) {
            List<RetryLookup> lookups = ledgers.get(index).unsent;
            if (!lookups.isEmpty()) {
                ledgers.get(index).unsent = new ArrayList<>(lookups.size());
                sendRequest(new Request(index, lookups, rankReplicas(index, nowNanos), 0), nowNanos);
            }
        }
    }

    private List<Route> rankReplicas(int ledgerIndex, long nowNanos) {
        Ledger ledger = ledgers.get(ledgerIndex);
        Route preferred = nowNanos < ledger.preferenceEndNanos ? ledger.preferredRoute : null;
        List<Integer> liveNodes = getHealth.apply(ledgerIndex).liveNodes();
        List<Route> replicas = new ArrayList<>(ledger.replicas.size());
        for (NodeConfig node : ledger.replicas) {
            if (liveNodes.contains(node.index())) {
                replicas.add(new Route(node, false));
            }
        }
        if (preferred != null && liveNodes.contains(preferred.replica.index())) {
            replicas.remove(preferred);
            replicas.addFirst(preferred);
        }
        return replicas;
    }

    private void handleOverdue(Request request, long nowNanos) {
        if (request.replicaIndex == NO_REPLICA) {
            request.lookups.stream().filter(request::awaitsLookup).forEach(lookup -> handleUnanswered(request, lookup));
            return;
        }
        request.hedgeNanos = Long.MAX_VALUE;
        if (nowNanos >= request.timeoutNanos) {
            request.isSilent = true;
            request.timeoutNanos = nowNanos + SILENT_REQUEST_NANOS;
            var forwarded = new Route(request.replicas.get(request.replicaIndex).replica, true);
            if (!request.replicas.contains(forwarded)) {
                request.replicas.add(forwarded);
            }
        }
        askNextReplica(request, nowNanos);
    }

    /** Ends the lookups of a request that has no route left. If one was silent, those of archived ids first wait for its reply. */
    private void awaitLateReplies(Request request, long nowNanos) {
        boolean mayGetReply = !request.wasRejected
                && getHealth.apply(request.ledger).available()
                && request.replicas.stream().anyMatch(Route::isForwarded);
        var waiting = new Request(request.ledger, new ArrayList<>(), List.of(), NO_REPLICA);
        waiting.isConfirmation = request.isConfirmation;
        for (RetryLookup lookup : request.lookups) {
            if (mayGetReply
                    && !lookup.needsArchive()
                    && (lookup.coveredBits & lookup.getLedgerBit(request.ledger)) != 0) {
                waiting.lookups.add(lookup);
            } else {
                handleUnanswered(request, lookup);
            }
        }
        if (!waiting.lookups.isEmpty()) {
            waiting.isSilent = true;
            waiting.timeoutNanos = nowNanos + LATE_REPLY_NANOS;
            requests.put(++lastRequestId, waiting);
        }
    }

    private void sendRequest(Request request, long nowNanos) {
        if (request.replicaIndex == request.replicas.size()) {
            if (!request.tryDeferToPredecessor()) {
                awaitLateReplies(request, nowNanos);
            }
            return;
        }
        out.clear()
                .writeByte(MessageType.FIND_ORIGINALS)
                .writeVarint(request.ledger)
                .writeVarint(++lastRequestId);
        request.lookups.forEach(lookup -> out.writeSizedBytes(lookup.payload));
        requests.put(lastRequestId, request);
        Link link = findLink(request.replicas.get(request.replicaIndex), request.ledger);
        if (link != null) {
            request.timeoutNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
            if (request.replicaIndex == 0 && request.replicas.size() > 1 && isArchiveStalled(request.ledger)) {
                // During an outage fresh transfers wait for lookups, and one slow replica must not delay them.
                request.hedgeNanos = nowNanos + HEDGE_DELAY_NANOS;
            } else if (request.isConfirmation) {
                // A sibling has read the original, so a delay may be in this replica's own path to the archive.
                request.hedgeNanos = nowNanos + CONFIRMATION_HEDGE_DELAY_NANOS;
            }
            askedNodes.set(link.getPeer());
            MessageFragments.sendMessage(link, out);
        }
    }

    private void handleUnanswered(Request request, RetryLookup lookup) {
        long ledgerBit = lookup.getLedgerBit(request.ledger);
        if (lookup.isFinished()) {
            return;
        }
        if (request.isConfirmation) {
            handleUnconfirmed(request, lookup);
        } else if ((lookup.archiveBits & ledgerBit) != 0) {
            isArchiveSlow = true;
            setState(lookup, State.UNREADABLE);
        } else if (request.wasRejected) {
            queueLookup(request.ledger, lookup);
        } else if ((lookup.coveredBits & ledgerBit) != 0
                && getHealth.apply(request.ledger).available()) {
            setState(lookup, State.UNREADABLE);
        } else {
            // Unreachable replicas are no reason to refuse what the relays may still deliver to them.
            admitOnLedger(lookup, ledgerBit);
        }
    }

    /** Asks the siblings of the replica that has answered request, without waiting for its other lookups. */
    private void requestConfirmation(Request request, List<RetryLookup> lookups, long nowNanos) {
        List<Route> siblings = rankReplicas(request.ledger, nowNanos);
        siblings.removeIf(route -> route.replica.index() == request.getNode());
        var confirmation = new Request(request.ledger, lookups, siblings, 0);
        confirmation.isConfirmation = true;
        sendRequest(confirmation, nowNanos);
    }

    /** A busy sibling can still answer later, unlike one that is silent or cannot read its files. */
    private void handleUnconfirmed(Request request, RetryLookup lookup) {
        if (request.wasRejected) {
            lookup.confirmingBits &= ~lookup.getLedgerBit(request.ledger);
            queueLookup(request.ledger, lookup);
        } else if (lookup.hasDifferentOriginals()) {
            setState(lookup, State.UNREADABLE);
        } else {
            acceptOriginal(lookup);
        }
    }

    private void acceptOriginal(RetryLookup lookup) {
        duplicateCount++;
        setState(lookup, State.DUPLICATE);
    }

    /** Returns false if request has no unanswered lookup, or has already been passed on. */
    private boolean askNextReplica(Request request, long nowNanos) {
        List<RetryLookup> unanswered = request.hasSuccessor
                ? List.of()
                : request.lookups.stream().filter(request::awaitsLookup).toList();
        request.hasSuccessor = true;
        if (!unanswered.isEmpty()) {
            var next = new Request(request.ledger, unanswered, request.replicas, request.successorIndex);
            next.wasRejected = request.wasRejected;
            next.isConfirmation = request.isConfirmation;
            next.predecessor = request.isConfirmation ? request : null;
            sendRequest(next, nowNanos);
        }
        return !unanswered.isEmpty();
    }

    /** Adds lookup to unconfirmed if this is the first replica of its ledger to find an original. */
    private void applyStatus(
            Request request, RetryLookup lookup, ByteReader message, List<RetryLookup> unconfirmed, long nowNanos) {
        int status = message.readByte();
        if (status == RetryProtocol.EXECUTED_POSITION) {
            long coverPosition = ledgers.get(request.ledger).archivedIds.getCoverPosition();
            request.isBehindCover = message.readVarint() < coverPosition;
            return;
        }
        if (status == RetryProtocol.ADMIT && request.isBehindCover) {
            return;
        }
        Original original = status == RetryProtocol.DUPLICATE
                ? new Original(
                        Outcome.markDuplicate(message.readVarintAsInt()), message.readVarint(), message.readVarint())
                : null;
        // The late reply to a hedged request can confirm an original too.
        if (original == null ? !request.awaitsLookup(lookup) : !lookup.awaitsLedger(request.ledger)) {
            return;
        }
        long ledgerBit = lookup.getLedgerBit(request.ledger);
        request.hasAnsweredLookup = true;
        if ((lookup.archiveBits & ledgerBit) != 0
                && (status == RetryProtocol.ADMIT || status == RetryProtocol.DUPLICATE)) {
            isArchiveSlow = nowNanos - lookup.archiveStartNanos > ARCHIVE_TIMEOUT_NANOS;
        }
        switch (status) {
            case RetryProtocol.DUPLICATE -> {
                if (lookup.addOriginal(request.getNode(), Objects.requireNonNull(original))) {
                    acceptOriginal(lookup);
                } else if (!lookup.isConfirming(request.ledger)) {
                    lookup.confirmingBits |= ledgerBit;
                    unconfirmed.add(lookup);
                }
            }
            case RetryProtocol.ADMIT -> admitOnLedger(lookup, ledgerBit);
            case RetryProtocol.ARCHIVED_ID ->
                awaitArchive(
                        lookup,
                        ledgerBit,
                        request.isConfirmation ? State.ARCHIVED_RECORD : State.ARCHIVED_ID,
                        nowNanos);
            case RetryProtocol.ARCHIVED_RECORD -> awaitArchive(lookup, ledgerBit, State.ARCHIVED_RECORD, nowNanos);
            case RetryProtocol.BUSY -> request.wasRejected = true;
            default -> throw new MalformedDataException("unknown lookup status=" + status);
        }
    }

    private void admitOnLedger(RetryLookup lookup, long ledgerBit) {
        lookup.pendingBits &= ~ledgerBit;
        lookup.archiveBits &= ~ledgerBit;
        if (lookup.archiveBits == 0) {
            setState(lookup, lookup.pendingBits == 0 ? State.ADMIT : State.SEARCHING);
        }
    }

    private void awaitArchive(RetryLookup lookup, long ledgerBit, State state, long nowNanos) {
        lookup.archiveBits |= ledgerBit;
        lookup.isIdInUse |= state == State.ARCHIVED_RECORD;
        if (lookup.needsArchive()) {
            setState(lookup, state);
        } else {
            lookup.archiveStartNanos = nowNanos;
            boolean fits = lookup.usage.archivedBytes <= maxArchivedBytes - totalUsage.archivedBytes;
            setState(lookup, fits ? state : State.UNREADABLE);
        }
    }

    private void setState(RetryLookup lookup, State state) {
        countLookup(lookup, -1);
        lookup.state = state;
        countLookup(lookup, 1);
    }

    private void countLookup(RetryLookup lookup, int sign) {
        lookup.usage.countLookup(lookup, sign);
        totalUsage.countLookup(lookup, sign);
    }
}
