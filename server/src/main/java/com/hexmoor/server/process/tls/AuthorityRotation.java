package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the authority in three steps. After each, a node with the new files and one with the previous files accept each other.
 * The files alone determine the next step, so an interrupted step is repeated.
 */
public final class AuthorityRotation {
    /** The steps, in their order. */
    public enum Step {
        /** Appends a new authority to ca.pem. */
        ADD_AUTHORITY,
        /** Replaces every node key, and ca-key.pem. */
        ISSUE_KEYS,
        /** Leaves only the new authority in ca.pem. */
        REMOVE_AUTHORITY
    }

    private AuthorityRotation() {}

    public static Step findNextStep(ClusterFiles files) {
        if (Files.exists(files.getNextAuthorityKeyFile())) {
            return Step.ISSUE_KEYS;
        }
        boolean hasSeveral =
                Pem.readCertificates(files.getAuthorityCertificateFile()).size() > 1;
        // The new authority is appended, and its key is written after it.
        return hasSeveral && Files.exists(files.getAuthorityKeyFile()) && !isFirstAuthorityCurrent(files)
                ? Step.REMOVE_AUTHORITY
                : Step.ADD_AUTHORITY;
    }

    public static void runStep(Step step, ClusterFiles files, ClusterConfig cluster) throws IOException {
        switch (step) {
            case ADD_AUTHORITY -> {
                CertificateAuthority next = CertificateAuthority.generate(cluster.clusterId());
                var certificates = new ArrayList<>(Pem.readCertificates(files.getAuthorityCertificateFile()));
                certificates.add(next.getCertificate());
                CertificateAuthority.writeCertificates(files, certificates);
                next.writeKey(files.getNextAuthorityKeyFile());
            }
            case ISSUE_KEYS -> {
                CertificateAuthority.open(files, files.getNextAuthorityKeyFile())
                        .issueAllKeys(files, cluster);
                Files.move(
                        files.getNextAuthorityKeyFile(), files.getAuthorityKeyFile(), StandardCopyOption.ATOMIC_MOVE);
            }
            case REMOVE_AUTHORITY ->
                CertificateAuthority.writeCertificates(files, List.of(readCurrentCertificate(files)));
        }
    }

    private static boolean isFirstAuthorityCurrent(ClusterFiles files) {
        return readCurrentCertificate(files).equals(Pem.readCertificate(files.getAuthorityCertificateFile()));
    }

    private static X509Certificate readCurrentCertificate(ClusterFiles files) {
        return CertificateAuthority.open(files, files.getAuthorityKeyFile()).getCertificate();
    }
}
