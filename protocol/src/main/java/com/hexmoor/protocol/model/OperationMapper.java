package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.TransferDefinition;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Converts between the immutable value types and the reusable {@link Operation} of the binary encoding. */
public final class OperationMapper {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private OperationMapper() {}

    /**
     * Fills target from source. It checks only what the encoding cannot represent; the gateway checks the rest.
     *
     * @throws HexmoorException with invalid_transfer or unknown_ledger
     */
    public static void fillOperation(LedgerOperation source, LedgerCodes ledgers, Operation target) {
        if (source instanceof Transfer transfer) {
            fillTransfer(transfer, ledgers, target);
        } else if (source instanceof Hold hold) {
            HoldMapper.fillHold(hold, ledgers, target);
        } else if (source instanceof AccountOpening opening) {
            target.resetOpening(
                    ledgers.getIndex(opening.ledger()),
                    opening.account(),
                    opening.openingBalance(),
                    opening.overdraftLimit(),
                    opening.state().getNumber());
        } else if (source instanceof AccountUpdate update) {
            fillUpdate(update, ledgers, target);
        } else {
            throw createInvalid(
                    "a " + source.getClass().getSimpleName() + " appears only in the log and cannot be submitted");
        }
    }

    /** Returns the ledger codes that source names, as written and with repeats. */
    public static List<String> listLedgerCodes(LedgerOperation source) {
        if (source instanceof Transfer transfer) {
            List<String> codes = new ArrayList<>();
            transfer.legs().forEach(leg -> codes.add(leg.ledger()));
            transfer.conditions().forEach(condition -> codes.add(condition.ledger()));
            return codes;
        }
        if (source instanceof Hold hold) {
            return listLedgerCodes(hold.transfer());
        }
        if (source instanceof AccountOpening opening) {
            return List.of(opening.ledger());
        }
        return source instanceof AccountUpdate update ? List.of(update.ledger()) : List.of();
    }

    public static LedgerOperation createValue(Operation source, LedgerCodes ledgers) {
        return switch (source.type) {
            case TRANSFER -> createTransfer(source, ledgers);
            case OPEN_ACCOUNT ->
                new AccountOpening(
                        ledgers.getCode(source.ledger),
                        source.account,
                        source.openingBalance,
                        source.overdraftLimit,
                        AccountState.fromNumber(source.state));
            case UPDATE_ACCOUNT ->
                new AccountUpdate(
                        new TransferId(source.idHigh, source.idLow),
                        ledgers.getCode(source.ledger),
                        source.account,
                        source.overdraftLimit == Operation.UNCHANGED ? null : source.overdraftLimit,
                        source.state == Operation.UNCHANGED ? null : AccountState.fromNumber(source.state));
            case CREATE_LEDGER -> new LedgerCreation(source.getText());
            case HOLD -> HoldMapper.createHold(source, createTransfer(source, ledgers));
            case POST_HOLD, VOID_HOLD, EXPIRE_HOLD ->
                HoldMapper.createResolution(source, createTransfer(source, ledgers));
        };
    }

    private static void fillTransfer(Transfer transfer, LedgerCodes ledgers, Operation target) {
        checkCount("legs", transfer.legs().size(), Operation.MAX_WIDE_LEGS, "elements");
        if (transfer.legs().size() > Operation.MAX_LEGS
                && listLedgerCodes(transfer).stream()
                                .map(ledgers::getIndex)
                                .distinct()
                                .count()
                        > 1) {
            throw createInvalid(
                    TransferDefinition.describeWideLedgers(transfer.legs().size()));
        }
        checkCount("conditions", transfer.conditions().size(), Operation.MAX_CONDITIONS, "elements");
        target.resetTransfer(transfer.id().high(), transfer.id().low());
        for (Leg leg : transfer.legs()) {
            target.addLeg(ledgers.getIndex(leg.ledger()), leg.account(), leg.amount());
        }
        for (Condition condition : transfer.conditions()) {
            int ledger = ledgers.getIndex(condition.ledger());
            target.addCondition(ledger, condition.account(), condition.minBalance(), condition.maxBalance());
        }
        target.overridesState = transfer.override();
        ApprovalMapper.fillApprovals(transfer.approvals(), target);
        if (transfer.expiresAt() != null) {
            target.expiresAtMicros = convertToMicros(transfer.expiresAt());
        }
        if (transfer.reference() != null) {
            byte[] text = encodeText("reference", transfer.reference(), Operation.MAX_REFERENCE_BYTES);
            System.arraycopy(text, 0, target.text, 0, text.length);
            target.textLength = text.length;
        }
        if (transfer.data() != null) {
            target.setData(encodeText("data", transfer.data(), Operation.MAX_DATA_BYTES));
        }
    }

    private static byte[] encodeText(String field, String text, int maxBytes) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        checkCount(field, bytes.length, maxBytes, "bytes of UTF-8");
        if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
            throw createInvalid(field + " contains an unpaired surrogate");
        }
        return bytes;
    }

    private static void fillUpdate(AccountUpdate update, LedgerCodes ledgers, Operation target) {
        Long overdraftLimit = update.overdraftLimit();
        if (overdraftLimit != null && overdraftLimit < 0) {
            throw createInvalid("overdraft_limit=" + overdraftLimit + " is negative");
        }
        target.resetUpdate(
                update.id().high(),
                update.id().low(),
                ledgers.getIndex(update.ledger()),
                update.account(),
                overdraftLimit == null ? Operation.UNCHANGED : overdraftLimit,
                update.state() == null ? Operation.UNCHANGED : update.state().getNumber());
    }

    private static Transfer createTransfer(Operation source, LedgerCodes ledgers) {
        List<Leg> legs = new ArrayList<>(source.legCount);
        for (int index = 0; index < source.legCount; index++) {
            legs.add(new Leg(
                    ledgers.getCode(source.legLedgers[index]), source.legAccounts[index], source.legAmounts[index]));
        }
        List<Condition> conditions = new ArrayList<>(source.conditionCount);
        for (int index = 0; index < source.conditionCount; index++) {
            conditions.add(new Condition(
                    ledgers.getCode(source.conditionLedgers[index]),
                    source.conditionAccounts[index],
                    source.conditionMinimums[index],
                    source.conditionMaximums[index]));
        }
        return new Transfer(
                new TransferId(source.idHigh, source.idLow),
                legs,
                conditions,
                source.textLength == Operation.NO_REFERENCE ? null : source.getText(),
                source.expiresAtMicros == Operation.NO_EXPIRY
                        ? null
                        : Instant.EPOCH.plus(source.expiresAtMicros, ChronoUnit.MICROS),
                List.of(),
                source.hasData ? new String(source.data, StandardCharsets.UTF_8) : null,
                source.overridesState);
    }

    /** Rounds up, so that the comparison with a batch's time has the same answer as for the exact time. */
    static long convertToMicros(Instant time) {
        return convertToMicros("expires_at", time);
    }

    static long convertToMicros(String field, Instant time) {
        try {
            return Math.addExact(
                    Math.multiplyExact(time.getEpochSecond(), MICROS_PER_SECOND), (time.getNano() + 999) / 1000);
        } catch (ArithmeticException e) {
            throw createInvalid(field + "=" + time + " is out of range");
        }
    }

    static void checkCount(String field, int count, int maximum, String unit) {
        if (count > maximum) {
            throw createInvalid(field + " has " + count + " " + unit + "; the maximum is " + maximum);
        }
    }

    private static HexmoorException createInvalid(String message) {
        return new HexmoorException(ResultCode.INVALID_TRANSFER, message);
    }
}
