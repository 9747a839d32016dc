package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.TransferId;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Generates the operations of scratch traffic. The compiler omits each branch that has not run, and discards the compiled method
 * when real traffic takes it, so the mix includes the less common shapes and outcomes too.
 */
final class ScratchOperations {
    static final int ACCOUNTS_PER_LEDGER = 64;

    /** The first accounts of each ledger are busy and nearly empty, so that their checks wait for undecided transfers. */
    private static final int TIGHT_ACCOUNT_COUNT = 4;

    private static final long TIGHT_BALANCE = 1L << 24;
    private static final long AMPLE_BALANCE = 1L << 40;
    private static final long MISSING_ACCOUNT_OFFSET = 1L << 36;
    private static final int MAX_AMOUNT_BITS = 24;
    private static final int MAX_EXTRA_PAIR_COUNT = 8;
    private static final long FUTURE_MICROS = 4_000_000_000_000_000L;

    private ScratchOperations() {}

    static Operation fillOpening(Operation operation, int ledger, int accountIndex) {
        long balance = accountIndex < TIGHT_ACCOUNT_COUNT ? TIGHT_BALANCE : AMPLE_BALANCE;
        return operation.resetOpening(ledger, getAccountNumber(accountIndex), balance, 0, Operation.STATE_OPEN);
    }

    /** Fills operation with the transfer that transferNumber determines. */
    static void fillTransfer(Operation operation, long transferNumber, int ledgerCount) {
        var random = new SplittableRandom(transferNumber);
        TransferId id = random.nextBoolean()
                ? TransferId.ofTime(transferNumber, random.nextLong(), random.nextLong())
                : new TransferId(random.nextLong(), random.nextLong());
        operation.resetTransfer(id.high(), id.low());
        int firstLedger = random.nextInt(1 + random.nextInt(ledgerCount));
        int participantCount = random.nextInt(6) == 0 ? random.nextInt(2, ledgerCount + 1) : 1;
        for (int index = 0; index < participantCount; index++) {
            addLegs(operation, (firstLedger + index) % ledgerCount, random);
        }
        if (random.nextInt(16) == 0) {
            long minimum = random.nextInt(4) == 0 ? TIGHT_BALANCE : 0;
            long maximum = random.nextBoolean() ? Long.MAX_VALUE : 2 * AMPLE_BALANCE;
            operation.addCondition(
                    random.nextInt(ledgerCount), getAccountNumber(drawAccountIndex(random)), minimum, maximum);
        }
        if (random.nextInt(8) == 0) {
            operation.textLength = random.nextInt(1, Operation.MAX_REFERENCE_BYTES);
            Arrays.fill(operation.text, 0, operation.textLength, (byte) 'a');
        }
        if (random.nextInt(8) == 0) {
            operation.expiresAtMicros = random.nextInt(16) == 0 ? 1 : FUTURE_MICROS;
        }
    }

    /** Adds pairs of legs on distinct accounts: one, two as through settlement accounts, or rarely many. */
    private static void addLegs(Operation operation, int ledger, SplittableRandom random) {
        int pairCount = random.nextInt(64) == 0 ? 2 + random.nextInt(MAX_EXTRA_PAIR_COUNT) : 1 + random.nextInt(4) / 3;
        int firstPayer = drawAccountIndex(random);
        for (int pair = 0; pair < pairCount; pair++) {
            int payer = (firstPayer + 2 * pair) % ACCOUNTS_PER_LEDGER;
            boolean isPayeeMissing = random.nextInt(200) == 0;
            long amount = random.nextInt(100) == 0 ? 2 * AMPLE_BALANCE : 1L << random.nextInt(MAX_AMOUNT_BITS);
            operation
                    .addLeg(ledger, getAccountNumber(payer), -amount)
                    .addLeg(
                            ledger,
                            getAccountNumber(payer ^ 1) + (isPayeeMissing ? MISSING_ACCOUNT_OFFSET : 0),
                            amount);
        }
    }

    private static int drawAccountIndex(SplittableRandom random) {
        return random.nextInt(random.nextInt(4) == 0 ? TIGHT_ACCOUNT_COUNT : ACCOUNTS_PER_LEDGER);
    }

    /** The numbers have varints of one to five bytes. */
    private static long getAccountNumber(int index) {
        return (1L << (index / 2)) + index;
    }
}
