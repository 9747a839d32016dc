package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.AccountRecord;
import java.math.BigInteger;

/** The stored account states from which a verification may start. Position 0 is the empty ledger. */
public interface CheckpointSource {
    interface AccountConsumer {
        void addAccount(AccountRecord account);
    }

    /** Returns the position of the ledger's last checkpoint at or before position. */
    long findAtOrBefore(String ledgerCode, long position);

    /** Passes each account of a checkpoint to consumer, and returns the sum of their opening balances. */
    BigInteger readAccounts(String ledgerCode, long position, AccountConsumer consumer);
}
