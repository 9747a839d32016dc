package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.QueuePool;
import java.util.Arrays;

/** What admission knows about one ledger. */
final class LedgerAdmission {
    /** The window keeps overload far below this backlog, so such a replica has stopped although it still reports. */
    private static final int STALL_MILLIS = 2000;

    /** The most that is charged for one leg or condition. */
    static final int MAX_CHECK_BYTES = DependencyGraph.UNORDERED_LEG_BYTES + QueuePool.WAITING_ENTRY_BYTES;
    /** The most that is charged for one unit of an operation's cost, which is at least 2. */
    static final int MAX_HEAP_BYTES_PER_COST = DependencyGraph.OPERATION_BYTES / 2 + MAX_CHECK_BYTES;

    private static final int RECENT_ACCOUNT_COUNT = 64;

    final int ledger;
    final RefusalCause unavailable;
    final RefusalCause backlogged;
    final RefusalCause lagging;
    final RefusalCause saturated;
    final RefusalCause saturatedForUpdates;
    final RefusalCause stalledIds;
    final RefusalCause full;
    final RefusalCause openingShareFull;
    final RefusalCause holdsFull;

    /** The heap of the admitted operations that allowance does not reflect. */
    final UnreportedUsage unreportedBytes;

    /** The same for expiries, which have chunks of their own and are outside the admission window. */
    final UnreportedUsage unreportedExpiryBytes;
    /** The legs of the admitted holds that load does not reflect. */
    final UnreportedUsage unreportedHoldParts;

    /** An upper bound of the unreportedBytes of unanswered operations that the admission window no longer counts. */
    long expiredBytes;

    HeapAllowance allowance = HeapAllowance.UNKNOWN;
    boolean isAvailable = true;
    int backlogMillis;
    int lagMillis;
    ClusterHealth.Load load = ClusterHealth.Load.NONE;

    /** The admission window for operations on this ledger. */
    double costLimit;

    /** A direct-mapped cache of the accounts for which a queue has been charged. */
    private final long[] recentAccounts = new long[RECENT_ACCOUNT_COUNT];

    private long lastReportedAccountCount;
    private boolean isSaturated;
    private long[] saturatedAccounts = {};

    LedgerAdmission(NodeRuntime runtime, int ledger, SequencerClient sequencer) {
        this.ledger = ledger;
        unreportedBytes = new UnreportedUsage(sequencer);
        unreportedExpiryBytes = new UnreportedUsage(sequencer);
        unreportedHoldParts = new UnreportedUsage(sequencer);
        String code = runtime.getCluster().ledgers().get(ledger);
        String subject = "ledger " + code;
        String[] labels = {"ledger", code};
        unavailable = new RefusalCause(
                runtime,
                "ledger_unavailable",
                ErrorCode.LEDGER_UNAVAILABLE,
                subject + " lacks a majority of working replicas",
                ledger,
                labels);
        backlogged = new RefusalCause(
                        runtime,
                        "ledger_backlog",
                        ErrorCode.OVERLOADED,
                        subject + " receives more operations than it can execute",
                        ledger,
                        labels)
                .allowWaiting();
        lagging = new RefusalCause(
                runtime,
                "replica_lag",
                ErrorCode.OVERLOADED,
                subject + " has only one replica that keeps up with the log",
                ledger,
                labels);
        // A saturated account waits for some other ledger, so a fence would spread that ledger's outage.
        saturated = new RefusalCause(
                runtime,
                "waiting_checks",
                ErrorCode.OVERLOADED,
                subject + " has too many checks that wait for undecided transfers",
                RefusalCause.NO_FENCE,
                labels);
        // No operation may overtake an update, such as a freeze, so this one does set a fence.
        saturatedForUpdates = new RefusalCause(
                runtime, "waiting_updates", ErrorCode.OVERLOADED, saturated.failure.message(), ledger, labels);
        stalledIds = new RefusalCause(
                runtime,
                "waiting_ids",
                ErrorCode.OVERLOADED,
                subject + " cannot check this id, because the archive or the replicas are slow, busy or unavailable",
                RefusalCause.NO_FENCE,
                labels);
        holdsFull = new RefusalCause(
                runtime,
                "hold_capacity",
                ErrorCode.OVERLOADED,
                "the principal has its share of the memory for open holds on " + subject + "; resolve some first",
                RefusalCause.NO_FENCE,
                labels);
        openingShareFull = new RefusalCause(
                runtime,
                "account_share",
                ErrorCode.FORBIDDEN,
                "the principal has its share of the memory for accounts on " + subject + "; an admin can open more",
                RefusalCause.NO_FENCE,
                labels);
        full = new RefusalCause(
                runtime,
                "account_capacity",
                ErrorCode.FORBIDDEN,
                subject + " has no memory for more accounts; raise heap_mebibytes on its nodes",
                RefusalCause.NO_FENCE,
                labels);
    }

    long getAccountCount(AccountQuotas logged) {
        return load.hasAccountCount()
                ? load.accountCount()
                : Math.max(lastReportedAccountCount, logged.getAccountCount(ledger));
    }

    void applyView(ClusterHealth.Ledger view) {
        load = view.load();
        lastReportedAccountCount = load.hasAccountCount() ? load.accountCount() : lastReportedAccountCount;
        allowance = view.allowance();
        isAvailable = view.available() && Math.min(load.backlogMillis(), view.lagMillis()) < STALL_MILLIS;
        // An unavailable ledger gets no work, so its delays must not limit that of the others.
        backlogMillis = isAvailable ? Math.min(load.backlogMillis(), STALL_MILLIS) : 0;
        lagMillis = isAvailable ? view.lagMillis() : 0;
        isSaturated = view.saturated();
        if (saturatedAccounts.length > 0 || !view.saturatedAccounts().isEmpty()) {
            saturatedAccounts = view.saturatedAccounts().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray();
        }
    }

    boolean isLagExcessive() {
        return lagMillis >= SecondReplicaLimit.REFUSAL_LAG_MILLIS;
    }

    /** Returns whether an operation on this ledger alone could find one to wait for, as far as this gateway knows. */
    boolean mayHaveUndecided() {
        return allowance.hasUndecided() || unreportedBytes.getCount() > 0 || unreportedExpiryBytes.getCount() > 0;
    }

    void updateExpiredBytes(long newlyExpiredCost) {
        expiredBytes = Math.min(expiredBytes + newlyExpiredCost * MAX_HEAP_BYTES_PER_COST, unreportedBytes.getCount());
    }

    void chargeOperation() {
        unreportedBytes.addUnits(DependencyGraph.OPERATION_BYTES);
    }

    /** Any check gets an entry behind a waiting one. mayNeedQueue says that it may also be its account's first entry. */
    void chargeCheck(long account, boolean mayNeedQueue) {
        unreportedBytes.addUnits(DependencyGraph.UNORDERED_LEG_BYTES + QueuePool.ENTRY_BYTES);
        int index = Long.hashCode(account) & (RECENT_ACCOUNT_COUNT - 1);
        if (mayNeedQueue && recentAccounts[index] != account) {
            recentAccounts[index] = account;
            unreportedBytes.addUnits(QueuePool.QUEUE_BYTES);
        }
    }

    boolean hasSaturation() {
        return isSaturated || saturatedAccounts.length > 0;
    }

    /** Returns whether a debit or a condition of account is refused. */
    boolean refusesCheck(long account) {
        return isSaturated || Arrays.binarySearch(saturatedAccounts, account) >= 0 || refusesAllowance(account);
    }

    boolean refusesUpdate(long account) {
        return isSaturated || refusesAllowance(account);
    }

    /** Allowances wait only behind an undecided close, which the complement of the account's number reports. */
    boolean refusesAllowance(long account) {
        return Arrays.binarySearch(saturatedAccounts, ~account) >= 0;
    }
}
