package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.frame.HoldState;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The part of {@link OperationMapper} for holds and their resolutions. */
public final class HoldMapper {

    private HoldMapper() {}

    /** Fills target with the record of a log entry. A client cannot submit it. */
    public static void fillResolution(HoldResolution source, LedgerCodes ledgers, Operation target) {
        fillHold(source.hold(), ledgers, target);
        OperationKind kind = switch (source.requestedState()) {
            case POSTED -> OperationKind.POST_HOLD;
            case VOIDED -> OperationKind.VOID_HOLD;
            case EXPIRED -> OperationKind.EXPIRE_HOLD;
            case HELD -> throw new IllegalArgumentException("requestedState=held is not a resolution");
        };
        target.convertToResolution(kind, source.holdPosition(), source.partialAmount());
    }

    static void fillHold(Hold source, LedgerCodes ledgers, Operation target) {
        OperationMapper.fillOperation(source.transfer(), ledgers, target);
        String resolver = source.resolver();
        if (resolver != null
                && (resolver.isEmpty()
                        || resolver.getBytes(StandardCharsets.UTF_8).length > Operation.MAX_RESOLVER_BYTES)) {
            throw new HexmoorException(
                    ResultCode.INVALID_TRANSFER,
                    "hold.resolver must have 1 to " + Operation.MAX_RESOLVER_BYTES + " bytes");
        }
        target.convertToHold(
                OperationMapper.convertToMicros("hold.until", source.until()), resolver == null ? "" : resolver);
    }

    static Hold createHold(Operation source, Transfer transfer) {
        return new Hold(
                transfer,
                Instant.EPOCH.plus(source.holdUntilMicros, ChronoUnit.MICROS),
                source.resolver.isEmpty() ? null : source.resolver);
    }

    static HoldResolution createResolution(Operation source, Transfer transfer, HoldState requestedState) {
        return new HoldResolution(
                createHold(source, transfer),
                source.holdPosition,
                requestedState,
                source.partialAmount,
                source.isOverdue());
    }
}
