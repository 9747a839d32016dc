package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The accounts of a workload and the distributions that select them. A ledger's accounts have consecutive numbers: the
 * market makers, any settlement accounts, the customers, and any customers of {@link Banks}. Immutable.
 */
public final class Population {
    static final long MEAN_AMOUNT = 10_000;

    private static final long CUSTOMER_OPENING_BALANCE = 100 * MEAN_AMOUNT;
    /** The busiest customers have thousands of open holds. */
    private static final long HOLDING_CUSTOMER_OPENING_BALANCE = 100_000 * MEAN_AMOUNT;

    private static final long FUNDED_MAKER_OPENING_BALANCE = 1_000_000_000 * MEAN_AMOUNT;
    private static final long TIGHT_MAKER_OPENING_BALANCE = 5 * MEAN_AMOUNT;
    private static final long SETTLEMENT_OPENING_BALANCE = 15 * MEAN_AMOUNT;
    private static final double LEDGER_EXPONENT = -1.3;
    private static final int MIN_CUSTOMERS_PER_LEDGER = 2;

    private final Workload workload;
    private final ShareSampler ledgerShares;
    private final int[] customerCounts;
    private final ZipfSampler[] rankSamplers;
    private final @Nullable Banks banks;

    /** Spreads accountCount accounts, makers included, over any banks, and the rest over the ledgers in proportion to rank^-1.3. */
    public Population(Workload workload, int ledgerCount, long accountCount) {
        this.workload = workload;
        boolean hasBanks = workload == Workload.DOMESTIC;
        long minimumCount = (long) ledgerCount * (workload.getMakerCount() + MIN_CUSTOMERS_PER_LEDGER)
                + (hasBanks ? 2 * Banks.BANK_COUNT : 0);
        if (accountCount < minimumCount) {
            throw new IllegalArgumentException("accounts=" + accountCount + " is below the minimum of " + minimumCount
                    + " for " + ledgerCount + " ledgers");
        }
        ledgerShares = new ShareSampler(ledgerCount, LEDGER_EXPONENT);
        long bankPart = hasBanks ? Math.round(Banks.SHARE * (accountCount - minimumCount)) : 0;
        long ledgerPart = accountCount - minimumCount - bankPart;
        long largestCount = ledgerShares.computePart(0, ledgerPart)
                + MIN_CUSTOMERS_PER_LEDGER
                + workload.getMakerCount()
                + (hasBanks ? bankPart + 2 * Banks.BANK_COUNT : 0);
        if (largestCount > workload.getMaxAccountsPerLedger()) {
            throw new IllegalArgumentException("accounts=" + accountCount + " puts more than "
                    + workload.getMaxAccountsPerLedger() + " accounts on one ledger");
        }
        banks = hasBanks ? new Banks((int) bankPart + Banks.BANK_COUNT) : null;
        customerCounts = new int[ledgerCount];
        rankSamplers = new ZipfSampler[ledgerCount];
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            customerCounts[ledger] = (int) ledgerShares.computePart(ledger, ledgerPart) + MIN_CUSTOMERS_PER_LEDGER;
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
        int bankCustomerCount = banks != null && ledger == Banks.LEDGER ? banks.getCustomerCount() : 0;
        return getFirstCustomerIndex(ledger) + customerCounts[ledger] + bankCustomerCount;
    }

    /** Returns the number of the account with an index in [0, getAccountCount(ledger)); makers come first. */
    public long getAccountNumber(int accountIndex) {
        return workload.getFirstAccount() + accountIndex;
    }

    /** Fills operation with an account's opening. Its values do not depend on the population's size. */
    public void fillOpening(int ledger, int accountIndex, Operation operation) {
        long balance = workload == Workload.INSTANT ? HOLDING_CUSTOMER_OPENING_BALANCE : CUSTOMER_OPENING_BALANCE;
        if (accountIndex < workload.getMakerCount()) {
            balance = workload == Workload.TIGHT_MAKERS ? TIGHT_MAKER_OPENING_BALANCE : FUNDED_MAKER_OPENING_BALANCE;
        } else if (accountIndex < getFirstCustomerIndex(ledger)) {
            balance = SETTLEMENT_OPENING_BALANCE;
        }
        operation.resetOpening(ledger, getAccountNumber(accountIndex), balance, 0, Operation.STATE_OPEN);
    }

    /** Returns null unless the workload has banks. */
    @Nullable
    Banks getBanks() {
        return banks;
    }

    long getSettlementAccount(int bank) {
        return getAccountNumber(workload.getMakerCount() + bank);
    }

    /** customerIndex is a result of {@link Banks#sampleCustomer}. */
    long getBankCustomerAccount(int customerIndex) {
        return getAccountNumber(getFirstCustomerIndex(Banks.LEDGER) + customerCounts[Banks.LEDGER] + customerIndex);
    }

    /** Returns a customer's account, with the distribution of the customers in transfers. */
    Request.AccountKey sampleAccount(RandomGenerator random) {
        if (banks != null && random.nextDouble() < Banks.SHARE) {
            return new Request.AccountKey(
                    Banks.LEDGER, getBankCustomerAccount(banks.sampleCustomer(banks.sampleBank(random), random)));
        }
        int ledger = sampleLedger(random);
        return new Request.AccountKey(ledger, sampleCustomer(ledger, random));
    }

    int sampleLedger(RandomGenerator random) {
        return ledgerShares.sampleIndex(random);
    }

    long sampleCustomer(int ledger, RandomGenerator random) {
        int customer = workload == Workload.UNIFORM
                ? random.nextInt(customerCounts[ledger])
                : rankSamplers[ledger].sampleScatteredIndex(random);
        return getAccountNumber(getFirstCustomerIndex(ledger) + customer);
    }

    private int getFirstCustomerIndex(int ledger) {
        return workload.getMakerCount() + (banks != null && ledger == Banks.LEDGER ? Banks.BANK_COUNT : 0);
    }
}
