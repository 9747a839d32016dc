package com.hexmoor.cli.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.json.ParsedOperation;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferLinesTest {
    private static final String TRANSFER = "{\"id\":7,\"reference\":\"rent\",\"legs\":["
            + "{\"ledger\":\"USD\",\"account\":1,\"amount\":-5},{\"ledger\":\"USD\",\"account\":2,\"amount\":5}]}";

    @Test
    void anyLineEndingWorksAndBlankLinesAreSkipped() throws IOException {
        assertThat(describeLines(TRANSFER + "\r\n\r\n  \n" + TRANSFER + "\r" + TRANSFER))
                .containsExactly("id 7 on line 1", "id 7 on line 4", "id 7 on line 5");
    }

    @Test
    void wrongLineIsRefusedAndTheNextIsRead(@TempDir Path directory) throws IOException {
        String text = String.join(
                "\n",
                TRANSFER.replace("-5", "-5.0"),
                "x".repeat(3 * TransferLines.MAX_LINE_CHARACTERS),
                TRANSFER.replace("rent", "r\u00E9nt"),
                TRANSFER);
        List<String> lines = describeLines(TextFiles.openReader(
                Files.writeString(directory.resolve("latin-1"), text, StandardCharsets.ISO_8859_1)));
        assertThat(lines).hasSize(4).endsWith("id 7 on line 4");
        assertThat(lines.get(0)).startsWith("line 1: legs[0].amount");
        assertThat(lines.get(1)).startsWith("line 2: exceeds");
        assertThat(lines.get(2)).startsWith("line 3: contains bytes that are not UTF-8");
    }

    @Test
    void replacementCharacterAndSurrogatePairAreValidText(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("utf-8"), TRANSFER.replace("rent", "\uFFFD\uD800\uDC00"));

        assertThat(describeLines(TextFiles.openReader(file))).containsExactly("id 7 on line 1");
    }

    @Test
    void jsonArrayIsRefusedWithTheExpectedFormat() throws IOException {
        assertThat(describeLines("[" + TRANSFER + "]"))
                .singleElement()
                .asString()
                .contains("expected JSON Lines");
    }

    private static List<String> describeLines(String text) throws IOException {
        return describeLines(new StringReader(text));
    }

    private static List<String> describeLines(Reader text) throws IOException {
        List<String> descriptions = new ArrayList<>();
        try (TransferLines lines = new TransferLines(text, false)) {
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
