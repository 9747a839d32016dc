package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.protocol.codec.Operation;
import java.util.random.RandomGenerator;

/**
 * Generates a workload's transfers without allocating. A transfer is a pure function of the seed, the id key and its
 * number, so a retry regenerates it. docs/benchmarking.md explains the distributions. Not thread-safe.
 */
public final class TransferGenerator {
    private static final double FX_SHARE = 0.15;
    private static final double SINGLE_LEDGER_MAKER_SHARE = 0.15;
    private static final double OVERDRAFT_SHARE = 0.009;
    /** Exceeds the funds of any account, a well-funded maker's included. */
    private static final long OVERDRAFT_AMOUNT = 1_000_000_000_000_000L;
    /**
     * The share of a tight maker's single-ledger transfers in which it pays. Above one half, its balance keeps returning
     * to zero; at one half, the balance would drift upward and rejections would cease.
     */
    private static final double TIGHT_MAKER_PAYING_SHARE = 0.56;

    private static final double AMOUNT_SIGMA = 1;
    private static final double AMOUNT_MU = Math.log(Population.MEAN_AMOUNT) - AMOUNT_SIGMA * AMOUNT_SIGMA / 2;
    private static final int MIN_TARGET_LEDGERS = 2;
    private static final int MAX_TARGET_LEDGERS = 4;

    private final Population population;
    private final int makerCount;
    private final long seed;
    private final long idKey;
    private final CounterRandom random = new CounterRandom();
    private final int[] fxLedgers = new int[1 + MAX_TARGET_LEDGERS];

    /** The seed selects the transfers' contents, and idKey their ids. */
    public TransferGenerator(Population population, long seed, long idKey) {
        this.population = population;
        this.makerCount = population.getWorkload().getMakerCount();
        this.seed = Fingerprints.mixBits(seed);
        this.idKey = idKey;
    }

    /** Returns true if a generator with idKey produces this id. Its ids are otherwise indistinguishable from random. */
    static boolean isGeneratedId(long idKey, long idHigh, long idLow) {
        return idHigh == Fingerprints.appendValue(idKey, idLow);
    }

    /** Fills transfer, and returns true if a market maker takes part in it. Distinct numbers get distinct ids. */
    public boolean fillTransfer(long transferNumber, Operation transfer) {
        long idLow = Fingerprints.mixBits(idKey + transferNumber);
        transfer.resetTransfer(Fingerprints.appendValue(idKey, idLow), idLow);
        random.state = Fingerprints.appendValue(seed, transferNumber);
        Banks banks = population.getBanks();
        if (banks != null && random.nextDouble() < Banks.SHARE) {
            addBankLegs(transfer, banks);
            return false;
        }
        double kind = random.nextDouble();
        boolean isOverdraft = random.nextDouble() < OVERDRAFT_SHARE;
        if (kind < FX_SHARE && population.getLedgerCount() > 1) {
            addFxLegs(transfer, isOverdraft);
            return makerCount > 0;
        }
        boolean hasMaker = makerCount > 0 && kind < FX_SHARE + SINGLE_LEDGER_MAKER_SHARE;
        addSingleLedgerLegs(transfer, hasMaker, isOverdraft ? OVERDRAFT_AMOUNT : sampleAmount());
        return hasMaker;
    }

    /** Both directions between two banks are equally likely, so no settlement account's balance drifts. */
    private void addBankLegs(Operation transfer, Banks banks) {
        int firstBank = banks.sampleBank(random);
        int secondBank;
        do {
            secondBank = banks.sampleBank(random);
        } while (secondBank == firstBank);
        boolean isFirstPaying = random.nextBoolean();
        int payerBank = isFirstPaying ? firstBank : secondBank;
        int payeeBank = isFirstPaying ? secondBank : firstBank;
        long amount = sampleAmount();
        long payer = population.getBankCustomerAccount(banks.sampleCustomer(payerBank, random));
        long payee = population.getBankCustomerAccount(banks.sampleCustomer(payeeBank, random));
        addPayment(transfer, Banks.LEDGER, payer, payee, amount);
        addPayment(
                transfer,
                Banks.LEDGER,
                population.getSettlementAccount(payerBank),
                population.getSettlementAccount(payeeBank),
                amount);
    }

    private void addSingleLedgerLegs(Operation transfer, boolean hasMaker, long amount) {
        int ledger = population.sampleLedger(random);
        long customer = population.sampleCustomer(ledger, random);
        long counterparty = hasMaker ? sampleMaker() : sampleOtherCustomer(ledger, customer);
        boolean isTight = hasMaker && population.getWorkload() == Workload.TIGHT_MAKERS;
        if (random.nextDouble() < (isTight ? TIGHT_MAKER_PAYING_SHARE : 0.5)) {
            addPayment(transfer, ledger, counterparty, customer, amount);
        } else {
            addPayment(transfer, ledger, customer, counterparty, amount);
        }
    }

    /**
     * Any of the sampled ledgers is equally likely to be the source, and the targets share the source amount. Each
     * ledger's expected flow to the makers is therefore zero, and neither makers nor customers run out of money.
     */
    private void addFxLegs(Operation transfer, boolean isOverdraft) {
        int targetCount =
                Math.min(random.nextInt(MIN_TARGET_LEDGERS, MAX_TARGET_LEDGERS + 1), population.getLedgerCount() - 1);
        int ledgerCount = targetCount + 1;
        sampleDistinctLedgers(ledgerCount);
        int firstIndex = random.nextInt(ledgerCount);
        int overdrawnIndex = !isOverdraft ? -1 : random.nextBoolean() ? 0 : targetCount;
        long targetAmount = Math.ceilDiv(sampleAmount(), targetCount);
        long maker = makerCount > 0 ? sampleMaker() : -1;
        for (int index = 0; index < ledgerCount; index++) {
            int ledger = fxLedgers[(firstIndex + index) % ledgerCount];
            long customer = population.sampleCustomer(ledger, random);
            long counterparty = makerCount > 0 ? maker : sampleOtherCustomer(ledger, customer);
            long excess = index == overdrawnIndex ? OVERDRAFT_AMOUNT : 0;
            if (index == 0) {
                addPayment(transfer, ledger, customer, counterparty, targetAmount * targetCount + excess);
            } else {
                addPayment(transfer, ledger, counterparty, customer, targetAmount + excess);
            }
        }
    }

    private void sampleDistinctLedgers(int ledgerCount) {
        int sampledCount = 0;
        while (sampledCount < ledgerCount) {
            fxLedgers[sampledCount] = population.sampleLedger(random);
            int firstIndex = 0;
            while (fxLedgers[firstIndex] != fxLedgers[sampledCount]) {
                firstIndex++;
            }
            if (firstIndex == sampledCount) {
                sampledCount++;
            }
        }
    }

    private long sampleOtherCustomer(int ledger, long excludedAccount) {
        long account;
        do {
            account = population.sampleCustomer(ledger, random);
        } while (account == excludedAccount);
        return account;
    }

    private long sampleMaker() {
        return population.getAccountNumber(random.nextInt(makerCount));
    }

    private long sampleAmount() {
        return 1 + (long) Math.exp(AMOUNT_MU + AMOUNT_SIGMA * random.nextGaussian());
    }

    private static void addPayment(Operation transfer, int ledger, long payer, long payee, long amount) {
        transfer.addLeg(ledger, payer, -amount).addLeg(ledger, payee, amount);
    }

    /** A generator that can be reseeded for each transfer, which the JDK's cannot without allocating. */
    private static final class CounterRandom implements RandomGenerator {
        private long state;

        @Override
        public long nextLong() {
            state += 0x9E3779B97F4A7C15L;
            return Fingerprints.mixBits(state);
        }
    }
}
