package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.cli.io.TransferLines;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MalformedEncodingTest {
    @Test
    void unpairedSurrogateHidesNoLine(@TempDir Path directory) throws IOException {
        String text = "\uFEFF{\uD83D\n{}\n";
        ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * text.length());
        bytes.asCharBuffer().put(text);

        try (var lines = new TransferLines(
                TextFiles.openReader(Files.write(directory.resolve("utf-16"), bytes.array())), false)) {
            assertThat(lines.readTransfer()).isNotNull();
            assertThat(lines.readTransfer()).as("the second line").isNotNull();
        }
    }
}
