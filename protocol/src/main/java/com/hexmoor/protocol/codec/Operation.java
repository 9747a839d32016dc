package com.hexmoor.protocol.codec;

/**
 * A mutable, reusable view of one operation of the log. {@link OperationCodec} fills and encodes it. Ledgers are named
 * by their index in the cluster's ledger list.
 */
public final class Operation {
    public static final OperationKind TRANSFER = OperationKind.TRANSFER;
    public static final OperationKind OPEN_ACCOUNT = OperationKind.OPEN_ACCOUNT;
    public static final OperationKind UPDATE_ACCOUNT = OperationKind.UPDATE_ACCOUNT;
    public static final OperationKind CREATE_LEDGER = OperationKind.CREATE_LEDGER;

    public static final int STATE_OPEN = 0;
    public static final int STATE_FROZEN = 1;
    public static final int STATE_CLOSED = 2;

    /** In an update, the value of overdraftLimit or state that leaves the field as it is. */
    public static final int UNCHANGED = -1;

    public static final long NO_EXPIRY = Long.MAX_VALUE;
    public static final int NO_REFERENCE = -1;

    public static final int MAX_LEGS = 64;
    public static final int MAX_LEG_LEDGERS = 16;
    public static final int MAX_CONDITIONS = 16;
    public static final int MAX_PARTICIPANTS = MAX_LEG_LEDGERS + MAX_CONDITIONS;
    public static final int MAX_REFERENCE_BYTES = 140;

    public OperationKind type = TRANSFER;

    /** The distinct ledgers named, in order of first appearance. Decoding and encoding both set them. */
    public int participantCount;

    public final int[] participants = new int[MAX_LEGS + MAX_CONDITIONS];

    // TRANSFER and UPDATE_ACCOUNT
    public long idHigh;
    public long idLow;

    // TRANSFER
    public int legCount;
    public final int[] legLedgers = new int[MAX_LEGS];
    public final long[] legAccounts = new long[MAX_LEGS];
    public final long[] legAmounts = new long[MAX_LEGS];
    public int conditionCount;
    public final int[] conditionLedgers = new int[MAX_CONDITIONS];
    public final long[] conditionAccounts = new long[MAX_CONDITIONS];
    /** Long.MIN_VALUE where a condition has no minimum. */
    public final long[] conditionMinimums = new long[MAX_CONDITIONS];
    /** Long.MAX_VALUE where a condition has no maximum. */
    public final long[] conditionMaximums = new long[MAX_CONDITIONS];
    /** The transfer is expired when its batch's time is at or after this many microseconds since the epoch. */
    public long expiresAtMicros = NO_EXPIRY;

    /** UTF-8: the reference of a TRANSFER, or the ledger code of a CREATE_LEDGER. */
    public final byte[] text = new byte[MAX_REFERENCE_BYTES];

    public int textLength = NO_REFERENCE;

    // OPEN_ACCOUNT, UPDATE_ACCOUNT and CREATE_LEDGER
    public int ledger;
    public long account;
    public long openingBalance;
    public long overdraftLimit;
    public int state;

    /** Starts a transfer with no legs, conditions, reference or expiry. */
    public Operation resetTransfer(long newIdHigh, long newIdLow) {
        // A store of a reference marks the collector's card table, whose lines threads share.
        if (type != TRANSFER) {
            type = TRANSFER;
        }
        idHigh = newIdHigh;
        idLow = newIdLow;
        legCount = 0;
        conditionCount = 0;
        expiresAtMicros = NO_EXPIRY;
        textLength = NO_REFERENCE;
        return this;
    }

    public Operation addLeg(int legLedger, long legAccount, long amount) {
        legLedgers[legCount] = legLedger;
        legAccounts[legCount] = legAccount;
        legAmounts[legCount++] = amount;
        return this;
    }

    public Operation addCondition(int conditionLedger, long conditionAccount, long minimum, long maximum) {
        conditionLedgers[conditionCount] = conditionLedger;
        conditionAccounts[conditionCount] = conditionAccount;
        conditionMinimums[conditionCount] = minimum;
        conditionMaximums[conditionCount++] = maximum;
        return this;
    }

    /** Returns the index of participantLedger in participants, or -1. */
    public int findParticipant(int participantLedger) {
        for (int index = 0; index < participantCount; index++) {
            if (participants[index] == participantLedger) {
                return index;
            }
        }
        return -1;
    }

    /** Recomputes participants from the other fields. */
    public void collectParticipants() {
        participantCount = 0;
        if (type != TRANSFER) {
            addParticipant(ledger);
            return;
        }
        for (int index = 0; index < legCount; index++) {
            // A ledger's legs are usually adjacent.
            if (index == 0 || legLedgers[index] != legLedgers[index - 1]) {
                addParticipant(legLedgers[index]);
            }
        }
        for (int index = 0; index < conditionCount; index++) {
            addParticipant(conditionLedgers[index]);
        }
    }

    private void addParticipant(int participantLedger) {
        if (findParticipant(participantLedger) < 0) {
            participants[participantCount++] = participantLedger;
        }
    }
}
