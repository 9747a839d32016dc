package com.hexmoor.cli.io;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;

/**
 * Replaces malformed UTF-8 or UTF-16 with a marker. The JDK counts the valid code unit after an unpaired high surrogate as malformed
 * too, which would drop a line feed or a separator.
 */
final class MarkingDecoder extends CharsetDecoder {
    /** No malformed sequence of UTF-8 is this long. */
    private static final int SURROGATE_PAIR_BYTES = 2 * Character.BYTES;

    private final CharsetDecoder delegate;

    MarkingDecoder(Charset charset, String marker) {
        super(charset, 1, 1);
        delegate = charset.newDecoder();
        onMalformedInput(CodingErrorAction.REPLACE).replaceWith(marker);
    }

    @Override
    protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
        CoderResult result = delegate.decode(in, out, false);
        return result.isMalformed() && result.length() == SURROGATE_PAIR_BYTES
                ? CoderResult.malformedForLength(Character.BYTES)
                : result;
    }
}
