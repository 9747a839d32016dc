package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Textbook locks on an ideal cluster, in which only the exchange of reads between ledgers takes time. A transfer reads
 * an account once every earlier transfer has released it, and releases it when the other ledgers' reads have arrived.
 */
final class LockModel {
    private final Map<String, Long> relayDelayNanos;
    private final Map<AccountKey, Long> releaseNanosByAccount = new HashMap<>();

    /** relayDelayNanos has the one-way delay between each ledger and the root relay. */
    LockModel(Map<String, Long> relayDelayNanos) {
        this.relayDelayNanos = relayDelayNanos;
    }

    /** Executes the finished calls in the published order, and returns when the last lock is released. */
    long computeEndNanos(List<SimulatedClient.Call> calls) {
        long lastPosition = 0;
        for (SimulatedClient.Call call : calls.stream()
                .sorted(Comparator.comparingLong(call -> call.getLastResult().position()))
                .toList()) {
            Result result = call.getLastResult();
            // A duplicate reports its original's position, and takes no lock.
            if (call.getOperation() instanceof Transfer transfer && result.position() > lastPosition) {
                lastPosition = result.position();
                executeTransfer(transfer, result, call.getStartNanos());
            }
        }
        return releaseNanosByAccount.values().stream().reduce(0L, Math::max);
    }

    private void executeTransfer(Transfer transfer, Result result, long startNanos) {
        var readAccounts = new ArrayList<AccountKey>();
        var amounts = new HashMap<AccountKey, Long>();
        transfer.legs().forEach(leg -> {
            readAccounts.add(new AccountKey(leg.ledger(), leg.account()));
            amounts.merge(readAccounts.getLast(), leg.amount(), Long::sum);
        });
        transfer.conditions().forEach(check -> readAccounts.add(new AccountKey(check.ledger(), check.account())));
        // A failing read releases the locks by itself, and an expiry or an id conflict needs no read.
        int failedIndex = result.condition() >= 0 ? transfer.legs().size() + result.condition() : result.leg();
        List<AccountKey> decisiveAccounts =
                result.isCommitted() ? readAccounts : readAccounts.subList(Math.max(failedIndex, 0), failedIndex + 1);
        var readNanosByLedger = new HashMap<String, Long>();
        decisiveAccounts.forEach(account -> readNanosByLedger.merge(
                account.ledger(), Math.max(startNanos, releaseNanosByAccount.getOrDefault(account, 0L)), Math::max));
        amounts.values().removeIf(amount -> amount == 0);
        for (AccountKey account : amounts.keySet()) {
            readNanosByLedger.forEach((ledger, readNanos) -> releaseNanosByAccount.merge(
                    account, readNanos + getDelayNanos(ledger, account.ledger()), Math::max));
        }
    }

    private long getDelayNanos(String sourceLedger, String targetLedger) {
        return sourceLedger.equals(targetLedger)
                ? 0
                : relayDelayNanos.get(sourceLedger) + relayDelayNanos.get(targetLedger);
    }
}
