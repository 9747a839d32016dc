package com.hexmoor.server.cluster.tokens;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Creates and hashes token secrets. A secret has 256 random bits, so an unsalted fast hash cannot be inverted. */
public final class TokenSecrets {
    private static final int SECRET_BYTES = 32;

    private TokenSecrets() {}

    /** Returns a new secret; outside the simulator, random must be cryptographically strong. */
    public static String createSecret(RandomGenerator random) {
        var bytes = new byte[SECRET_BYTES];
        random.nextBytes(bytes);
        return "hxm_" + HexFormat.of().formatHex(bytes);
    }

    /** Returns the hex SHA-256 of secret's UTF-8. */
    public static String hashSecret(String secret) {
        return HexFormat.of().formatHex(computeSha256(secret.getBytes(StandardCharsets.UTF_8)));
    }

    static byte[] computeSha256(byte[] input) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(input);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
