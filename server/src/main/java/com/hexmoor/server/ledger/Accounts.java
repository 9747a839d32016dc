package com.hexmoor.server.ledger;

import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.AccountTable;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.agrona.collections.LongArrayList;

/** A ledger's accounts, split into one shard for each worker. */
final class Accounts {
    final AccountShard[] shards;
    final Scheduling scheduling;

    private BigInteger restoredIssued = BigInteger.ZERO;

    Accounts(NodeRuntime runtime) {
        String rule = runtime.getCluster().settings().getString("scheduling", "deferred");
        scheduling = Scheduling.valueOf(rule.toUpperCase(Locale.ROOT));
        shards = new AccountShard[runtime.getWorkers().getWorkerCount()];
        Arrays.setAll(shards, index -> new AccountShard(scheduling, shards.length));
    }

    AccountShard getShard(long account) {
        return shards[AccountTable.getShard(account, shards.length)];
    }

    List<QueuePool> getQueuePools() {
        return Arrays.stream(shards).map(shard -> shard.queues).toList();
    }

    /** Returns the accounts that have undecided amounts or a queue. */
    LongArrayList listQueuedAccounts() {
        var numbers = new LongArrayList();
        for (AccountShard shard : shards) {
            shard.sums.visitAccounts(numbers::addLong);
        }
        return numbers;
    }

    /** Returns the hash of the tables, which is the hash of the accounts when none has a tag. */
    long getHash() {
        return Arrays.stream(shards).mapToLong(shard -> shard.table.getHash()).sum();
    }

    BigInteger getIssued() {
        return Arrays.stream(shards).map(AccountShard::getIssuedSinceStart).reduce(restoredIssued, BigInteger::add);
    }

    void restoreIssued(BigInteger issued) {
        restoredIssued = issued;
    }

    void restoreAccount(long account, long balance, long overdraftLimit, int state) {
        getShard(account).table.put(account, balance, overdraftLimit, state);
    }
}
