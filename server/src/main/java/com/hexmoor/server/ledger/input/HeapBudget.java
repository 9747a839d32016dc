package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.QueuePool;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Divides a ledger node's heap among its replicas' inboxes, unwritten histories, undecided operations and accounts. A
 * sequenced operation is executed again after every restart, so what does not fit must wait or be refused beforehand.
 */
public final class HeapBudget {
    /** Classes, connections, and messages and files in transit. */
    private static final long BASE_BYTES = 48 << 20;
    /** A replica's fixed structures, and the minimums of its limits. */
    private static final long REPLICA_BASE_BYTES = 640 << 10;

    private static final long MIN_USABLE_BYTES = 1 << 20;
    private static final long MIN_GRAPH_BYTES = 8 << 20;
    /** At 2.5 times this, the graph's arrays and its encoding in a checkpoint still have indexes of 31 bits. */
    private static final long MAX_GRAPH_BYTES = 2L << 30;

    // Percentages of the rest. The remaining 4 are for the young generation and the histories' recent records.
    private static final int INBOX_PERCENT = 4;
    private static final int UNWRITTEN_PERCENT = 3;
    private static final int GRAPH_PERCENT = 8;
    private static final int SNAPSHOT_PERCENT = 6;
    private static final int HOLD_PERCENT = 2;
    private static final int IDS_AND_ACCOUNTS_PERCENT = 73;
    private static final int MIN_ACCOUNT_PERCENT = 5;

    /** A slot of 32 bytes at the account table's lowest load, and the {@link AccountQuotas#RESERVE_DIVISOR reserve}. */
    private static final int ACCOUNT_BYTES = 51;

    /** The same at the table's mean load, for a ledger that takes no openings. */
    private static final int MEAN_ACCOUNT_BYTES = 42;

    /** The part of the heap for ids and accounts that is left to a running shadow's buffers and ids. */
    private static final int SHADOW_BUFFER_PERCENT = 6;
    // Fractions of the heap for undecided operations.
    /** While a replica is stalled, a node above this takes no operation that would wait. */
    private static final double SATURATED_FRACTION = 0.75;
    /** Gateways admit only so much that the node stays below this if all of it has to wait. */
    private static final double CREDIT_FRACTION = 0.8;

    /** Keeps admission going while a replica's backlog fills the graph. */
    private static final double MIN_CREDIT_FRACTION = 0.02;
    /** For the operations that pass a stalled backlog. */
    private static final double MIN_STALLED_CREDIT_FRACTION = 0.1;

    private final NodeRuntime runtime;
    private volatile long usableBytes;
    private final int idPercent;
    private volatile long maxGraphBytes;
    private final Int2ObjectHashMap<Share> shares = new Int2ObjectHashMap<>();
    /** The sum over the shares, which workers and loading threads change too. */
    private final AtomicLong nodeAccountCount = new AtomicLong();

    /** The accounts that take the ids' heap too. More would exhaust the heap. */
    private volatile long accountLimit;

    public HeapBudget(NodeRuntime runtime) {
        this.runtime = runtime;
        idPercent = getIdPercent(runtime.getCluster().settings());
        updateShares();
    }

    /** Divides the heap among the ledgers that the node hosts now. */
    public void updateShares() {
        usableBytes = computeUsableBytes(
                runtime.getMemoryBytes(), runtime.getSelf().ledgers().size());
        maxGraphBytes = Math.clamp(getNodeBytes(GRAPH_PERCENT), MIN_GRAPH_BYTES, MAX_GRAPH_BYTES);
        List<Integer> hosted = runtime.getSelf().ledgers();
        // The node that runs a shadow has reserved its accounts in its own budget.
        accountLimit = NodeConfig.isShadow(runtime.getSelf().index())
                ? Long.MAX_VALUE
                : getNodeBytes(IDS_AND_ACCOUNTS_PERCENT) / MEAN_ACCOUNT_BYTES;
        for (int ledger : List.copyOf(shares.keySet())) {
            if (!hosted.contains(ledger)) {
                shares.remove(ledger).releaseAccounts();
            }
        }
        hosted.forEach(ledger -> getShare(ledger).fraction = estimateFraction(ledger));
    }

    /** Returns the share of a ledger that this node hosts. A rebuilt replica gets its predecessor's. */
    public Share getShare(int ledger) {
        return shares.computeIfAbsent(ledger, (int key) -> new Share(estimateFraction(key)));
    }

    /** Returns the share of the accounts' heap that is in use. */
    public double getAccountRatio() {
        return (double) nodeAccountCount.get() / getAccountCapacity();
    }

    /** Returns whether the node's replicas must execute nothing more, because their accounts exceed the heap's limit. */
    public boolean isAboveAccountLimit() {
        return nodeAccountCount.get() > accountLimit;
    }

    /** Returns the node's quota: the accounts at which gateways refuse openings. */
    public long getAccountCapacity() {
        return computeAccountCapacity(usableBytes, idPercent);
    }

    /** Returns the smallest heap, in steps of 16 MiB, for a node with accountCount accounts in ledgerCount ledgers. */
    public static long computeMinHeapMebibytes(long accountCount, int ledgerCount, Settings settings) {
        long mebibytes = 16;
        while (computeAccountCapacity(computeUsableBytes(mebibytes << 20, ledgerCount), getIdPercent(settings))
                < accountCount) {
            mebibytes += 16;
        }
        return mebibytes;
    }

    private static long computeAccountCapacity(long usableBytes, int idPercent) {
        return usableBytes * Math.max(MIN_ACCOUNT_PERCENT, IDS_AND_ACCOUNTS_PERCENT - idPercent) / 100 / ACCOUNT_BYTES;
    }

    private static long computeUsableBytes(long heapBytes, int ledgerCount) {
        long baseBytes = BASE_BYTES + REPLICA_BASE_BYTES * ledgerCount;
        return Math.max(MIN_USABLE_BYTES, heapBytes - Math.min(baseBytes, heapBytes * 3 / 4));
    }

    private static int getIdPercent(Settings settings) {
        return settings.get(SettingKeys.ID_MEMORY_PERCENT);
    }

    /** Splits the heap half by the ledgers' expected loads and half evenly, in case that expectation is wrong. */
    private double estimateFraction(int ledger) {
        List<Integer> hosted = runtime.getSelf().ledgers();
        int ledgerCount = runtime.getCluster().ledgers().size();
        double loadFraction = LedgerPlacement.estimateShare(List.of(ledger), ledgerCount)
                / LedgerPlacement.estimateShare(hosted, ledgerCount);
        return (loadFraction + 1.0 / hosted.size()) / 2;
    }

    private long getNodeBytes(int percent) {
        return usableBytes * percent / 100;
    }

    /** Returns the heap for ids: their own part, less what the accounts, with the shadow's, need beyond the accounts' part. */
    private long getNodeIdBytes() {
        long shadowCount = sumShares(share -> share.shadowAccountCount);
        long accountBytes = (nodeAccountCount.get() + shadowCount) * MEAN_ACCOUNT_BYTES;
        int sharedPercent = shadowCount == 0
                ? Math.max(IDS_AND_ACCOUNTS_PERCENT, idPercent + MIN_ACCOUNT_PERCENT)
                : IDS_AND_ACCOUNTS_PERCENT - SHADOW_BUFFER_PERCENT;
        return Math.min(getNodeBytes(idPercent), getNodeBytes(sharedPercent) - accountBytes);
    }

    private boolean hasStalledReplica() {
        return sumShares(share -> share.isStalled ? 1 : 0) > 0;
    }

    private long sumShares(ToLongFunction<Share> getValue) {
        long sum = 0;
        for (int ledger : runtime.getSelf().ledgers()) {
            sum += getValue.applyAsLong(getShare(ledger));
        }
        return sum;
    }

    /** One replica's part. Its graph and its accounts may also use what the node's other replicas leave. */
    public final class Share {
        private volatile double fraction;
        /** The accounts that a replica which is moving here will have. */
        private volatile long reservedAccountCount;
        /** Workers that execute other replicas read it. */
        private volatile long graphBytes;

        private volatile int waitingReadCount;
        private volatile boolean isStalled;
        private volatile long accountCount;
        private volatile long shadowAccountCount;
        private boolean isLoaded;
        private boolean isRemoved;

        private Share(double fraction) {
            this.fraction = fraction;
        }

        public long getTotalBytes() {
            return (long) (runtime.getMemoryBytes() * fraction);
        }

        public long getIdBytes() {
            return Math.min((long) (Math.max(0, getNodeIdBytes()) * fraction), getTotalBytes() * idPercent / 100);
        }

        /** Reserves the heap for a second copy of the accounts, which can lower {@link #getIdBytes} of every share. */
        public boolean tryReserveShadow() {
            shadowAccountCount = accountCount;
            boolean fits = getNodeIdBytes() >= 0;
            shadowAccountCount = fits ? accountCount : 0;
            return fits;
        }

        /** Returns whether there was a reservation. */
        public boolean releaseShadow() {
            boolean wasReserved = shadowAccountCount > 0;
            shadowAccountCount = 0;
            return wasReserved;
        }

        public long getMaxInboxBytes() {
            return runtime.getCluster()
                    .settings()
                    .getLong(SettingKeys.MAX_INBOX_BYTES, Math.clamp(getOwnBytes(INBOX_PERCENT), 128 << 10, 32 << 20));
        }

        /** Returns the heap for account pages, which the replicas share in proportion to their accounts. */
        public long getCaptureBytes() {
            double accountFraction = (accountCount + 1.0) / (double) sumShares(share -> share.accountCount + 1);
            return (long) (getNodeBytes(SNAPSHOT_PERCENT) * accountFraction);
        }

        /** Returns the heap for open holds, at which gateways refuse further ones. */
        long getMaxHoldBytes() {
            return Math.max(256 << 10, getOwnBytes(HOLD_PERCENT));
        }

        /** Returns the heap for loaded evicted operations. It is half of what {@link #checkGraphFull} always allows. */
        long getMaxWindowBytes() {
            return (long) (maxGraphBytes * fraction / 8);
        }

        long getMaxUnwrittenBytes() {

            return Math.clamp(getOwnBytes(UNWRITTEN_PERCENT), 128 << 10, 256 << 20);
        }

        /** Records the heap of the replica's undecided operations, and returns whether it must add no more. */
        boolean checkGraphFull(long newGraphBytes) {
            graphBytes = newGraphBytes;
            if (graphBytes <= maxGraphBytes * fraction / 4) {
                return false;
            }
            // A pause would last as long as the stall, so a burst that outgrew its credit may use the accounts' free
            // heap.
            long limitBytes = maxGraphBytes
                    + (hasStalledReplica() ? Math.min(maxGraphBytes, getFreeAccountCount() * ACCOUNT_BYTES) : 0);
            // Every replica can overshoot by one slice, so far above the limit none keeps its whole part.
            return sumShares(share -> share.graphBytes)
                    > limitBytes + (graphBytes > maxGraphBytes * fraction ? 0 : maxGraphBytes / 2);
        }

        void setGraphBytes(long newGraphBytes) {
            graphBytes = newGraphBytes;
        }

        /** Records whether the replica's oldest undecided operation has stopped making progress. */
        void setStalled(boolean newIsStalled) {
            isStalled = newIsStalled;
        }

        boolean isStalled() {
            return isStalled;
        }

        /** Returns whether the node must take no more operations that would wait. */
        boolean isSaturated() {
            return hasStalledReplica() && sumShares(share -> share.graphBytes) >= maxGraphBytes * SATURATED_FRACTION;
        }

        /** Returns the replica's part of what the node has left for operations that wait. */
        long getFreeGraphBytes() {
            return (long)
                    (Math.max(0, maxGraphBytes * CREDIT_FRACTION - sumShares(share -> share.graphBytes)) * fraction);
        }

        /** Returns the size of the operations that gateways may admit before the next report. */
        long getAllowanceBytes() {
            double minFraction = hasStalledReplica() ? MIN_STALLED_CREDIT_FRACTION : MIN_CREDIT_FRACTION;
            return Math.max(getFreeGraphBytes(), (long) (maxGraphBytes * minFraction * fraction));
        }

        /**
         * Returns how many balance reads may wait: the replica's part of the node's limit, or what the others leave. The reads
         * of stalled replicas count only against stalled ones, because they keep their entries for as long as the stall.
         */
        long getMaxWaitingReadCount() {
            long nodeCount = Math.max(FrameLimits.MAX_ITEMS, maxGraphBytes / 4 / QueuePool.WAITING_ENTRY_BYTES);
            long otherCount =
                    sumShares(share -> isStalled || !share.isStalled ? share.waitingReadCount : 0) - waitingReadCount;
            return Math.max((long) (nodeCount * fraction), nodeCount - otherCount);
        }

        void setWaitingReadCount(int newWaitingReadCount) {
            waitingReadCount = newWaitingReadCount;
        }

        synchronized void setAccountCount(long newAccountCount) {
            if (!isRemoved) {
                nodeAccountCount.addAndGet(newAccountCount - accountCount);
                accountCount = newAccountCount;
            }
        }

        private synchronized void releaseAccounts() {
            setAccountCount(0);
            isRemoved = true;
        }

        /** Records the replica's accounts, and returns {@link #isAboveAccountLimit}. Any thread may call it. */
        boolean checkAccountLimit(long newAccountCount) {
            if (newAccountCount != accountCount) {
                setAccountCount(newAccountCount);
            }
            return isAboveAccountLimit();
        }

        /** Counts the accounts of a checkpoint that replaces the replica's, and returns false, counting none, if they exceed the limit. */
        public boolean tryChargeCheckpoint(long checkpointAccountCount) {
            synchronized (nodeAccountCount) {
                boolean fits = hasRoomForCheckpoint(checkpointAccountCount);
                setAccountCount(fits ? checkpointAccountCount : 0);
                return fits;
            }
        }

        public boolean hasRoomForCheckpoint(long checkpointAccountCount) {
            return checkpointAccountCount == 0
                    || checkpointAccountCount <= accountLimit - (nodeAccountCount.get() - accountCount);
        }

        /** Returns how many more accounts fit on the node, in all of its ledgers together. */
        private long getFreeAccountCount() {
            return Math.max(0, getAccountCapacity() - sumShares(Share::getChargedAccountCount));
        }

        /** Returns how many accounts this replica can have beside those of the node's other replicas. */
        public long getMaxAccountCount() {
            return Math.max(
                    0, getAccountCapacity() - sumShares(Share::getChargedAccountCount) + getChargedAccountCount());
        }

        /** Records that the replica has loaded the accounts in its files. */
        public void markLoaded() {
            isLoaded = true;
        }

        /** Returns whether the accounts of all of the node's replicas are counted. */
        public boolean isNodeLoaded() {
            return sumShares(share -> share.isLoaded ? 0 : 1) == 0;
        }

        /** Reserves the heap for a total of count accounts, and returns false if they do not fit. */
        public boolean tryReserveAccounts(long count) {
            boolean fits = count <= getMaxAccountCount();
            reservedAccountCount = fits ? count : 0;
            return fits;
        }

        private long getChargedAccountCount() {
            return Math.max(accountCount, reservedAccountCount);
        }

        private long getOwnBytes(int percent) {
            return (long) (getNodeBytes(percent) * fraction);
        }
    }
}
