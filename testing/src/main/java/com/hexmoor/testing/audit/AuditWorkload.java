package com.hexmoor.testing.audit;

import static com.hexmoor.cli.verify.Fingerprints.appendValue;
import static com.hexmoor.cli.verify.Fingerprints.hashContent;
import static com.hexmoor.cli.verify.Fingerprints.mixBits;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request.AccountKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The accounts and operations of one audit. An operation is a pure function of its key, so a record of it needs only
 * the key. The keys 2n and 2n+1 have the same id and other content. Not thread-safe.
 *
 * <p>Beside the tight-makers mix there are two kinds of accounts. Edge accounts get updates, conditions, repeated legs
 * and extreme amounts. A witness group is a pair of accounts on each of up to three ledgers, whose transfers keep both
 * each pair's sum and the sum of the pairs' second accounts constant, so one read alone shows a partial transfer.
 */
final class AuditWorkload {
    /** Results of {@link #findKey}. */
    static final int FOREIGN_ID = -1;

    static final int ALTERED_CONTENT = -2;

    static final long WITNESS_OPENING_BALANCE = 1000;

    private static final int EDGE_ACCOUNT_COUNT = 16;
    private static final int MAKER_COUNT = 3;
    private static final long LARGE_AMOUNT = Long.MAX_VALUE / 3;
    private static final int UNORDERED_ID_PERIOD = 4;
    private static final long VERSION_MASK = 0xF000;
    private static final long VERSION_4 = 0x4000;
    private static final long VERSION_7 = 0x7000;

    private final Population population;
    private final TransferGenerator generator;
    private final int ledgerCount;
    private final long runKey;
    private final long customerBalance;
    private final long firstIdMillis;
    private final long firstEdgeAccount;
    private final long firstWitnessAccount;
    private final boolean hasControls;
    private final Operation scratch = new Operation();

    /** The runKey selects the ids, the contents, and the numbers of the edge and witness accounts. hasControls needs release 3.0.0. */
    AuditWorkload(int ledgerCount, long accountCount, long customerBalance, long runKey, boolean hasControls) {
        if (ledgerCount < 2) {
            throw new IllegalArgumentException("an audit needs at least 2 ledgers, but ledgerCount=" + ledgerCount);
        }
        this.ledgerCount = ledgerCount;
        this.customerBalance = customerBalance;
        this.runKey = runKey;
        this.hasControls = hasControls;
        population = new Population(Workload.TIGHT_MAKERS, ledgerCount, accountCount);
        generator = new TransferGenerator(population, runKey, runKey);
        firstIdMillis = mixBits(runKey) >>> 20;
        firstEdgeAccount = 1L << 61 | mixBits(runKey) >>> 4;
        firstWitnessAccount = firstEdgeAccount + EDGE_ACCOUNT_COUNT + 1;
    }

    int getLedgerCount() {
        return ledgerCount;
    }

    /** Passes the opening of every account to action, in one reused Operation. */
    void forEachOpening(Consumer<Operation> action) {
        Operation opening = new Operation();
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            for (int index = 0; index < population.getAccountCount(ledger); index++) {
                population.fillOpening(ledger, index, opening);
                opening.openingBalance = index < MAKER_COUNT ? opening.openingBalance : customerBalance;
                action.accept(opening);
            }
            for (int index = 0; index < EDGE_ACCOUNT_COUNT; index++) {
                opening.account = firstEdgeAccount + index;
                opening.openingBalance = index % 4 == 0 ? Long.MAX_VALUE - index : 0;
                opening.overdraftLimit = index % 4 == 1 ? Long.MAX_VALUE : 20;
                action.accept(opening);
            }
            for (AccountKey witness : listWitnessAccounts(ledger)) {
                opening.ledger = witness.ledger();
                opening.account = witness.account();
                opening.openingBalance = WITNESS_OPENING_BALANCE;
                opening.overdraftLimit = 0;
                action.accept(opening);
            }
        }
    }

    /** Returns the pairs of a witness group; there is one group for each ledger. */
    List<AccountKey> listWitnessAccounts(int group) {
        List<AccountKey> accounts = new ArrayList<>();
        for (int index = 0; index < 2 * Math.min(3, ledgerCount); index++) {
            accounts.add(
                    new AccountKey((group + index / 2) % ledgerCount, firstWitnessAccount + 2L * group + index % 2));
        }
        return accounts;
    }

    void fillOperation(int key, Operation operation) {
        long selector = appendValue(runKey, key);
        switch ((int) Long.remainderUnsigned(selector, 200)) {
            case 0, 1 -> fillWitnessTransfer(operation, new SplittableRandom(selector));
            case 2, 3 -> fillEdgeTransfer(operation, new SplittableRandom(selector));
            case 4 -> fillUpdate(operation, new SplittableRandom(selector));
            default -> generator.fillTransfer(key, operation);
        }
        // Most ids are ordered UUIDv7, and the others UUIDv4. findKey can recover the number from either.
        long number = key / 2;
        operation.idLow = computeIdLow(number);
        operation.idHigh = number % UNORDERED_ID_PERIOD == 0
                ? ((appendValue(runKey, operation.idLow) ^ (number << Integer.SIZE)) & ~VERSION_MASK) | VERSION_4
                : (firstIdMillis + number) << Short.SIZE | VERSION_7;
        operation.collectParticipants();
    }

    /** Returns the key of operation, FOREIGN_ID if it has no id of this audit, or ALTERED_CONTENT. */
    int findKey(Operation operation) {
        long number = (operation.idHigh & VERSION_MASK) == VERSION_4
                ? (appendValue(runKey, operation.idLow) ^ operation.idHigh) >>> Integer.SIZE
                : (operation.idHigh >>> Short.SIZE) - firstIdMillis;
        boolean hasId = operation.type == Operation.TRANSFER || operation.type == Operation.UPDATE_ACCOUNT;
        if (!hasId || operation.idLow != computeIdLow(number)) {
            return FOREIGN_ID;
        }
        long content = hashContent(operation);
        for (int key = 2 * (int) number; key < 2 * number + 2; key++) {
            fillOperation(key, scratch);
            if (hashContent(scratch) == content) {
                return key;
            }
        }
        return ALTERED_CONTENT;
    }

    /** The leading bits are the UUID's variant. */
    private long computeIdLow(long number) {
        return Long.MIN_VALUE | mixBits(runKey + number) >>> 2;
    }

    private void fillWitnessTransfer(Operation transfer, RandomGenerator random) {
        List<AccountKey> accounts = listWitnessAccounts(random.nextInt(ledgerCount));
        int pairCount = accounts.size() / 2;
        int sourcePair = random.nextInt(pairCount);
        long share = random.nextLong(1, WITNESS_OPENING_BALANCE / 4) * (random.nextBoolean() ? 1 : -1);
        transfer.resetTransfer(0, 0);
        for (int index = 0; index < accounts.size(); index++) {
            long amount = index / 2 == sourcePair ? -share * (pairCount - 1) : share;
            transfer.addLeg(
                    accounts.get(index).ledger(), accounts.get(index).account(), index % 2 == 0 ? -amount : amount);
        }
    }

    private void fillEdgeTransfer(Operation transfer, RandomGenerator random) {
        transfer.resetTransfer(0, 0);
        transfer.overridesState = hasControls && random.nextInt(5) == 0;
        int wideLedger = hasControls && random.nextInt(10) == 0 ? random.nextInt(ledgerCount) : -1;
        if (wideLedger >= 0) {
            long edgeAccount = sampleEdgeAccount(random);
            for (int pair = random.nextInt(10) == 0 ? 509 : 32; pair > 0; pair--) {
                transfer.addLeg(wideLedger, edgeAccount, -LARGE_AMOUNT).addLeg(wideLedger, edgeAccount, LARGE_AMOUNT);
            }
        }
        // At most three payments, so that no account's net amount exceeds 64 bits.
        for (int payment = random.nextInt(3); payment >= 0; payment--) {
            int ledger = wideLedger >= 0 ? wideLedger : random.nextInt(ledgerCount);
            long amount = random.nextInt(10) == 0 ? LARGE_AMOUNT : random.nextLong(1, 30);
            transfer.addLeg(ledger, sampleEdgeAccount(random), -amount)
                    .addLeg(ledger, sampleEdgeAccount(random), amount);
        }
        if (random.nextInt(3) == 0) {
            long account = random.nextBoolean() ? sampleMaker(random) : sampleEdgeAccount(random);
            transfer.addCondition(
                    wideLedger >= 0 ? wideLedger : random.nextInt(ledgerCount),
                    account,
                    random.nextLong(-20, 20_000),
                    Long.MAX_VALUE);
        }
        if (random.nextInt(20) == 0) {
            transfer.expiresAtMicros = random.nextBoolean() ? 1 : Long.MAX_VALUE / 2;
        }
    }

    private void fillUpdate(Operation update, RandomGenerator random) {
        update.resetUpdate(0, 0, random.nextInt(ledgerCount), 0, Operation.UNCHANGED, Operation.UNCHANGED);
        if (random.nextInt(4) == 0) {
            update.account = sampleMaker(random);
            update.overdraftLimit = random.nextLong(20_000);
            update.state = Operation.UNCHANGED;
            return;
        }
        update.account = sampleEdgeAccount(random);
        update.overdraftLimit = random.nextBoolean() ? Operation.UNCHANGED : random.nextLong(100);
        // Only one account of each ledger can close, because closing is final.
        update.state = update.account == firstEdgeAccount + 2
                ? Operation.STATE_CLOSED
                : random.nextInt(5) == 0 ? Operation.STATE_FROZEN : Operation.STATE_OPEN;
        if (hasControls && update.state == Operation.STATE_FROZEN && random.nextBoolean()) {
            update.state = Operation.STATE_BLOCKED;
        }
    }

    /** The last of these accounts is never opened. */
    private long sampleEdgeAccount(RandomGenerator random) {
        return firstEdgeAccount + random.nextInt(EDGE_ACCOUNT_COUNT + 1);
    }

    private long sampleMaker(RandomGenerator random) {
        return population.getAccountNumber(random.nextInt(MAKER_COUNT));
    }
}
