package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import org.jspecify.annotations.Nullable;

/**
 * One answered read.
 *
 * @param seenPosition the highest position that any client had seen when the request was sent
 * @param isWitness whether the request names exactly the accounts of a witness group
 */
record Observation(long seenPosition, Request request, Reply reply, boolean isWitness) {
    /** The incoming amount of an account that was read over HTTP, which does not show it. */
    static final long UNKNOWN_INCOMING = -1;

    static boolean matchesAccount(SerialLedger.@Nullable Account expected, AccountRecord actual) {
        return expected != null
                && expected.equals(SerialLedger.Account.fromRecord(
                        actual.incoming() == UNKNOWN_INCOMING
                                ? actual.withHolds(actual.held(), expected.incoming())
                                : actual));
    }

    /** Returns the position that the reply reflects, or 0 for a failure. */
    long getPosition() {
        return switch (reply) {
            case Reply.Balances balances -> balances.position();
            case Reply.Totals totals -> totals.position();
            case Reply.Records records -> records.position();
            case Reply.Statement statement -> statement.position();
            case Reply.Accounts accounts -> accounts.position();
            default -> 0;
        };
    }
}
