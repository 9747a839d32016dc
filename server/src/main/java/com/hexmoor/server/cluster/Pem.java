package com.hexmoor.server.cluster;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and writes the PEM blocks of P-256 keys and their certificates. */
public final class Pem {
    private static final String CERTIFICATE = "CERTIFICATE";
    private static final String PRIVATE_KEY = "PRIVATE KEY";

    private Pem() {}

    public static X509Certificate readCertificate(Path file) {
        try {
            var encoded = new ByteArrayInputStream(readBlock(file, CERTIFICATE));
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has an invalid certificate: " + e.getMessage(), e);
        }
    }

    public static PrivateKey readPrivateKey(Path file) {
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(readBlock(file, PRIVATE_KEY)));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has an invalid private key", e);
        }
    }

    public static String encodeCertificate(byte[] encoded) {
        return encodeBlock(CERTIFICATE, encoded);
    }

    public static String encodePrivateKey(PrivateKey key) {
        return encodeBlock(PRIVATE_KEY, key.getEncoded());
    }

    private static String encodeBlock(String label, byte[] content) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    private static byte[] readBlock(Path file, String label) {
        try {
            Matcher block = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                    .matcher(Files.readString(file));
            if (!block.find()) {
                throw new IllegalArgumentException(file + " has no " + label + " block");
            }
            return Base64.getMimeDecoder().decode(block.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
