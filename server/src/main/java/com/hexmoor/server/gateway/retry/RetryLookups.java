package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.gateway.retry.RetryLookup.State;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.storage.ids.IdKey;
import com.hexmoor.server.wire.ClusterHealth;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.RetryProtocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * A gateway's side of the {@link RetryProtocol}. A sequenced retry costs a cold check on every replica of each of its
 * ledgers, and stays undecided while the archive is down. A lookup costs one check, and can be abandoned.
 */
public final class RetryLookups {
    private static final long SEND_INTERVAL_NANOS = 1_000_000;
    private static final long CHECK_INTERVAL_NANOS = 10_000_000;
    private static final long STATUS_INTERVAL_NANOS = 20_000_000;
    private static final long SILENCE_TIMEOUT_NANOS = 100_000_000;
    private static final long PREFERENCE_NANOS = 10_000_000_000L;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    /** A longer wait for the archive shows that it is slow or down. */
    private static final long ARCHIVE_TIMEOUT_NANOS = 1_000_000_000;

    /** A principal's half is 6,000 lookups, which keep the replicas busy without a long queue. */
    private static final long MAX_SEARCHING_BYTES = 2 << 20;

    private static final class Ledger {
        final ArchivedIds archivedIds = new ArchivedIds();
        List<RetryLookup> unsent = new ArrayList<>();
        List<NodeConfig> replicas = List.of();
        int fetchCount;

        // The replica that answered after another had failed.
        int preferredNode;
        long preferenceEndNanos;
    }

    /** The lookups that one replica is asked, and the replicas to ask after it. */
    private static final class Request {
        final List<RetryLookup> lookups;
        final List<NodeConfig> replicas;
        final int replicaIndex;
        final int ledger;
        long timeoutNanos;

        Request(int ledger, List<RetryLookup> lookups, List<NodeConfig> replicas, int replicaIndex) {
            this.ledger = ledger;
            this.lookups = lookups;
            this.replicas = replicas;
            this.replicaIndex = replicaIndex;
        }
    }

    private final NodeRuntime runtime;
    private final IntFunction<ClusterHealth.Ledger> getHealth;
    private final PeerLinks links;
    private final long maxArchivedBytes;
    private final List<Ledger> ledgers = new ArrayList<>();
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final RetryUsage totalUsage = new RetryUsage();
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

    public RetryLookups(NodeRuntime runtime, IntFunction<ClusterHealth.Ledger> getHealth) {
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
        while (ledgers.size() < runtime.getCluster().ledgers().size()) {
            ledgers.add(new Ledger());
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
        queueLookup(lookup);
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
        request.timeoutNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
        boolean isLast = message.readBoolean();
        while (message.hasRemaining()) {
            applyStatus(request.lookups.get(message.readVarintAsInt()), message, nowNanos);
        }
        if (isLast && finishRequest(requestId, request, nowNanos) && request.replicaIndex > 0) {
            Ledger ledger = ledgers.get(request.ledger);
            ledger.preferredNode = request.replicas.get(request.replicaIndex).index();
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
            requests.entrySet().stream()
                    .filter(entry -> nowNanos >= entry.getValue().timeoutNanos)
                    .map(Map.Entry::copyOf)
                    .toList()
                    .forEach(entry -> finishRequest(entry.getKey(), entry.getValue(), nowNanos));
        }
        if (hasUnsent && nowNanos >= nextSendNanos) {
            nextSendNanos = nowNanos + SEND_INTERVAL_NANOS;
            sendQueuedLookups(nowNanos);
        }
        return hasUnsent ? nextSendNanos : requests.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
    }

    private int selectLedgers(long principal, Operation operation) {
        long low = IdKeys.getLow(operation);
        long domain = IdKey.getDomain(IdKeys.getSpace(principal, operation), operation.idHigh, low);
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
            ledger.archivedIds.applyStatus(health.load().ids());
            hasArchivedIds |= !ledger.archivedIds.isEmpty();
            if (!health.liveNodes().isEmpty() && ledger.archivedIds.startFetchIfDue(nowNanos)) {
                int node = health.liveNodes()
                        .get(Math.floorMod(
                                ledger.fetchCount++, health.liveNodes().size()));
                links.getLink(node)
                        .send(out.clear()
                                .writeByte(MessageType.FETCH_ID_INTERVALS)
                                .writeVarint(index));
            }
        }
    }

    private void queueLookup(RetryLookup lookup) {
        ledgers.get(lookup.getLedger()).unsent.add(lookup);
        lookup.wasRejected = false;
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

    private List<NodeConfig> rankReplicas(int ledgerIndex, long nowNanos) {
        Ledger ledger = ledgers.get(ledgerIndex);
        int preferredNode = nowNanos < ledger.preferenceEndNanos ? ledger.preferredNode : -1;
        List<Integer> liveNodes = getHealth.apply(ledgerIndex).liveNodes();
        List<NodeConfig> replicas = new ArrayList<>(ledger.replicas.size());
        for (NodeConfig node : ledger.replicas) {
            if (liveNodes.contains(node.index())) {
                replicas.add(node.index() == preferredNode ? 0 : replicas.size(), node);
            }
        }
        return replicas;
    }

    private void sendRequest(Request request, long nowNanos) {
        if (request.replicaIndex == request.replicas.size()) {
            request.lookups.forEach(this::handleUnanswered);
            return;
        }
        out.clear()
                .writeByte(MessageType.FIND_ORIGINALS)
                .writeVarint(request.ledger)
                .writeVarint(++lastRequestId);
        request.lookups.forEach(lookup -> out.writeSizedBytes(lookup.payload));
        requests.put(lastRequestId, request);
        Link link = links.getLink(request.replicas.get(request.replicaIndex).index());
        if (link.isOpen() && link.getQueuedBytes() <= MAX_QUEUED_BYTES) {
            request.timeoutNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
            MessageFragments.sendMessage(link, out);
        }
    }

    private void handleUnanswered(RetryLookup lookup) {
        if (lookup.needsArchive()) {
            setState(lookup, State.UNREADABLE);
        } else if (lookup.wasRejected) {
            queueLookup(lookup);
        } else {
            // Unreachable replicas are no reason to refuse what the relays may still deliver to them.
            setState(lookup, State.ADMIT);
        }
    }

    /** Passes the unanswered lookups to the next replica, and returns true if there are none. */
    private boolean finishRequest(long requestId, Request request, long nowNanos) {
        requests.remove(requestId);
        request.lookups.removeIf(lookup -> lookup.isFinished() || lookup.getLedger() != request.ledger);
        if (!request.lookups.isEmpty()) {
            sendRequest(
                    new Request(request.ledger, request.lookups, request.replicas, request.replicaIndex + 1), nowNanos);
        }
        return request.lookups.isEmpty();
    }

    private void applyStatus(RetryLookup lookup, ByteReader message, long nowNanos) {
        int status = message.readByte();
        if (status == RetryProtocol.DUPLICATE) {
            lookup.outcome = Outcome.markDuplicate(message.readVarintAsInt());
            lookup.position = message.readVarint();
            lookup.timeMillis = message.readVarint();
            lookup.isArchived = message.readBoolean();
        }
        if (lookup.isFinished()) {
            return;
        }
        if (lookup.needsArchive() && (status == RetryProtocol.ADMIT || status == RetryProtocol.DUPLICATE)) {
            isArchiveSlow = nowNanos - lookup.archiveStartNanos > ARCHIVE_TIMEOUT_NANOS;
        }
        switch (status) {
            case RetryProtocol.DUPLICATE -> {
                duplicateCount++;
                setState(lookup, State.DUPLICATE);
            }
            case RetryProtocol.ADMIT -> askNextLedger(lookup);
            case RetryProtocol.ARCHIVED_ID -> awaitArchive(lookup, State.ARCHIVED_ID, nowNanos);
            case RetryProtocol.ARCHIVED_RECORD -> awaitArchive(lookup, State.ARCHIVED_RECORD, nowNanos);
            case RetryProtocol.BUSY -> lookup.wasRejected = true;
            default -> throw new MalformedDataException("unknown lookup status=" + status);
        }
    }

    private void askNextLedger(RetryLookup lookup) {
        if (lookup.ledgerIndex + 1 == lookup.ledgers.length) {
            setState(lookup, State.ADMIT);
        } else {
            lookup.ledgerIndex++;
            setState(lookup, State.SEARCHING);
            queueLookup(lookup);
        }
    }

    private void awaitArchive(RetryLookup lookup, State state, long nowNanos) {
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
