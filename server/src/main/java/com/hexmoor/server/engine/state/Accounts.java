package com.hexmoor.server.engine.state;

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
public final class Accounts {
    public final AccountShard[] shards;
    public final Scheduling scheduling;

    private BigInteger restoredIssued = BigInteger.ZERO;

    public Accounts(NodeRuntime runtime) {
        String rule = runtime.getCluster().settings().getString("scheduling", "deferred");
        scheduling = Scheduling.valueOf(rule.toUpperCase(Locale.ROOT));
        shards = new AccountShard[runtime.getWorkers().getWorkerCount()];
        Arrays.setAll(shards, index -> new AccountShard(scheduling, shards.length));
    }

    public AccountShard getShard(long account) {
        return shards[AccountTable.getShard(account, shards.length)];
    }

    public List<QueuePool> getQueuePools() {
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
    public long getHash() {
        return Arrays.stream(shards).mapToLong(shard -> shard.table.getHash()).sum();
    }

    public long getCount() {
        long count = 0;
        for (AccountShard shard : shards) {
            count += shard.table.getAccountCount();
        }
        return count;
    }

    public BigInteger getIssued() {
        return Arrays.stream(shards).map(AccountShard::getIssuedSinceStart).reduce(restoredIssued, BigInteger::add);
    }

    /** Declares that the restored accounts equal the last checkpoint. */
    public void markCheckpointed() {
        for (AccountShard shard : shards) {
            shard.table.markCheckpointed();
        }
    }

    public void restoreIssued(BigInteger issued) {
        restoredIssued = issued;
    }

    /** Sizes the empty tables for accountCount accounts in all. */
    public void reserveCapacity(int accountCount) {
        for (AccountShard shard : shards) {
            shard.table.reserveCapacity(accountCount / shards.length);
        }
    }

    public void restoreAccount(long account, long balance, long overdraftLimit, int state) {
        getShard(account).table.put(account, balance, overdraftLimit, state);
    }
}
