package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.effect.Effects;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** The sums of the legs on one ledger's accounts, wrapped to 64 bits. An account whose legs cancel out takes no memory. */
final class NetAmounts {
    private final Map<Long, Long> amountsByAccount = new HashMap<>();

    void addLegs(Effects operation, int ledger, LongPredicate accounts) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            long account = operation.legAccounts[leg];
            if (operation.legLedgers[leg] == ledger && accounts.test(account)) {
                long netAmount = getAmount(account) + operation.legAmounts[leg];
                if (netAmount == 0) {
                    amountsByAccount.remove(account);
                } else {
                    amountsByAccount.put(account, netAmount);
                }
            }
        }
    }

    long getAmount(long account) {
        return amountsByAccount.getOrDefault(account, 0L);
    }
}
