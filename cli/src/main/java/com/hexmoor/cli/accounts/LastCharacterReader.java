package com.hexmoor.cli.accounts;

import java.io.IOException;
import java.io.Reader;

/** Records whether the text that has been read ends with a line ending. */
final class LastCharacterReader extends Reader {
    private final Reader source;
    private char lastCharacter;

    LastCharacterReader(Reader source) {
        this.source = source;
    }

    boolean endsWithLineEnding() {
        return lastCharacter == '\n' || lastCharacter == '\r';
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = source.read(buffer, offset, length);
        if (count > 0) {
            lastCharacter = buffer[offset + count - 1];
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
