package com.hexmoor.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and the recorded findings. With JAZZER_FUZZ=1 in the environment, it searches for new ones. */
class JsonFuzzTest {
    private static final String TRANSFER = """
            {"id":"6f1c2a9e-3b7d-4c55-9a01-5d2e8f7b1c44","legs":[{"ledger":"USD","account":1,"amount":"-5"}],
             "conditions":[{"ledger":"eur","account":2,"min_balance":1,"max_balance":2}],
             "reference":"a\\u00e9","expires_at":"2030-01-01T00:00:00.5+01:00","at_us":5}""";
    private static final List<Consumer<byte[]>> DOCUMENT_PARSERS = List.of(
            body -> OperationJson.parseTransfers(body, bytes -> {}),
            OperationJson::parseOpenings,
            body -> OperationJson.parseUpdate(body, "USD", 1),
            RequestJson::parseBalancesRequest,
            RequestJson::parseTokenRequest);

    static Stream<Arguments> createSeeds() {
        return Stream.of(
                        TRANSFER,
                        "{\"transfers\":[" + TRANSFER + "]}",
                        "{\"accounts\":[{\"ledger\":\"USD\",\"account\":1,\"opening_balance\":2}],\"min_position\":1}",
                        "{\"id\":1,\"overdraft_limit\":0,\"state\":\"frozen\"}",
                        "{\"principal\":\"a\",\"role\":\"read\",\"scope\":[{\"ledger\":\"USD\",\"last_account\":5}]}")
                .map(seed -> Arguments.of((Object) seed.getBytes(UTF_8)));
    }

    @MethodSource("createSeeds")
    @FuzzTest(maxDuration = "60s")
    void parsesOrRefusesAnyInput(byte[] input) throws IOException {
        if (input == null) {
            return;
        }
        for (Consumer<byte[]> parser : DOCUMENT_PARSERS) {
            try {
                parser.accept(input);
            } catch (HexmoorException e) {
                assertThat(e.getCode()).isEqualTo(ResultCode.INVALID_REQUEST);
            }
        }
        if (OperationJson.parseTransferLine(input, 0, input.length, true) instanceof ParsedOperation.Valid valid) {
            var bytes = new ByteArrayOutputStream();
            try (JsonOutput json = new JsonOutput(bytes)) {
                json.writeTransfer((Transfer) valid.operation());
            }
            assertThat(OperationJson.parseTransferLine(bytes.toByteArray(), 0, bytes.size(), false))
                    .isEqualTo(new ParsedOperation.Valid(valid.operation(), -1));
        }
    }
}
