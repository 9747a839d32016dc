package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an approval allows. Ledgers are named by their index.
 *
 * <pre>
 * terms: flags byte, string submitter, [id, unless the flag REUSABLE is set], long expiry, legs, conditions,
 *        [long until, string resolver, if the flag HAS_HOLD is set]
 * </pre>
 *
 * A further term takes a flag, and its fields follow the conditions. An unknown flag is an error, because an ignored term
 * could widen an approval.
 *
 * @param isReusable whether this is a standing quote, whose idHigh and idLow are 0
 */
public record Terms(
        String submitter,
        boolean isReusable,
        long idHigh,
        long idLow,
        long expiresAtMicros,
        List<NetAmount> legs,
        List<BalanceCondition> conditions,
        @Nullable HoldTerm hold) {
    private static final int HAS_HOLD = 0x02;

    /** Makes the approval serve only holds with this resolver, and a deadline through untilMicros. */
    public record HoldTerm(long untilMicros, String resolver) {}

    /** Creates terms that serve only transfers without a hold. */
    public Terms(
            String submitter,
            boolean isReusable,
            long idHigh,
            long idLow,
            long expiresAtMicros,
            List<NetAmount> legs,
            List<BalanceCondition> conditions) {
        this(submitter, isReusable, idHigh, idLow, expiresAtMicros, legs, conditions, null);
    }

    private static final int REUSABLE = 0x01;

    /** Fixed, so that an approval fits in {@link FrameLimits#MAX_APPROVAL_BYTES}. */
    public static final int MAX_LEGS = 64;

    /** The sum of a transfer's legs on one account. */
    public record NetAmount(int ledger, long account, long amount) {}

    /** A condition; Long.MIN_VALUE and Long.MAX_VALUE mean no bound. */
    public record BalanceCondition(int ledger, long account, long minimum, long maximum) {}

    public void encode(ByteWriter out) {
        out.writeByte((isReusable ? REUSABLE : 0) | (hold == null ? 0 : HAS_HOLD))
                .writeString(submitter);
        if (!isReusable) {
            out.writeLong(idHigh).writeLong(idLow);
        }
        out.writeLong(expiresAtMicros);
        Lists.encode(
                legs,
                out,
                leg -> out.writeVarint(leg.ledger).writeVarint(leg.account).writeSignedVarint(leg.amount));
        Lists.encode(
                conditions,
                out,
                condition -> out.writeVarint(condition.ledger)
                        .writeVarint(condition.account)
                        .writeSignedVarint(condition.minimum)
                        .writeSignedVarint(condition.maximum));
        if (hold != null) {
            out.writeLong(hold.untilMicros).writeString(hold.resolver);
        }
    }

    public static Terms decode(ByteReader in) {
        int flags = in.readByte();
        if ((flags & ~(REUSABLE | HAS_HOLD)) != 0) {
            throw new MalformedDataException("the terms have unknown flags=" + flags);
        }
        boolean isReusable = (flags & REUSABLE) != 0;
        return new Terms(
                in.readString(),
                isReusable,
                isReusable ? 0 : in.readLong(),
                isReusable ? 0 : in.readLong(),
                in.readLong(),
                Lists.decode(
                        in,
                        MAX_LEGS,
                        () -> new NetAmount(in.readVarintAsInt(), in.readVarint(), in.readSignedVarint())),
                Lists.decode(
                        in,
                        Operation.MAX_CONDITIONS,
                        () -> new BalanceCondition(
                                in.readVarintAsInt(), in.readVarint(), in.readSignedVarint(), in.readSignedVarint())),
                (flags & HAS_HOLD) == 0 ? null : new HoldTerm(in.readLong(), in.readString()));
    }
}
