package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.server.files.BitMixer;

/**
 * The start or the end of one account's part in a hold.
 *
 * @param netAmount the net of the hold's legs on the account; never 0
 * @param opens true for the hold, and false for its resolution
 * @param principal the submitter of the operation, which no outcome depends on
 */
public record HoldChange(long holdPosition, long untilMicros, long netAmount, boolean opens, long principal) {
    /** Returns the change to the account of leg by a hold or resolution that principal submitted at position. */
    public static HoldChange createForLeg(Effects operation, int leg, long position, long principal) {
        boolean opens = operation.getHoldEffect() == HoldEffect.RESERVE;
        return new HoldChange(
                opens ? position : operation.holdPosition,
                operation.holdUntilMicros,
                operation.sumAccountLegs(leg),
                opens,
                principal);
    }

    public static HoldChange decode(ByteReader in) {
        return new HoldChange(in.readVarint(), in.readLong(), in.readSignedVarint(), in.readBoolean(), in.readVarint());
    }

    public void encode(ByteWriter out) {
        out.writeVarint(holdPosition).writeLong(untilMicros).writeSignedVarint(netAmount);
        out.writeBoolean(opens).writeVarint(principal);
    }

    public long getHeldChange() {
        return netAmount < 0 ? getReservedChange() : 0;
    }

    public long getIncomingChange() {
        return netAmount > 0 ? getReservedChange() : 0;
    }

    /** Returns the change of the account's <i>reserved</i> amount, which is held plus incoming. */
    public long getReservedChange() {
        return opens ? Math.abs(netAmount) : -Math.abs(netAmount);
    }

    /** Returns a term that the opposite change to account cancels. */
    public long computeHash(long account) {
        return opens ? computePartHash(account) : -computePartHash(account);
    }

    /** Returns what identifies account's part in the hold. The hold's change and its resolution's have the same value. */
    public long computePartHash(long account) {
        return BitMixer.mix(BitMixer.mix(BitMixer.mix(BitMixer.mix(holdPosition) + account) + untilMicros) + netAmount);
    }
}
