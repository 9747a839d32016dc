package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.HoldDetails;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts holds and their resolutions between the value types and the binary protocol. */
public final class HoldMapper {

    private HoldMapper() {}

    /** Fills target with the record of a log entry. A client cannot submit it. */
    public static void fillResolution(HoldResolution source, LedgerCodes ledgers, Operation target) {
        fillHold(source.hold(), ledgers, target);

        target.convertToResolution(source.requestedState(), source.holdPosition(), source.partialAmount());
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
                transfer, convertToInstant(source.holdUntilMicros), source.resolver.isEmpty() ? null : source.resolver);
    }

    static HoldResolution createResolution(Operation source, Transfer transfer) {
        return new HoldResolution(
                createHold(source, transfer),
                source.holdPosition,
                source.getRequestedState(),
                source.partialAmount,
                source.isOverdue());
    }

    /** Converts source, or throws {@link HexmoorException} with unknown_ledger or invalid_transfer. */
    public static ResolutionItem createItem(Resolution source, LedgerCodes ledgers) {
        if (source.amount() < 0) {
            throw new HexmoorException(ResultCode.INVALID_TRANSFER, "amount=" + source.amount() + " is negative");
        }
        return new ResolutionItem(
                ledgers.getIndex(source.ledger()),
                source.hold(),
                source.transferId().high(),
                source.transferId().low(),
                source.action() == Resolution.Action.POST,
                source.amount());
    }

    public static ResolutionResult createResult(TransferId id, ResolutionAnswer answer) {
        if (answer instanceof ResolutionAnswer.Resolved resolved) {
            ResultCode code = resolved.isAsRequested() ? ResultCode.COMMITTED : ResultCode.HOLD_RESOLVED;
            return new ResolutionResult(
                    new Result(
                            id,
                            code,
                            resolved.position(),
                            Instant.ofEpochMilli(resolved.timeMillis()),
                            -1,
                            -1,
                            resolved.isDuplicate(),
                            null),
                    resolved.state());
        }
        Reply.Failure failure = ((ResolutionAnswer.Failed) answer).failure();
        return new ResolutionResult(
                Result.fromFailure(id, ResultCode.fromError(failure.code()), failure.message()), null);
    }

    public static HoldInfo createInfo(long holdPosition, Reply.Hold reply, LedgerCodes ledgers) {
        HoldDetails hold = reply.details();
        return new HoldInfo(
                reply.position(),
                holdPosition,
                new TransferId(hold.idHigh(), hold.idLow()),
                hold.principal(),
                hold.resolver(),
                convertToInstant(hold.untilMicros()),
                hold.legs().stream()
                        .map(leg -> new Leg(ledgers.getCode(leg.ledger()), leg.account(), leg.amount()))
                        .toList(),
                hold.state(),
                hold.resolutionPosition(),
                hold.partialAmount());
    }

    public static HoldPage createPage(Reply.Holds reply) {
        return new HoldPage(
                reply.position(),
                reply.parts().stream()
                        .map(part -> new HoldPage.Entry(
                                part.holdPosition(), convertToInstant(part.untilMicros()), part.amount()))
                        .toList(),
                reply.hasMore());
    }

    private static Instant convertToInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
