package com.hexmoor.server.messages;

import com.hexmoor.server.schema.HoldStatusProto;
import java.util.List;
import java.util.stream.Stream;

/**
 * What gateways must know about a ledger's open holds.
 *
 * @param firstDeadlineMicros the earliest deadline, or Long.MAX_VALUE
 * @param freePartCount how many more accounts of holds fit the heap for open holds; at 0, every principal's holds are refused
 * @param refusedPrincipals the principals that have their share of the heap for open holds
 */
public record HoldStatus(long firstDeadlineMicros, long freePartCount, List<Long> refusedPrincipals) {
    /** The status before any report. */
    public static final HoldStatus NONE = new HoldStatus(Long.MAX_VALUE, Long.MAX_VALUE, List.of());

    public boolean refusesPrincipal(long principal) {
        return freePartCount == 0 || refusedPrincipals.contains(principal);
    }

    /** Returns the earlier deadline and the refusals of both, because every replica must fit the holds. */
    public HoldStatus mergeWith(HoldStatus other) {
        if (equals(NONE)) {
            return other;
        }
        return new HoldStatus(
                Math.min(firstDeadlineMicros, other.firstDeadlineMicros),
                Math.min(freePartCount, other.freePartCount),
                refusedPrincipals.equals(other.refusedPrincipals)
                        ? refusedPrincipals
                        : Stream.concat(refusedPrincipals.stream(), other.refusedPrincipals.stream())
                                .distinct()
                                .toList());
    }

    HoldStatusProto toProto() {
        return HoldStatusProto.newBuilder()
                .setFirstDeadlineMicros(firstDeadlineMicros == Long.MAX_VALUE ? 0 : firstDeadlineMicros)
                .setFreePartCount(freePartCount)
                .addAllRefusedPrincipals(refusedPrincipals)
                .build();
    }

    static HoldStatus fromProto(HoldStatusProto proto) {
        return new HoldStatus(
                proto.getFirstDeadlineMicros() == 0 ? Long.MAX_VALUE : proto.getFirstDeadlineMicros(),
                proto.getFreePartCount(),
                proto.getRefusedPrincipalsList());
    }
}
