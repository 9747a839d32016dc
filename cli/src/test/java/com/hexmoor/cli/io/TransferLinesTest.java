package com.hexmoor.cli.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.json.ParsedOperation;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferLinesTest {
    private static final String TRANSFER = "{\"id\":7,\"reference\":\"rent\",\"legs\":["
            + "{\"ledger\":\"USD\",\"account\":1,\"amount\":-5},{\"ledger\":\"USD\",\"account\":2,\"amount\":5}]}";

    @Test
    void anyLineEndingWorksAndBlankLinesAreSkipped() throws IOException {
        assertThat(describeLines(TRANSFER + "\r\n\r\n  \n" + TRANSFER + "\r" + TRANSFER))
                .containsExactly("id 7 on line 1", "id 7 on line 4", "id 7 on line 5");
    }

    @Test
    void wrongLineIsRefusedAndTheNextIsRead() throws IOException {
        List<String> lines = describeLines(String.join(
                "\n",
                TRANSFER.replace("-5", "-5.0"),
                "x".repeat(3 * TransferLines.MAX_LINE_CHARACTERS),
                TRANSFER.replace("rent", "r\uFFFDnt"),
                TRANSFER));
        assertThat(lines).hasSize(4).endsWith("id 7 on line 4");
        assertThat(lines.get(0)).startsWith("line 1: legs[0].amount");
        assertThat(lines.get(1)).startsWith("line 2: exceeds");
        assertThat(lines.get(2)).startsWith("line 3: contains bytes that are not UTF-8");
    }

    @Test
    void jsonArrayIsRefusedWithTheExpectedFormat() throws IOException {
        assertThat(describeLines("[" + TRANSFER + "]"))
                .singleElement()
                .asString()
                .contains("expected JSON Lines");
    }

    private static List<String> describeLines(String text) throws IOException {
        List<String> descriptions = new ArrayList<>();
        try (TransferLines lines = new TransferLines(new StringReader(text), false)) {
            for (ParsedOperation line = lines.readTransfer(); line != null; line = lines.readTransfer()) {
                descriptions.add(
                        switch (line) {
                            case ParsedOperation.Valid valid ->
                                "id " + valid.operation().id() + " on line " + lines.getLineNumber();
                            case ParsedOperation.Refused refused ->
                                String.valueOf(refused.result().message());
                        });
            }
        }
        return descriptions;
    }
}
