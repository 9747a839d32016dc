package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.NodeIdentity;
import com.hexmoor.server.cluster.Pem;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.security.auth.x500.X500Principal;

/** The content of a node's key file and of ca.pem. */
public record NodeKeys(PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities) {
    /** Throws IllegalArgumentException unless the certificate names node. */
    public static NodeKeys read(ClusterFiles files, ClusterConfig cluster, NodeConfig node) {
        Path keyFile = files.getNodeKeyFile(node.id());
        var keys = new NodeKeys(
                Pem.readPrivateKey(keyFile),
                Pem.readCertificate(keyFile),
                Pem.readCertificates(files.getAuthorityCertificateFile()));
        X500Principal subject = keys.certificate.getSubjectX500Principal();
        if (!node.equals(NodeIdentity.findNode(cluster, subject))) {
            throw new IllegalArgumentException(keyFile + " certifies " + subject + ", not node " + node.id()
                    + " of cluster " + cluster.clusterId());
        }
        return keys;
    }

    /** Throws IllegalArgumentException if peers with the same ca.pem would refuse these keys. It costs three signature operations. */
    void requireUsable() {
        if (!CertificateAuthority.isKeyPair(key, certificate.getPublicKey())) {
            throw new IllegalArgumentException("the node's certificate does not belong to its private key");
        }
        if (authorities.stream().noneMatch(this::isSignedBy)) {
            throw new IllegalArgumentException(
                    "ca.pem lacks the issuer of the node's certificate, " + certificate.getIssuerX500Principal());
        }
    }

    /** Returns the earlier of the certificate's expiry and its issuer's. */
    public Instant getExpiry() {
        return Stream.concat(
                        Stream.of(certificate),
                        authorities.stream()
                                .filter(authority -> authority
                                        .getSubjectX500Principal()
                                        .equals(certificate.getIssuerX500Principal())))
                .map(candidate -> candidate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Returns a checksum of all certificates, which shows whether a node has loaded the same files. */
    public String computeFingerprint() {
        var checksum = new CRC32C();
        checksum.update(certificate.getSignature());
        authorities.forEach(authority -> checksum.update(authority.getSignature()));
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }

    private boolean isSignedBy(X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
        }
    }
}
