package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The accounts of a workload and the distributions that select them. A ledger's accounts have consecutive numbers: the
 * market makers and then the customers. Immutable.
 */
public final class Population {
    static final long MEAN_AMOUNT = 10_000;

    private static final long CUSTOMER_OPENING_BALANCE = 100 * MEAN_AMOUNT;
    private static final long FUNDED_MAKER_OPENING_BALANCE = 1_000_000_000 * MEAN_AMOUNT;
    private static final long TIGHT_MAKER_OPENING_BALANCE = 5 * MEAN_AMOUNT;
    private static final double LEDGER_EXPONENT = -1.3;
    private static final int MIN_CUSTOMERS_PER_LEDGER = 2;
    private static final int SHARE_BUCKET_COUNT = 1024;
    /** A prime above any customer count, so that multiplying by it permutes the ranks. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    private final Workload workload;
    private final double[] cumulativeShares;

    /** For each equal interval of shares, the ledger at its start. A binary search mispredicts most of its branches. */
    private final int[] firstLedgerByBucket = new int[SHARE_BUCKET_COUNT];

    private final int[] customerCounts;
    private final ZipfSampler[] rankSamplers;

    /** Spreads accountCount accounts, makers included, over the ledgers in proportion to rank^-1.3. */
    public Population(Workload workload, int ledgerCount, long accountCount) {
        this.workload = workload;
        long minimumCount = (long) ledgerCount * (workload.getMakerCount() + MIN_CUSTOMERS_PER_LEDGER);
        if (accountCount < minimumCount) {
            throw new IllegalArgumentException("accounts=" + accountCount + " is below the minimum of " + minimumCount
                    + " for " + ledgerCount + " ledgers");
        }
        cumulativeShares = computeCumulativeShares(ledgerCount);
        Arrays.setAll(firstLedgerByBucket, bucket -> {
            int index = Arrays.binarySearch(cumulativeShares, (double) bucket / SHARE_BUCKET_COUNT);
            return index < 0 ? -index - 1 : index;
        });
        customerCounts = new int[ledgerCount];
        rankSamplers = new ZipfSampler[ledgerCount];
        long assignedCount = 0;
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            long share = Math.round(cumulativeShares[ledger] * (accountCount - minimumCount)) - assignedCount;
            assignedCount += share;
            if (share + MIN_CUSTOMERS_PER_LEDGER + workload.getMakerCount() > Workload.MAX_ACCOUNTS_PER_LEDGER) {
                throw new IllegalArgumentException("accounts=" + accountCount + " puts more than "
                        + Workload.MAX_ACCOUNTS_PER_LEDGER + " accounts on one ledger");
            }
            customerCounts[ledger] = (int) share + MIN_CUSTOMERS_PER_LEDGER;
            rankSamplers[ledger] = new ZipfSampler(customerCounts[ledger]);
        }
    }

    public Workload getWorkload() {
        return workload;
    }

    public int getLedgerCount() {
        return customerCounts.length;
    }

    public int getAccountCount(int ledger) {
        return workload.getMakerCount() + customerCounts[ledger];
    }

    /** Returns the number of the account with an index in [0, getAccountCount(ledger)); makers come first. */
    public long getAccountNumber(int accountIndex) {
        return workload.getFirstAccount() + accountIndex;
    }

    /** Fills operation with an account's opening. Its values do not depend on the population's size. */
    public void fillOpening(int ledger, int accountIndex, Operation operation) {
        long makerBalance =
                workload == Workload.TIGHT_MAKERS ? TIGHT_MAKER_OPENING_BALANCE : FUNDED_MAKER_OPENING_BALANCE;
        long balance = accountIndex < workload.getMakerCount() ? makerBalance : CUSTOMER_OPENING_BALANCE;
        operation.resetOpening(ledger, getAccountNumber(accountIndex), balance, 0, Operation.STATE_OPEN);
    }

    int sampleLedger(RandomGenerator random) {
        double share = random.nextDouble();
        int ledger = firstLedgerByBucket[(int) (share * SHARE_BUCKET_COUNT)];
        while (cumulativeShares[ledger] < share) {
            ledger++;
        }
        return ledger;
    }

    long sampleCustomer(int ledger, RandomGenerator random) {
        int customerCount = customerCounts[ledger];
        // Busy accounts are scattered over the range, so that they share no cache lines and have no shorter encoding.
        long customer = workload == Workload.UNIFORM
                ? random.nextInt(customerCount)
                : rankSamplers[ledger].sampleRank(random) * RANK_MULTIPLIER % customerCount;
        return getAccountNumber(workload.getMakerCount() + (int) customer);
    }

    private static double[] computeCumulativeShares(int ledgerCount) {
        double[] shares = new double[ledgerCount];
        double sum = 0;
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            sum += StrictMath.pow(ledger + 1, LEDGER_EXPONENT);
            shares[ledger] = sum;
        }
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            shares[ledger] /= sum;
        }
        return shares;
    }
}
