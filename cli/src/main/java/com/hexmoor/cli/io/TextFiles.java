package com.hexmoor.cli.io;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Opens the files that users name on the command line. */
public final class TextFiles {
    /** Replaces malformed bytes. Unlike U+FFFD, an unpaired surrogate cannot occur in valid input. */
    private static final String MALFORMED_MARKER = "\uD800";

    private TextFiles() {}

    /** Returns whether text, which a reader of this class returned, stands for any malformed bytes. */
    static boolean hasMalformedBytes(String text) {
        return text.contains(MALFORMED_MARKER)
                && !StandardCharsets.UTF_8.newEncoder().canEncode(text);
    }

    /** Opens file, or standard input for "-", as UTF-8 or as the encoding that its byte order mark names. */
    public static Reader openReader(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IOException(file + " is a directory");
        }
        InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file);
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = Charset.forName(Objects.requireNonNullElse(stream.getBOMCharsetName(), "UTF-8"));
        return new InputStreamReader(stream, new MarkingDecoder(charset, MALFORMED_MARKER));
    }
}
