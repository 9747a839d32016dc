package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.effect.Effects;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** The sums of the legs on one ledger's accounts, wrapped to 64 bits. An account whose legs cancel out takes no memory. */
final class NetAmounts {
    private record Amounts(long available, long held, long incoming) {
        static final Amounts ZERO = new Amounts(0, 0, 0);
    }

    private final Map<Long, Amounts> amountsByAccount = new HashMap<>();

    void addLegs(Effects operation, int ledger, LongPredicate accounts) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            long account = operation.legAccounts[leg];
            if (operation.legLedgers[leg] == ledger && accounts.test(account)) {
                Amounts previous = amountsByAccount.getOrDefault(account, Amounts.ZERO);
                var sums = new Amounts(
                        previous.available + operation.getAvailableChange(leg),
                        previous.held + operation.getHeldChange(leg),
                        previous.incoming + operation.getIncomingChange(leg));
                if (sums.equals(Amounts.ZERO)) {
                    amountsByAccount.remove(account);
                } else {
                    amountsByAccount.put(account, sums);
                }
            }
        }
    }

    /** Returns account as it was before the legs. */
    AccountRecord subtractFrom(AccountRecord account) {
        Amounts sums = amountsByAccount.getOrDefault(account.number(), Amounts.ZERO);
        return account.addAmounts(-sums.available, -sums.held, -sums.incoming);
    }
}
