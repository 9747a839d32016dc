package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;

/** The answer to one {@link ResolutionItem}. */
public sealed interface ResolutionAnswer {
    /**
     * The hold has its final state, from the operation at position.
     *
     * @param isAsRequested whether that operation has the item's action and amount, and preceded the deadline
     * @param isDuplicate whether isAsRequested holds through an earlier submission
     */
    record Resolved(HoldState state, boolean isAsRequested, boolean isDuplicate, long position, long timeMillis)
            implements ResolutionAnswer {}

    /** The item may have been sequenced only if the code is TIMEOUT. */
    record Failed(Reply.Failure failure) implements ResolutionAnswer {}

    default void encode(ByteWriter out) {
        if (this instanceof Resolved resolved) {
            out.writeBoolean(true).writeByte(resolved.state.getWireValue());
            out.writeBoolean(resolved.isAsRequested).writeBoolean(resolved.isDuplicate);
            out.writeVarint(resolved.position).writeVarint(resolved.timeMillis);
        } else {
            ((Failed) this).failure.encodeBody(out.writeBoolean(false));
        }
    }

    static ResolutionAnswer decode(ByteReader in) {
        return in.readBoolean()
                ? new Resolved(
                        HoldState.decode(in), in.readBoolean(), in.readBoolean(), in.readVarint(), in.readVarint())
                : new Failed(Reply.Failure.decodeBody(in));
    }
}
