package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.AccountRecord;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The accounts of one ledger in a {@link SerialExecutor}. */
public final class SerialLedger {
    /** An account's current values; state is one of Operation's STATE constants. */
    public record Account(long balance, long overdraftLimit, int state, long held, long incoming) {
        public Account(long balance, long overdraftLimit, int state) {
            this(balance, overdraftLimit, state, 0, 0);
        }

        public static Account fromRecord(AccountRecord account) {
            return new Account(
                    account.balance(), account.overdraftLimit(), account.state(), account.held(), account.incoming());
        }

        long getAvailable() {
            return balance - held;
        }

        /** Returns the balance if the open holds post all credits and no debit. */
        long getHighestBalance() {
            return balance + incoming;
        }
    }

    private record Reserved(long held, long incoming) {
        static final Reserved ZERO = new Reserved(0, 0);
    }

    // Field 0 of a record is its key.
    private static final int BALANCE = 1;
    private static final int OVERDRAFT_LIMIT = 2;
    private static final int STATE = 3;

    private final RecordTable accounts = new RecordTable(4);
    private final Map<Long, Reserved> reservedByAccount = new HashMap<>();
    private BigInteger issued = BigInteger.ZERO;

    public @Nullable Account findAccount(long number) {
        int record = accounts.findRecord(toKey(number));
        if (record == RecordTable.NOT_FOUND) {
            return null;
        }
        Reserved reserved =
                reservedByAccount.isEmpty() ? Reserved.ZERO : reservedByAccount.getOrDefault(number, Reserved.ZERO);
        return new Account(
                accounts.getField(record, BALANCE),
                accounts.getField(record, OVERDRAFT_LIMIT),
                (int) accounts.getField(record, STATE),
                reserved.held,
                reserved.incoming);
    }

    public int getAccountCount() {
        return accounts.getSize();
    }

    /** Returns the sum of the opening balances. */
    public BigInteger getIssued() {
        return issued;
    }

    /** Returns the sum of the balances. */
    public BigInteger computeTotal() {
        BigInteger[] total = {BigInteger.ZERO};
        accounts.forEachRecord(
                record -> total[0] = total[0].add(BigInteger.valueOf(accounts.getField(record, BALANCE))));
        return total[0];
    }

    /** Fills an empty ledger. */
    void loadCheckpoint(CheckpointSource checkpoints, String ledgerCode, long position) {
        issued = checkpoints.readAccounts(ledgerCode, position, account -> {
            addAccount(account.number(), account.balance(), account.overdraftLimit(), account.state());
            addToReserved(account.number(), account.held(), account.incoming());
        });
    }

    void openAccount(long number, long openingBalance, long overdraftLimit, int state) {
        addAccount(number, openingBalance, overdraftLimit, state);
        issued = issued.add(BigInteger.valueOf(openingBalance));
    }

    void setTerms(long number, long overdraftLimit, int state) {
        int record = accounts.findRecord(toKey(number));
        accounts.setField(record, OVERDRAFT_LIMIT, overdraftLimit);
        accounts.setField(record, STATE, state);
    }

    /** Adds with wraparound: only the sum of a transfer's legs on an account is known to fit in 64 bits. */
    void addToBalance(long number, long amount) {
        int record = accounts.findRecord(toKey(number));
        accounts.setField(record, BALANCE, accounts.getField(record, BALANCE) + amount);
    }

    void addToReserved(long number, long held, long incoming) {
        Reserved previous = reservedByAccount.getOrDefault(number, Reserved.ZERO);
        var sums = new Reserved(previous.held + held, previous.incoming + incoming);
        if (sums.equals(Reserved.ZERO)) {
            reservedByAccount.remove(number);
        } else {
            reservedByAccount.put(number, sums);
        }
    }

    void prefetchAccount(long number, Prefetcher prefetcher) {
        accounts.prefetchRecord(toKey(number), 2, prefetcher);
    }

    private void addAccount(long number, long balance, long overdraftLimit, int state) {
        accounts.setField(accounts.findOrInsertRecord(toKey(number)), BALANCE, balance);
        setTerms(number, overdraftLimit, state);
    }

    private static long toKey(long number) {
        return number | Long.MIN_VALUE;
    }
}
