package com.hexmoor.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The contract of every kind of operation. A new kind does not compile here until it has a sample. */
class OperationKindTest {
    private static final LedgerCodes LEDGERS = new LedgerCodes(List.of("USD", "EUR", "GBP"));
    private static final String ID_HEX = "01000000000000000200000000000000";
    private static final String HOLD_HEX = "0101" + ID_HEX + "0200" + "0007098008" + "0900000000000000" + "0162";

    /** Stored records and released clients depend on encodedHex. */
    private record Sample(Operation operation, String encodedHex) {}

    private static Sample createSample(OperationKind kind) {
        var operation = new Operation();
        return switch (kind) {
            case TRANSFER ->
                new Sample(
                        operation
                                .resetTransfer(1, 2)
                                .addLeg(1, 7, -5)
                                .addLeg(1, 8, 5)
                                .addCondition(2, 9, 0, 3),
                        "01020102" + ID_HEX + "0201000709800801090006");
            case OPEN_ACCOUNT -> new Sample(operation.resetOpening(1, 7, 5, 3, Operation.STATE_FROZEN), "0201070a0301");
            case UPDATE_ACCOUNT ->
                new Sample(operation.resetUpdate(1, 2, 2, 8, 3, Operation.UNCHANGED), "0302" + ID_HEX + "080601");
            case CREATE_LEDGER -> new Sample(operation.resetLedgerCreation(0, "USD"), "040003555344");
            case HOLD -> new Sample(createHold(), "06" + HOLD_HEX);
            case POST_HOLD ->
                new Sample(createHold().convertToResolution(HoldState.POSTED, 12, 3), "07" + HOLD_HEX + "0c03");
            case VOID_HOLD ->
                new Sample(createHold().convertToResolution(HoldState.VOIDED, 12, 0), "08" + HOLD_HEX + "0c00");
            case EXPIRE_HOLD ->
                new Sample(createHold().convertToResolution(HoldState.EXPIRED, 12, 0), "09" + HOLD_HEX + "0c00");
        };
    }

    private static Operation createHold() {
        return new Operation()
                .resetTransfer(1, 2)
                .addLeg(1, 7, -5)
                .addLeg(1, 8, 5)
                .convertToHold(9, "b");
    }

    @ParameterizedTest
    @EnumSource
    void encodingIsStable(OperationKind kind) {
        Sample sample = createSample(kind);
        assertThat(sample.operation().type).isEqualTo(kind);
        assertThat(sample.operation().findInvalidValue()).isNull();
        assertThat(HexFormat.of().formatHex(encodeOperation(sample.operation())))
                .isEqualTo(sample.encodedHex());
    }

    @ParameterizedTest
    @EnumSource
    void decodingLeavesNoEffectOfThePreviousOperation(OperationKind kind) {
        Operation expected = createSample(kind).operation();
        byte[] bytes = encodeOperation(expected);
        for (OperationKind previousKind : OperationKind.values()) {
            Operation reused = createSample(previousKind).operation();
            var in = new ByteReader(bytes);
            OperationCodec.decode(in, reused);
            assertThat(in.hasRemaining()).isFalse();
            assertThat(listEffects(reused)).isEqualTo(listEffects(expected));
            assertThat(encodeOperation(reused)).isEqualTo(bytes);
        }
    }

    /** The engine and the queries rely on this; see {@link Effects}. */
    @ParameterizedTest
    @EnumSource
    void effectsAreOfExactlyOneGroup(OperationKind kind) {
        Operation operation = createSample(kind).operation();
        assertThat(List.of(
                        operation.checksBalances(),
                        operation.opensAccount(),
                        operation.updatesAccount(),
                        operation.createsLedger()))
                .containsOnlyOnce(true);
    }

    @ParameterizedTest
    @EnumSource
    void slicingFindsTheLedgersOfTheEffects(OperationKind kind) {
        Operation operation = createSample(kind).operation();
        var participants = new int[Operation.MAX_PARTICIPANTS];
        int count = OperationCodec.decodeParticipants(new ByteReader(encodeOperation(operation)), participants);
        assertThat(Arrays.copyOf(participants, count))
                .isNotEmpty()
                .isEqualTo(Arrays.copyOf(operation.participants, operation.participantCount));
    }

    @ParameterizedTest
    @EnumSource
    void everyTruncationIsMalformed(OperationKind kind) {
        byte[] bytes = encodeOperation(createSample(kind).operation());
        for (int length = 0; length < bytes.length; length++) {
            var in = new ByteReader(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> OperationCodec.decode(in, new Operation()))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @ParameterizedTest
    @EnumSource
    void valueTypeHasJsonAndCanBeSubmitted(OperationKind kind) throws IOException {
        Operation operation = createSample(kind).operation();
        LedgerOperation value = OperationMapper.createValue(operation, LEDGERS);
        var json = new ByteArrayOutputStream();
        try (var out = new JsonOutput(json)) {
            out.writeLogEntry(new LogEntry("admin", value, Result.fromOutcome(value.id(), Outcome.COMMITTED, 1, 0), 0));
        }
        assertThat(json.toString(StandardCharsets.UTF_8))
                .contains("\"type\":\"" + kind.name().toLowerCase(Locale.ROOT) + "\"");
        if (operation.getRequiredPrivilege() != Privilege.SYSTEM) {
            var submitted = new Operation();
            OperationMapper.fillOperation(value, LEDGERS, submitted);
            assertThat(encodeOperation(submitted)).isEqualTo(encodeOperation(operation));
            assertThat(OperationMapper.listLedgerCodes(value))
                    .hasSameElementsAs(Arrays.stream(operation.participants, 0, operation.participantCount)
                            .mapToObj(LEDGERS::getCode)
                            .toList());
        }
    }

    private static List<Object> listEffects(Operation operation) {
        return List.of(
                operation.type,
                operation.idHigh,
                operation.idLow,
                OperationCodec.getShape(operation),
                operation.participants[0],
                IntStream.range(0, operation.legCount)
                        .mapToObj(leg -> List.of(
                                operation.legLedgers[leg], operation.legAccounts[leg], operation.legAmounts[leg]))
                        .toList(),
                IntStream.range(0, operation.conditionCount)
                        .mapToObj(index -> List.of(
                                operation.conditionLedgers[index],
                                operation.conditionAccounts[index],
                                operation.conditionMinimums[index],
                                operation.conditionMaximums[index]))
                        .toList(),
                operation.administersAccount()
                        ? List.of(operation.account, operation.overdraftLimit, operation.state)
                        : List.of(),
                operation.opensAccount() ? operation.openingBalance : 0,
                operation.expiresAtMicros,
                operation.textLength == Operation.NO_REFERENCE ? List.of() : List.of(operation.getText()));
    }

    private static byte[] encodeOperation(Operation operation) {
        var out = new ByteWriter();
        OperationCodec.encode(operation, out);
        return out.toByteArray();
    }
}
