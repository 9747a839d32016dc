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
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and writes the PEM blocks of P-256 keys and their certificates. */
public final class Pem {
    private static final String CERTIFICATE = "CERTIFICATE";
    private static final String PRIVATE_KEY = "PRIVATE KEY";

    private Pem() {}

    /** Returns the first certificate of file. */
    public static X509Certificate readCertificate(Path file) {
        return readCertificates(file).getFirst();
    }

    public static List<X509Certificate> readCertificates(Path file) {
        try {
            var certificates = new ArrayList<X509Certificate>();
            for (byte[] block : readBlocks(file, CERTIFICATE)) {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
            return certificates;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has an invalid certificate: " + e.getMessage(), e);
        }
    }

    public static PrivateKey readPrivateKey(Path file) {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            readBlocks(file, PRIVATE_KEY).getFirst()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " has an invalid private key", e);
        }
    }

    public static String encodeCertificate(X509Certificate certificate) {
        try {
            return encodeBlock(CERTIFICATE, certificate.getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot encode the certificate: " + e.getMessage(), e);
        }
    }

    public static String encodePrivateKey(PrivateKey key) {
        return encodeBlock(PRIVATE_KEY, key.getEncoded());
    }

    private static String encodeBlock(String label, byte[] content) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    private static List<byte[]> readBlocks(Path file, String label) {
        try {
            List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                    .matcher(Files.readString(file))
                    .results()
                    .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                    .toList();
            if (blocks.isEmpty()) {
                throw new IllegalArgumentException(file + " has no " + label + " block");
            }
            return blocks;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
