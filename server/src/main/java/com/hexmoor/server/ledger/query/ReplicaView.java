package com.hexmoor.server.ledger.query;

import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.History;
import java.math.BigInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What queries need from a ledger replica. Methods and callbacks run on the node thread. */
public interface ReplicaView {
    int getLedger();

    History getHistory();

    /** Every operation through the returned position is in the history, before a mark. */
    long getExecutedPosition();

    /** Every operation through the returned position has had its outcome set in the history. */
    long getDecidedPosition();

    /** Returns whether the executed operation at position has yet to get its outcome. */
    boolean isUndecided(long position);

    /** See {@link com.hexmoor.server.ledger.ids.IdIndex#lookUp}. */
    void lookUpId(long principal, long idHigh, long idLow, BooleanSupplier isCancelled, LongConsumer onResult);

    long getAccountCount();

    /** Returns the heap that the replica's account captures may take together. */
    long getCaptureBytes();

    /**
     * Takes a capture at the current executed position without pausing execution. visitor sees each account once,
     * unordered and spread over time. The capture omits the effects of the operations that are undecided now, so onCaptured
     * waits for no outcome.
     */
    void captureAccounts(AccountVisitor visitor, Consumer<CaptureExtent> onCaptured);

    /** Like {@link #captureAccounts} for one account, at once. It takes time in proportion to the undecided operations. */
    CapturedBalance captureBalance(long account);

    /** Returns the sum of the opening balances at the executed position. */
    BigInteger getIssued();
}
