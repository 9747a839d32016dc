package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The accounts of a run, which every ledger numbers alike, and how often each is used. */
final class AccountUniverse {
    /**
     * Two accounts in every ledger whose funds cover any workload. Only small transfers touch them, so bounds always
     * settle their checks.
     */
    static final List<Long> FUNDED_ACCOUNTS = List.of(1_000_000L, 1_000_001L);

    /** Two funded accounts in every ledger that only progress probes touch. */
    static final List<Long> PROBE_ACCOUNTS = List.of(2_000_000L, 2_000_001L);

    private static final long AMPLE_BALANCE = 1L << 50;
    private static final int MAKER_COUNT = 3;

    private final RandomChoices random;
    private final List<String> ledgers;
    private final List<Long> numbers;
    private final double makerRate;
    private final double extremeRate;
    private final int maxAmount;
    private final int maxBalance;

    AccountUniverse(RandomChoices random, List<String> ledgers) {
        this.random = random;
        this.ledgers = ledgers;
        boolean isSparse = random.drawChance(0.3);
        numbers = LongStream.range(0, random.drawChance(0.1) ? random.drawInt(20, 120) : random.drawInt(3, 8))
                .mapToObj(index -> isSparse ? Long.MAX_VALUE - index * 0x1234_5678_9ABCL : index)
                .toList();
        makerRate = random.drawRate(0.9);
        extremeRate = random.drawChance(0.25) ? random.source().nextDouble(0.6) : 0;
        maxAmount = (int) random.drawLogUniform(1, 200);
        maxBalance = (int) (maxAmount * random.drawLogUniform(1, 30));
    }

    List<String> getLedgers() {
        return ledgers;
    }

    /** Returns the first openings. A few accounts are left for the workload to open later. */
    List<LedgerOperation> createOpenings() {
        var openings = new ArrayList<LedgerOperation>();
        for (String ledger : ledgers) {
            Stream.concat(FUNDED_ACCOUNTS.stream(), PROBE_ACCOUNTS.stream())
                    .forEach(number -> openings.add(new AccountOpening(ledger, number, AMPLE_BALANCE, 0)));
            numbers.stream()
                    .filter(number -> !random.drawChance(0.03))
                    .forEach(number -> openings.add(new AccountOpening(ledger, number, drawBalance(), drawLimit())));
        }
        return random.shuffleElements(openings);
    }

    String drawLedger() {
        return random.pickElement(ledgers);
    }

    long drawAccount() {
        if (random.drawChance(0.005)) {
            return random.drawInt(500, 503);
        }
        return random.drawChance(makerRate) ? drawMaker() : random.pickElement(numbers);
    }

    long drawMaker() {
        return numbers.get(random.drawInt(0, MAKER_COUNT - 1));
    }

    long drawSmallAmount() {
        return random.drawInt(1, maxAmount);
    }

    long drawAmount() {
        return random.drawChance(extremeRate) ? drawExtremeValue() : drawSmallAmount();
    }

    long drawBalance() {
        long magnitude = random.drawChance(extremeRate) ? drawExtremeValue() : random.drawInt(0, maxBalance);
        return random.drawChance(0.1) ? -magnitude : random.drawChance(0.1) ? 0 : magnitude;
    }

    long drawLimit() {
        if (random.drawChance(extremeRate)) {
            return drawExtremeValue();
        }
        return random.drawChance(0.6) ? 0 : random.drawInt(0, maxBalance);
    }

    private long drawExtremeValue() {
        return (Long.MAX_VALUE >> random.drawInt(0, 2)) - random.drawInt(0, 1) * drawSmallAmount();
    }
}
