package com.hexmoor.protocol.model;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** The 128-bit id of a transfer or an account update. */
public record TransferId(long high, long low) {
    private static final int UUID_LENGTH = 36;
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,39}");

    public static TransferId of(long number) {
        if (number < 0) {
            throw new IllegalArgumentException("id=" + number + " is negative");
        }
        return new TransferId(0, number);
    }

    public static TransferId of(UUID uuid) {
        return new TransferId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }

    public static TransferId createRandom() {
        return of(UUID.randomUUID());
    }

    /** Parses a UUID in its 36-character form, or a decimal integer in [0, 2^128). */
    public static TransferId parse(String text) {
        if (isUuid(text)) {
            return of(UUID.fromString(text));
        }
        if (DECIMAL.matcher(text).matches()) {
            if (text.length() < 19) {
                return new TransferId(0, Long.parseLong(text));
            }
            BigInteger value = new BigInteger(text);
            if (value.bitLength() <= 128) {
                return new TransferId(value.shiftRight(64).longValue(), value.longValue());
            }
        }
        throw new IllegalArgumentException(
                "id must be a UUID or an integer from 0 to 2^128-1, but is " + Texts.quote(text));
    }

    /** UUID.fromString also accepts short, long and signed groups, which would alias distinct ids. */
    private static boolean isUuid(String text) {
        if (text.length() != UUID_LENGTH) {
            return false;
        }
        for (int index = 0; index < UUID_LENGTH; index++) {
            char character = text.charAt(index);
            boolean isSeparator = index == 8 || index == 13 || index == 18 || index == 23;
            if (isSeparator ? character != '-' : !HexFormat.isHexDigit(character)) {
                return false;
            }
        }
        return true;
    }

    /** Returns a decimal for an id below 2^64, and a UUID otherwise. */
    @Override
    public String toString() {
        return high == 0 ? Long.toUnsignedString(low) : new UUID(high, low).toString();
    }
}
