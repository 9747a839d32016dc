package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Textbook locks on an ideal cluster, in which only the exchange of reads between ledgers takes time. A transfer reads
 * an account once every earlier transfer has released it, and releases it when the other ledgers' reads have arrived.
 */
final class LockModel {
    private final Map<String, Long> relayDelayNanos;
    private final long voteDelayNanos;
    private final Map<AccountKey, Long> releaseNanosByAccount = new HashMap<>();

    /** relayDelayNanos has the one-way delay between each ledger and the root relay, and voteDelayNanos that between two roots. */
    LockModel(Map<String, Long> relayDelayNanos, long voteDelayNanos) {
        this.voteDelayNanos = voteDelayNanos;
        this.relayDelayNanos = relayDelayNanos;
    }

    /**
     * Executes the finished calls in the published order. Returns, in that order, the time by which each call and all
     * earlier ones have released their locks.
     */
    SequencedMap<SimulatedClient.Call, Long> computeEndNanosByCall(List<SimulatedClient.Call> calls) {
        List<SimulatedClient.Call> orderedCalls = calls.stream()
                .sorted(Comparator.comparingLong(call -> call.getLastResult().position()))
                .toList();
        // A call starts no later than its successors, or late sequencing would postpone a whole chain.
        long[] startNanos = orderedCalls.stream()
                .mapToLong(SimulatedClient.Call::getStartNanos)
                .toArray();
        for (int index = startNanos.length - 2; index >= 0; index--) {
            startNanos[index] = Math.min(startNanos[index], startNanos[index + 1]);
        }
        var endNanosByCall = new LinkedHashMap<SimulatedClient.Call, Long>();
        long lastPosition = 0;
        for (int index = 0; index < startNanos.length; index++) {
            SimulatedClient.Call call = orderedCalls.get(index);
            Result result = call.getLastResult();
            // A duplicate reports its original's position, and takes no lock.
            if (call.getOperation() instanceof Transfer transfer && result.position() > lastPosition) {
                lastPosition = result.position();
                executeTransfer(transfer, result, startNanos[index]);
            }
            endNanosByCall.put(call, releaseNanosByAccount.values().stream().reduce(0L, Math::max));
        }
        return endNanosByCall;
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
                : relayDelayNanos.get(sourceLedger) + voteDelayNanos + relayDelayNanos.get(targetLedger);
    }
}
