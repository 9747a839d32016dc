package com.hexmoor.server.messages;

import com.hexmoor.server.schema.HoldStatusProto;
import java.util.List;
import java.util.stream.Stream;

/**
 * What gateways must know about a ledger's open holds.
 *
 * @param firstDeadlineMicros the earliest deadline, or Long.MAX_VALUE
 * @param isFull whether every principal's holds are refused
 * @param refusedPrincipals the principals that have their share of the heap for open holds
 */
public record HoldStatus(long firstDeadlineMicros, boolean isFull, List<Long> refusedPrincipals) {
    public static final HoldStatus NONE = new HoldStatus(Long.MAX_VALUE, false, List.of());

    public boolean refusesPrincipal(long principal) {
        return isFull || refusedPrincipals.contains(principal);
    }

    /** Returns the earlier deadline and the refusals of both, because every replica must fit the holds. */
    public HoldStatus mergeWith(HoldStatus other) {
        if (equals(NONE) || equals(other)) {
            return other;
        }
        return new HoldStatus(
                Math.min(firstDeadlineMicros, other.firstDeadlineMicros),
                isFull || other.isFull,
                Stream.concat(refusedPrincipals.stream(), other.refusedPrincipals.stream())
                        .distinct()
                        .toList());
    }

    HoldStatusProto toProto() {
        return HoldStatusProto.newBuilder()
                .setFirstDeadlineMicros(firstDeadlineMicros)
                .setIsFull(isFull)
                .addAllRefusedPrincipals(refusedPrincipals)
                .build();
    }

    static HoldStatus fromProto(HoldStatusProto proto) {
        return new HoldStatus(proto.getFirstDeadlineMicros(), proto.getIsFull(), proto.getRefusedPrincipalsList());
    }
}
