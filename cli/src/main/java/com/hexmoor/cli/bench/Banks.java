package com.hexmoor.cli.bench;

import java.util.random.RandomGenerator;

/** The banks of the domestic workload, each with a consecutive range of customers. Immutable. */
final class Banks {
    static final int BANK_COUNT = 1000;

    /** The ledger that has the banks. */
    static final int LEDGER = 0;

    /** The share of the workload's accounts and transfers that belong to the banks. */
    static final double SHARE = 0.9;

    /** It puts the largest bank in a third of the payments. */
    private static final double BANK_EXPONENT = -1.11;

    private final ShareSampler shares = new ShareSampler(BANK_COUNT, BANK_EXPONENT);
    private final int[] firstCustomers = new int[BANK_COUNT + 1];
    private final ZipfSampler[] rankSamplers = new ZipfSampler[BANK_COUNT];

    /** customerCount is at least BANK_COUNT. */
    Banks(int customerCount) {
        for (int bank = 0; bank < BANK_COUNT; bank++) {
            int count = 1 + (int) shares.computePart(bank, customerCount - BANK_COUNT);
            firstCustomers[bank + 1] = firstCustomers[bank] + count;
            rankSamplers[bank] = new ZipfSampler(count);
        }
    }

    int getCustomerCount() {
        return firstCustomers[BANK_COUNT];
    }

    int sampleBank(RandomGenerator random) {
        return shares.sampleIndex(random);
    }

    /** Returns an index among the customers of all banks. */
    int sampleCustomer(int bank, RandomGenerator random) {
        return firstCustomers[bank] + rankSamplers[bank].sampleScatteredIndex(random);
    }
}
