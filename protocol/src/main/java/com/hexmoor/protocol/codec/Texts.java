package com.hexmoor.protocol.codec;

/** Formatting of user input inside error messages. */
public final class Texts {
    private static final int MAX_QUOTED_CODE_POINTS = 48;

    private Texts() {}

    /** Returns text in single quotes, truncated and with control characters replaced, so that it stays one line. */
    public static String quote(String text) {
        StringBuilder quoted = new StringBuilder("'");
        text.codePoints()
                .limit(MAX_QUOTED_CODE_POINTS)
                .map(point ->
                        Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE ? '?' : point)
                .forEach(quoted::appendCodePoint);
        return quoted.append(quoted.length() - 1 < text.length() ? "...'" : "'").toString();
    }
}
