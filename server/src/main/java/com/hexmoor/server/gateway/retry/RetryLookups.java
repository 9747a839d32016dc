package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.retry.RetryLookup.Original;
import com.hexmoor.server.gateway.retry.RetryLookup.State;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.IdRanges;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.scheduling.rules.IdKeys;
import com.hexmoor.server.schema.FetchIdIntervals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A gateway's side of the {@link RetryProtocol}. A sequenced retry costs a cold check on every replica of each of its
 * ledgers, and stays undecided while the archive is down. A lookup costs one check, and can be abandoned.
 * An original that it finds needs a second computation.
 */
public final class RetryLookups {
    private static final long SEND_INTERVAL_NANOS = 1_000_000;

    /** A packet to another machine, and its reply, each cost about half of this in CPU time. */
    private static final long SEND_INTERVAL_NANOS_PER_NODE = 200_000;

    /** A call costs the gateway and a replica more than ten lookups do, so a flood on many ledgers is sent less often. */
    private static final long SEND_INTERVAL_NANOS_PER_CALL = 150_000;

    private static final int MAX_PACED_CALL_COUNT = 24;
    private static final long SHEDDING_NANOS = 100_000_000;

    private static final long STATUS_INTERVAL_NANOS = 20_000_000;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    /** A longer wait for the archive shows that it is slow or down. */
    private static final long ARCHIVE_TIMEOUT_NANOS = 1_000_000_000;

    /** A principal's half is 6,000 lookups, which keep the replicas busy without a long queue. */
    private static final long MAX_SEARCHING_BYTES = 2 << 20;

    /** While its retries are shed, a principal keeps this fraction of the budget for its retries. */
    private static final int OVERLOAD_DIVISOR = 256;

    private static final class Ledger {
        final ArchivedIds archivedIds;
        List<RetryLookup> unsent = new ArrayList<>();
        int fetchCount;

        Ledger(boolean hasArchive) {
            archivedIds = new ArchivedIds(hasArchive);
        }
    }

    private final NodeRuntime runtime;
    private final IntFunction<ClusterHealth.Ledger> getHealth;
    private final ReplicaClient replicas;
    private final long maxDeferredBytes;
    private final long maxBacklogMillis;
    private final long maxPaymentDelayNanos;
    private final List<Ledger> ledgers = new ArrayList<>();
    private final RetryUsage totalUsage = new RetryUsage();
    private final BitSet askedNodes = new BitSet();
    private final int[] selectedLedgers = new int[Operation.MAX_PARTICIPANTS];
    private boolean hasArchivedIds;
    private final ByteWriter out = new ByteWriter();
    private boolean hasUnsent;
    private boolean isArchiveSlow;
    private long nextSendNanos;
    private long nextStatusNanos;
    private long lookupCount;
    private long duplicateCount;

    public RetryLookups(
            NodeRuntime runtime,
            GatewaySettings settings,
            IntFunction<ClusterHealth.Ledger> getHealth,
            ReplicaClient.Relays relays) {
        this.runtime = runtime;
        this.getHealth = getHealth;
        replicas = new ReplicaClient(runtime, new PeerLinks(runtime), relays, MAX_QUEUED_BYTES);
        maxDeferredBytes = Math.clamp(runtime.getMemoryBytes() / 32, 1 << 20, 32 << 20);
        maxBacklogMillis = settings.targetDelayMillis() / 2;
        maxPaymentDelayNanos = settings.targetDelayMillis() * GatewaySettings.NANOS_PER_MILLI;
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
                !runtime.getCluster().settings().get(SettingKeys.ARCHIVE_URL).isEmpty();
        while (ledgers.size() < runtime.getCluster().ledgers().size()) {
            ledgers.add(new Ledger(hasArchive));
            hasArchivedIds |= hasArchive;
        }
    }

    /** Returns whether the check of a valid operation's id may need the archive. */
    public boolean mayNeedArchive(long principal, Operation operation) {
        return hasArchivedIds && selectLedgers(principal, operation) > 0;
    }

    public boolean hasCapacity(RetryUsage usage) {
        return FairBudget.computeAvailableAmount(usage.searchingBytes, MAX_SEARCHING_BYTES - totalUsage.searchingBytes)
                >= 0;
    }

    /** Returns whether a ledger of operation is so far behind that a sequenced retry would displace a payment. */
    public boolean hasBackloggedLedger(Operation operation) {
        for (int index = 0; index < operation.participantCount; index++) {
            if (isBacklogged(operation.participants[index])) {
                return true;
            }
        }
        return false;
    }

    /** Call when the lookup of an operation that arrived at arrivalNanos has found no duplicate, and its turn has come. */
    public void recordPaymentDelay(RetryUsage usage, long arrivalNanos, long nowNanos) {
        if (nowNanos - arrivalNanos > maxPaymentDelayNanos) {
            usage.sheddingEndNanos = nowNanos + SHEDDING_NANOS;
        }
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
        RecordPayload.encode(principal, operation, out.clear());
        var lookup = new RetryLookup(out.toByteArray(), usage, Arrays.copyOf(selectedLedgers, ledgerCount));
        lookup.skipsRecord = shedsRetry(lookup);
        countLookup(lookup, 1);
        lookupCount++;
        for (int index = 0; index < ledgerCount; index++) {
            ArchivedIds archivedIds = ledgers.get(selectedLedgers[index]).archivedIds;
            if (archivedIds.coversId(
                    getDomain(principal, operation), IdKeys.getHigh(operation), IdKeys.getLow(operation))) {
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
        replicas.onReply(message);
    }

    /** Handles an ID_INTERVALS message after its type byte. */
    public void onIntervals(ByteReader message) {
        ledgers.get(message.readVarintAsInt())
                .archivedIds
                .onIntervals(
                        message,
                        runtime.getMemoryBytes()
                                / runtime.getCluster().ledgers().size());
        hasArchivedIds = true;
    }

    public long doWork(long nowNanos) {
        if (nowNanos >= nextStatusNanos) {
            nextStatusNanos = nowNanos + STATUS_INTERVAL_NANOS;
            updateArchivedIds(nowNanos);
        }
        if (hasUnsent && nowNanos >= nextSendNanos) {
            askedNodes.clear();
            long callNanos = SEND_INTERVAL_NANOS_PER_CALL * Math.min(MAX_PACED_CALL_COUNT, sendQueuedLookups());
            long nodeNanos = SEND_INTERVAL_NANOS_PER_NODE * askedNodes.cardinality();
            nextSendNanos = nowNanos + Math.max(SEND_INTERVAL_NANOS, Math.max(callNanos, nodeNanos));
        }
        return Math.min(replicas.doWork(nowNanos), hasUnsent ? nextSendNanos : Long.MAX_VALUE);
    }

    private static long getDomain(long principal, Operation operation) {
        return IdRanges.getDomain(
                IdKeys.getSpace(principal, operation), IdKeys.getHigh(operation), IdKeys.getLow(operation));
    }

    private int selectLedgers(long principal, Operation operation) {
        long low = IdKeys.getLow(operation);
        long domain = getDomain(principal, operation);
        int ledgerCount = 0;
        for (int index = 0; index < operation.participantCount; index++) {
            if (ledgers.get(operation.participants[index])
                    .archivedIds
                    .mayNeedArchive(domain, IdKeys.getHigh(operation), low)) {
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
                ByteWriter request = SchemaMessages.encodeMessage(index, FetchIdIntervals.getDefaultInstance());
                replicas.trySend(node, request);
                Link forwarded = ledger.archivedIds.wasPreviousFetchUnanswered()
                        ? replicas.findLink(index, new ReplicaClient.Route(node, true))
                        : null;
                if (forwarded != null) {
                    forwarded.send(request);
                }
            }
        }
    }

    public boolean isArchiveStalled(int ledger) {
        return ledgers.get(ledger).archivedIds.isArchiveStalled();
    }

    long getCoverPosition(int ledger) {
        return ledgers.get(ledger).archivedIds.getCoverPosition();
    }

    boolean isAvailable(int ledger) {
        return getHealth.apply(ledger).available();
    }

    /** Returns whether so many lookups wait for records or the archive that their own queues explain a delay. */
    boolean isFlooded() {
        return totalUsage.deferredBytes > maxDeferredBytes / OVERLOAD_DIVISOR;
    }

    /** Retries are refused before the backlog reaches the delay at which payments are. */
    private boolean shedsRetry(RetryLookup lookup) {
        return lookup.usage.deferredBytes > maxDeferredBytes / OVERLOAD_DIVISOR
                && (isBacklogged(lookup.getLedger()) || runtime.getNanoTime() < lookup.usage.sheddingEndNanos);
    }

    private boolean isBacklogged(int ledger) {
        return getHealth.apply(ledger).load().backlogMillis() > maxBacklogMillis;
    }

    void queueLookup(int ledger, RetryLookup lookup) {
        ledgers.get(ledger).unsent.add(lookup);
        hasUnsent = true;
    }

    /** Returns the number of calls that it has started. */
    private int sendQueuedLookups() {
        hasUnsent = false;
        int callCount = 0;
        for (int index = 0; index < ledgers.size(); index++) {
            List<RetryLookup> lookups = ledgers.get(index).unsent;
            if (!lookups.isEmpty()) {
                ledgers.get(index).unsent = new ArrayList<>(lookups.size());
                var call = new LookupCall(replicas, this, index, lookups);
                replicas.startCall(call);
                callCount++;
                call.getPendingAttempts()
                        .forEach(attempt -> askedNodes.set(
                                NodeConfig.toNodeIndex(attempt.getRoute().peer())));
            }
        }
        return callCount;
    }

    void acceptOriginal(RetryLookup lookup, Original agreedOriginal) {
        duplicateCount++;
        lookup.setAgreedOriginal(agreedOriginal);
        setState(lookup, State.DUPLICATE);
    }

    void markUnreadable(RetryLookup lookup, boolean hasArchiveFailed) {
        isArchiveSlow |= hasArchiveFailed;
        setState(lookup, State.UNREADABLE);
    }

    /** Call when a replica of ledger has finished lookup. */
    void recordArchiveLatency(RetryLookup lookup, int ledger, long nowNanos) {
        if ((lookup.archiveBits & lookup.getLedgerBit(ledger)) != 0) {
            isArchiveSlow = nowNanos - lookup.archiveStartNanos > ARCHIVE_TIMEOUT_NANOS;
        }
    }

    void admitOnLedger(RetryLookup lookup, long ledgerBit) {
        lookup.pendingBits &= ~ledgerBit;
        lookup.archiveBits &= ~ledgerBit;
        if (lookup.archiveBits == 0) {
            setState(lookup, lookup.pendingBits == 0 ? State.ADMIT : State.SEARCHING);
        }
    }

    void awaitArchive(RetryLookup lookup, long ledgerBit, boolean isIdInUse, long nowNanos) {
        lookup.archiveBits |= ledgerBit;
        lookup.archiveStartNanos = lookup.needsArchive() ? lookup.archiveStartNanos : nowNanos;
        deferLookup(lookup, State.ARCHIVED, isIdInUse);
    }

    void markInUse(RetryLookup lookup) {
        deferLookup(lookup, lookup.state, true);
    }

    /** Moves lookup to the budget of those that may take long, or refuses it if that is full. */
    private void deferLookup(RetryLookup lookup, State state, boolean isIdInUse) {
        boolean isShed = isIdInUse && (lookup.skipsRecord || (!lookup.isDeferred() && shedsRetry(lookup)));
        long availableBytes = FairBudget.computeAvailableAmount(
                lookup.usage.deferredBytes, maxDeferredBytes - totalUsage.deferredBytes);
        boolean fits = !isShed && (lookup.isDeferred() || availableBytes >= 0);
        countLookup(lookup, -1);
        lookup.isIdInUse |= isIdInUse;
        lookup.state = fits ? state : State.UNREADABLE;
        countLookup(lookup, 1);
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
