package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static com.hexmoor.server.gateway.Operations.createUpdate;
import static com.hexmoor.server.gateway.Operations.setReference;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.gateway.submission.OperationValidator;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class OperationValidatorTest {
    private static final long MAX = Long.MAX_VALUE;

    private final OperationValidator validator = new OperationValidator(
            IntStream.range(0, 40).mapToObj(index -> "L0" + index).toList());

    static Stream<Arguments> listDefects() {
        Operation closed = createOpening(USD, 1, 5);
        closed.state = Operation.STATE_CLOSED;
        Operation negativeLimit = createOpening(USD, 1, 5);
        negativeLimit.overdraftLimit = -1;
        Operation creation = createOpening(USD, 0, 0);
        creation.type = Operation.CREATE_LEDGER;
        return Stream.of(
                expectInvalid(createLegs(5), "legs has 1 elements"),
                expectInvalid(createLegs(0, 0), "legs[0].amount=0"),
                expectInvalid(createLegs(Long.MIN_VALUE, Long.MIN_VALUE), "legs[0].amount=-9223372036854775808"),
                expectInvalid(createTransfer(1, USD, 1, -2, 5), "legs[1].account=-2"),
                expectInvalid(createLegs(MAX, -MAX, -1).addLeg(USD, 0, 1), "net amount 9223372036854775808 on L00:0"),
                expectInvalid(createLegs(-MAX, MAX, 1).addLeg(USD, 0, -1), "net amount -9223372036854775808 on L00:0"),
                expectInvalid(createLegs(1, -1).addCondition(USD, 1, Long.MIN_VALUE, MAX), "conditions[0] needs"),
                expectInvalid(createLegs(1, -1).addCondition(USD, -1, 0, MAX), "conditions[0].account=-1"),
                expectInvalid(createSpread(17), "17 ledgers"),
                expectInvalid(setReference(createLegs(1, -1), new byte[] {'a', (byte) 0xC3}), "UTF-8"),
                expectInvalid(closed, "zero balance"),
                expectInvalid(negativeLimit, "overdraft_limit=-1"),
                expectInvalid(createOpening(USD, -1, 0), "account=-1"),
                expectInvalid(createUpdate(1, USD, 1, -2, Operation.UNCHANGED), "overdraft_limit=-2"),
                expectInvalid(createUpdate(1, USD, 1, 0, 3), "state=3"),
                Arguments.of(createLegs(5, -4), ErrorCode.UNBALANCED_LEGS, "L00 sum to 1"),
                Arguments.of(createLegs(MAX, MAX, 2), ErrorCode.UNBALANCED_LEGS, "sum to 18446744073709551616"),
                Arguments.of(createLegs(5).addLeg(EUR, 1, -5), ErrorCode.UNBALANCED_LEGS, "L00 sum to 5"),
                Arguments.of(createTransfer(1, 40, 1, 2, 5), ErrorCode.UNKNOWN_LEDGER, "index=40"),
                Arguments.of(createLegs(1, -1).addCondition(41, 1, 0, MAX), ErrorCode.UNKNOWN_LEDGER, "index=41"),
                Arguments.of(creation, ErrorCode.FORBIDDEN, "configuration"));
    }

    static Stream<Operation> listValidOperations() {
        return Stream.of(
                createLegs(MAX, MAX, -MAX, -MAX),
                createTransfer(1, USD, 7, 7, MAX).addLeg(USD, 7, MAX).addLeg(USD, 8, -MAX),
                createSpread(16).addCondition(30, 1, 0, MAX),
                setReference(createLegs(1, -1), "é".repeat(70).getBytes(StandardCharsets.UTF_8)),
                createOpening(USD, MAX, Long.MIN_VALUE),
                createUpdate(1, USD, 1, Operation.UNCHANGED, Operation.STATE_CLOSED));
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void refusesDefectWithItsCause(Operation operation, ErrorCode expectedCode, String expectedText) {
        Reply.Failure defect = validator.findDefect(operation);

        assertThat(defect.code()).isEqualTo(expectedCode);
        assertThat(defect.message()).contains(expectedText);
        assertThat(validator.findDefect(createLegs(1, -1)))
                .as("the next operation")
                .isNull();
    }

    @ParameterizedTest
    @MethodSource("listValidOperations")
    void acceptsOperationAtTheLimits(Operation operation) {
        assertThat(validator.findDefect(operation)).isNull();
    }

    private static Arguments expectInvalid(Operation operation, String expectedText) {
        return Arguments.of(operation, ErrorCode.INVALID_TRANSFER, expectedText);
    }

    /** Creates a transfer whose leg at each index is on the account with that number. */
    private static Operation createLegs(long... amounts) {
        Operation transfer = new Operation().resetTransfer(0, 1);
        for (int index = 0; index < amounts.length; index++) {
            transfer.addLeg(USD, index, amounts[index]);
        }
        return transfer;
    }

    private static Operation createSpread(int ledgerCount) {
        Operation transfer = createLegs();
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            transfer.addLeg(ledger, 1, -1).addLeg(ledger, 2, 1);
        }
        return transfer;
    }
}
