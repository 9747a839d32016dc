package com.hexmoor.migration;

import com.hexmoor.migration.legacy.LegacyCheckpoint;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import org.agrona.collections.LongHashSet;

/** Compares a replay with the outcome hash and the accounts that the earlier release computed and stored in its checkpoint. */
final class CheckpointComparison {
    private final LegacyCheckpoint checkpoint;
    private final int ledger;
    private final long firstUndecidedPosition;
    private final Operation operation = new Operation();

    /** The checkpoint has no final values for the accounts of its undecided operations. */
    private final LongHashSet skippedAccounts = new LongHashSet();

    /** The hash of the outcomes that were decided after the checkpoint. */
    private long lateOutcomeHash;

    /** In format version 1 an outcome has its own checksum, and is decided again if that fails. */
    private boolean hasLostOutcome;

    CheckpointComparison(LegacyCheckpoint checkpoint, int ledger) {
        this.checkpoint = checkpoint;
        this.ledger = ledger;
        firstUndecidedPosition =
                checkpoint.getUndecidedPositions().stream().findFirst().orElse(Long.MAX_VALUE);
    }

    /** Takes a record at or before the checkpoint's position, with its stored outcome. */
    void addRecord(HistoryRecord record) {
        boolean isListed = record.position >= firstUndecidedPosition
                && checkpoint.getUndecidedPositions().contains(record.position);
        if (record.outcome == Outcome.UNDECIDED) {
            hasLostOutcome |= !isListed;
            skipAccounts(record);
        } else if (isListed) {
            lateOutcomeHash += LegacyCheckpoint.hashOutcome(record.position, record.outcome);
            skipAccounts(record);
        }
    }

    /** Both arguments must be as of the checkpoint's position. outcomeHash covers every stored outcome. */
    void verifyState(long outcomeHash, ReplicaWriter writer) {
        long position = checkpoint.getCursor().position();
        if (!hasLostOutcome && outcomeHash - lateOutcomeHash != checkpoint.getOutcomeHash()) {
            throw new ReplayMismatchException(
                    "the history has other outcomes than its checkpoint at position=" + position);
        }
        var differingAccounts = new LongHashSet();
        checkpoint.visitAccounts(account -> {
            long number = account.number();
            if (writer.hasAccount(number, account.balance(), account.overdraftLimit(), account.state())
                    || skippedAccounts.contains(number)) {
                differingAccounts.remove(number);
            } else {
                differingAccounts.add(number);
            }
        });
        if (!differingAccounts.isEmpty()) {
            throw new ReplayMismatchException(
                    "the history and its checkpoint at position=%d differ in accountCount=%d, such as account=%d"
                            .formatted(
                                    position,
                                    differingAccounts.size(),
                                    differingAccounts.iterator().nextValue()));
        }
    }

    private void skipAccounts(HistoryRecord record) {
        record.decodeOperation(operation);
        if (operation.administersAccount()) {
            skippedAccounts.add(operation.account);
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                skippedAccounts.add(operation.legAccounts[leg]);
            }
        }
    }
}
