package com.hexmoor.testing.history;

import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.Balances;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.protocol.model.TransferId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one successful read returned. */
public sealed interface Observation {
    /** Returns the position that the read reflects, or 0 if its reply names none. */
    long position();

    /** The sequencer's commit position. */
    record PositionRead(long position) implements Observation {}

    /** The number of ledgers in the totals of all ledgers. */
    record LedgerCountRead(long position, int ledgerCount) implements Observation {}

    /** One snapshot of the accounts named by keys. */
    record BalanceRead(List<AccountKey> keys, Balances balances) implements Observation {
        @Override
        public long position() {
            return balances.position();
        }
    }

    /** A lookup by id; entry is null if it found nothing. */
    record LookupRead(
            String principal,
            String ledger,
            TransferId id,
            @Nullable LogEntry entry) implements Observation {
        @Override
        public long position() {
            return 0;
        }
    }

    /** A page of a ledger's accounts, from firstAccount on. */
    record AccountPageRead(String ledger, long firstAccount, AccountPage page) implements Observation {
        @Override
        public long position() {
            return page.position();
        }
    }

    /** One ledger's totals. */
    record TotalsRead(LedgerTotals totals) implements Observation {
        @Override
        public long position() {
            return totals.position();
        }
    }

    /** The first entries of an account's statement; all of them if isComplete. */
    record StatementRead(long position, AccountKey key, List<StatementEntry> entries, boolean isComplete)
            implements Observation {}

    /** A page of the published order. */
    record LogRead(long fromPosition, List<LogEntry> entries) implements Observation {
        @Override
        public long position() {
            return entries.isEmpty() ? 0 : entries.getLast().position();
        }
    }
}
