package com.hexmoor.server.messages;

import com.hexmoor.server.schema.HeapAllowanceProto;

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

    public HeapAllowanceProto toProto() {
        return HeapAllowanceProto.newBuilder()
                .setPosition(position)
                .setByteCount(byteCount)
                .setHasUndecided(hasUndecided)
                .build();
    }

    public static HeapAllowance fromProto(HeapAllowanceProto proto) {
        return new HeapAllowance(proto.getPosition(), proto.getByteCount(), proto.getHasUndecided());
    }
}
