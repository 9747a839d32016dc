package com.hexmoor.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.ErrorCode;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class OperationMapperTest {
    private static final LedgerCodes LEDGERS = new LedgerCodes(List.of("USD", "EUR"));
    private static final Transfer TRANSFER = Transfer.of(TransferId.of(1), "eur", 1, Long.MAX_VALUE, 5);

    static Stream<LedgerOperation> createOperations() {
        return Stream.of(
                TRANSFER,
                TRANSFER.withReference("")
                        .withExpiry(Instant.parse("9999-12-31T23:59:59.999999Z"))
                        .withConditions(
                                Condition.requireMinBalance("USD", 9, -3), Condition.requireMaxBalance("EUR", 0, 0)),
                TRANSFER.withReference("é".repeat(70)).withExpiry(Instant.parse("0001-01-01T00:00:00.000001Z")),
                new AccountOpening("USD", 7, Long.MIN_VALUE, Long.MAX_VALUE, AccountState.FROZEN),
                new AccountUpdate(TransferId.of(2), "EUR", 7, 0L, null),
                new AccountUpdate(TransferId.of(2), "EUR", 7, null, AccountState.CLOSED));
    }

    @ParameterizedTest
    @MethodSource("createOperations")
    void preservesValueThroughEncoding(LedgerOperation operation) {
        assertThat(encodeAndDecode(operation)).isEqualTo(operation);
    }

    @Test
    void refusesWhatEncodingCannotRepresent() {
        assertThatThrownBy(() -> encodeAndDecode(TRANSFER.withReference("é".repeat(71))))
                .hasMessageContaining("reference has 142 bytes");
        assertThatThrownBy(() -> encodeAndDecode(TRANSFER.withReference("\uD800")))
                .hasMessageContaining("surrogate");
        assertThatThrownBy(() -> encodeAndDecode(TRANSFER.withExpiry(Instant.MAX)))
                .hasMessageContaining("expires_at");
        assertThatThrownBy(() -> encodeAndDecode(new AccountUpdate(TransferId.of(2), "USD", 7, -1L, null)))
                .hasMessageContaining("overdraft_limit");
        assertThatThrownBy(() -> encodeAndDecode(new AccountOpening("u\u017Fd", 7, 0, 0)))
                .hasMessageContaining("does not exist");
    }

    @ParameterizedTest
    @EnumSource
    void mapsEveryErrorCode(ErrorCode code) {
        assertThat(ResultCode.fromError(code).isRetryable()).isEqualTo(code.isRetryable());
    }

    private static LedgerOperation encodeAndDecode(LedgerOperation value) {
        Operation operation = new Operation();
        OperationMapper.fillOperation(value, LEDGERS, operation);
        ByteWriter out = new ByteWriter();
        OperationCodec.encode(operation, out);
        Operation decoded = new Operation();
        OperationCodec.decode(new ByteReader(out.toByteArray()), decoded);
        return OperationMapper.createValue(decoded, LEDGERS);
    }
}
