package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The heap in which a replica could keep the operations after position, if all of them had to wait.
 *
 * @param hasUndecided whether an operation through position is undecided
 */
public record HeapAllowance(long position, long byteCount, boolean hasUndecided) {

    /** Stands for a replica or relay that reports no allowance. */
    public static final HeapAllowance UNKNOWN = new HeapAllowance(0, Long.MAX_VALUE, false);

    public boolean isKnown() {
        return byteCount != Long.MAX_VALUE;
    }

    public void encode(ByteWriter out) {
        out.writeVarint(position).writeVarint(byteCount).writeBoolean(hasUndecided);
    }

    public static HeapAllowance decode(ByteReader in) {
        return new HeapAllowance(in.readVarint(), in.readVarint(), in.readBoolean());
    }
}
