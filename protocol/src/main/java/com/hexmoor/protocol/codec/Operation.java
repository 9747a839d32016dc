package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.effect.HoldEffect;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A mutable, reusable view of one operation of the log. {@link OperationCodec} fills and encodes it. Ledgers are named
 * by their index in the cluster's ledger list.
 */
public final class Operation extends Effects {
    public static final OperationKind TRANSFER = OperationKind.TRANSFER;
    public static final OperationKind OPEN_ACCOUNT = OperationKind.OPEN_ACCOUNT;
    public static final OperationKind UPDATE_ACCOUNT = OperationKind.UPDATE_ACCOUNT;
    public static final OperationKind CREATE_LEDGER = OperationKind.CREATE_LEDGER;

    private static final byte[] NO_BYTES = {};

    public static final int NO_REFERENCE = -1;
    public static final int MAX_REFERENCE_BYTES = 140;
    public static final int MAX_RESOLVER_BYTES = 64;

    public static final int MAX_DATA_BYTES = 1024;

    public OperationKind type = TRANSFER;

    /** UTF-8: the reference of a TRANSFER, or the ledger code of a CREATE_LEDGER. */
    public final byte[] text = new byte[MAX_REFERENCE_BYTES];

    public int textLength = NO_REFERENCE;

    /** The UTF-8 data of a TRANSFER, which is valid only if hasData. The array is never modified. */
    public byte[] data = NO_BYTES;

    public boolean hasData;

    /** The opaque approvals that a client sends after the operation. They are not part of its content. */
    public final byte[][] approvals = new byte[RecordPayload.MAX_APPROVERS][];

    public int approvalCount;

    /** The principal that may resolve the hold. In a HOLD, an empty name stands for the submitter. */
    public String resolver = "";

    private boolean isOverdue;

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
        hasData = false;
        overridesState = false;
        approvalCount = 0;
        return this;
    }

    public Operation setData(byte[] newData) {
        data = newData;
        hasData = true;
        return this;
    }

    public Operation addLeg(int legLedger, long legAccount, long amount) {
        if (legCount == legLedgers.length) {
            growLegs();
        }
        legLedgers[legCount] = legLedger;
        legAccounts[legCount] = legAccount;
        legAmounts[legCount++] = amount;
        return this;
    }

    private void growLegs() {
        legLedgers = Arrays.copyOf(legLedgers, MAX_WIDE_LEGS);
        legAccounts = Arrays.copyOf(legAccounts, MAX_WIDE_LEGS);
        legAmounts = Arrays.copyOf(legAmounts, MAX_WIDE_LEGS);
    }

    public Operation addCondition(int conditionLedger, long conditionAccount, long minimum, long maximum) {
        conditionLedgers[conditionCount] = conditionLedger;
        conditionAccounts[conditionCount] = conditionAccount;
        conditionMinimums[conditionCount] = minimum;
        conditionMaximums[conditionCount++] = maximum;
        return this;
    }

    /** Makes this the opening of an account. */
    public Operation resetOpening(int newLedger, long newAccount, long balance, long newOverdraftLimit, int newState) {
        resetUpdate(0, 0, newLedger, newAccount, newOverdraftLimit, newState);
        type = OPEN_ACCOUNT;
        openingBalance = balance;
        return this;
    }

    /** Makes this the update of an account. newOverdraftLimit and newState may be UNCHANGED. */
    public Operation resetUpdate(
            long newIdHigh, long newIdLow, int newLedger, long newAccount, long newOverdraftLimit, int newState) {
        resetTransfer(newIdHigh, newIdLow);
        type = UPDATE_ACCOUNT;
        ledger = newLedger;
        account = newAccount;
        overdraftLimit = newOverdraftLimit;
        state = newState;
        return this;
    }

    /** Makes this the creation of the ledger with index newLedger. */
    public Operation resetLedgerCreation(int newLedger, String code) {
        resetTransfer(0, 0);
        type = CREATE_LEDGER;
        ledger = newLedger;
        byte[] bytes = code.getBytes(StandardCharsets.UTF_8);
        System.arraycopy(bytes, 0, text, 0, bytes.length);
        textLength = bytes.length;
        return this;
    }

    /** Makes this transfer a hold of its legs. */
    public Operation convertToHold(long untilMicros, String newResolver) {
        type = OperationKind.HOLD;
        holdUntilMicros = untilMicros;
        resolver = newResolver;
        return this;
    }

    /**
     * Makes this hold, which committed at position, the resolution that requests requestedState.
     *
     * @param postedAmount 0 or the held amount to post all legs; equal effects must give equal content
     */
    public Operation convertToResolution(HoldState requestedState, long position, long postedAmount) {
        type = switch (requestedState) {
            case POSTED -> OperationKind.POST_HOLD;
            case VOIDED -> OperationKind.VOID_HOLD;
            case EXPIRED -> OperationKind.EXPIRE_HOLD;
            case HELD -> throw new IllegalArgumentException("requestedState=held is not a resolution");
        };
        holdPosition = position;
        boolean isWholeAmount =
                requestedState == HoldState.POSTED && legCount == 2 && postedAmount == Math.abs(legAmounts[0]);
        partialAmount = isWholeAmount ? 0 : postedAmount;
        conditionCount = 0;
        expiresAtMicros = NO_EXPIRY;
        approvalCount = 0;
        hasData = false;
        overridesState = false;
        isOverdue = false;
        return this;
    }

    /** Returns the state that this resolution gives its hold unless it is overdue. */
    public HoldState getRequestedState() {
        return ((ResolutionDefinition) type.definition).requestedState;
    }

    /** Must follow the decoding of a sequenced operation, because a resolution's effects depend on its batch's time. */
    public void applyBatchTime(long timeMillis) {
        isOverdue = timeMillis * 1000 >= holdUntilMicros;
    }

    /** Returns whether this is a resolution that was sequenced at or after the hold's deadline, and so executes as the expiry. */
    public boolean isOverdue() {
        return isOverdue && resolvesHold();
    }

    @Override
    public HoldEffect getHoldEffect() {
        // Transfers are nearly all operations, and need no virtual call.
        return type == TRANSFER ? HoldEffect.NONE : type.definition.getHoldEffect(this);
    }

    /** Decodes text, which must be present. */
    public String getText() {
        return new String(text, 0, textLength, StandardCharsets.UTF_8);
    }

    @Override
    public ClaimedKey getClaimedKey() {
        return type.definition.claimedKey;
    }

    @Override
    public boolean updatesAccount() {
        return type.definition.updatesAccount();
    }

    /** Returns whether the terms of an approval describe everything that this operation does to an account. */
    public boolean allowsApprovals() {
        return type == TRANSFER || type == OperationKind.HOLD;
    }

    public Privilege getRequiredPrivilege() {
        return type.definition.requiredPrivilege;
    }

    /** Describes the first value that this kind of operation does not allow, or returns null. */
    public @Nullable String findInvalidValue() {
        return type.definition.findInvalidValue(this);
    }
}
