package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Texts;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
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

    /**
     * Returns a new UUID of version 7, which starts with the current time. Prefer it to {@link #createRandom}: ledgers
     * check ordered ids at a cost that does not grow with their history.
     */
    public static TransferId create() {
        TransferId random = createRandom();
        return ofTime(System.currentTimeMillis(), random.high, random.low);
    }

    /** Returns the UUID of version 7 for epochMillis, the low 12 bits of randomHigh and the low 62 of randomLow. */
    public static TransferId ofTime(long epochMillis, long randomHigh, long randomLow) {
        if (epochMillis >>> 48 != 0) {
            throw new IllegalArgumentException("epochMillis=" + epochMillis + " is outside [0, 2^48)");
        }
        return new TransferId(epochMillis << 16 | 0x7000 | (randomHigh & 0xFFF), Long.MIN_VALUE | randomLow << 2 >>> 2);
    }

    /**
     * Returns the ordered id of a payment that was created at creationTime and has a random uuid, such as an ISO 20022 UETR.
     * A retry must pass the same two values. docs/ids.md specifies the result for other languages.
     */
    public static TransferId derive(Instant creationTime, UUID uuid) {
        byte[] input = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits())
                .array();
        try {
            ByteBuffer digest =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(input));
            return ofTime(creationTime.toEpochMilli(), digest.getLong(), digest.getLong());
        } catch (NoSuchAlgorithmException cause) {
            throw new IllegalStateException("the JDK lacks SHA-256", cause);
        }
    }

    /** Returns a new UUID of version 4. */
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
