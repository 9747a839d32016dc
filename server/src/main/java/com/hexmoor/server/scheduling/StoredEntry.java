package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** A reusable buffer for one {@link Entry} of a queue that {@link GraphCodec} has encoded. */
final class StoredEntry {
    long position;
    long delta;
    long amount;
    int rank;
    int code;
    long minimum;
    long maximum;
    boolean isUpdate;
    long overdraftLimit;
    int state;
    boolean hasReservedBounds;
    long lowestReservedAmount;
    long addedReservedAmount;

    @Nullable
    HoldChange holdChange;

    /** Returns false at the end of the queue, where only delta is set. */
    boolean readNext(ByteReader in) {
        position = in.readVarint();
        delta = in.readSignedVarint();
        if (position == 0) {
            return false;
        }
        amount = in.readSignedVarint();
        rank = in.readVarintAsInt();
        code = in.readByte();
        minimum = in.readSignedVarint();
        maximum = in.readSignedVarint();
        int flags = in.readByte();
        isUpdate = (flags & GraphCodec.IS_UPDATE) != 0;
        if (isUpdate) {
            overdraftLimit = in.readSignedVarint();
            state = (int) in.readSignedVarint();
        }
        hasReservedBounds = (flags & GraphCodec.HAS_RESERVED_BOUNDS) != 0;
        if (hasReservedBounds) {
            lowestReservedAmount = in.readSignedVarint();
            addedReservedAmount = in.readVarint();
        }
        holdChange = (flags & GraphCodec.HAS_HOLD_CHANGE) != 0 ? HoldChange.decode(in) : null;
        return true;
    }

    void setCheck(int newCode, long newMinimum, long newMaximum) {
        code = newCode;
        minimum = newMinimum;
        maximum = newMaximum;
    }

    /** Returns the terms of {@link UndecidedHash} for this check while it waits. */
    long hashWaitingCheck(long account, long decidedBalance, @Nullable ReservedBounds reserved) {
        return UndecidedHash.hashWaitingCheck(position, account, rank, code, decidedBalance, minimum, maximum)
                + UndecidedHash.hashReservedBounds(position, rank, reserved);
    }

    /** Returns the terms of {@link UndecidedHash} for what a commit does to account. */
    long hashEffects(long account) {
        return UndecidedHash.hashAmount(position, account, amount)
                + UndecidedHash.hashHoldChange(position, account, holdChange)
                + (isUpdate ? UndecidedHash.hashTerm(position, account, overdraftLimit, state) : 0);
    }
}
