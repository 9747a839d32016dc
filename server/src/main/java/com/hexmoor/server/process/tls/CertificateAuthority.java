package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.NodeIdentity;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. It certifies nodes only; clients authenticate with tokens. */
public final class CertificateAuthority {
    /** Certificates are backdated so that a machine with a wrong clock still accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(366);

    private static final Duration VALIDITY = Duration.ofDays(3653);

    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final PrivateKey key;
    private final X509Certificate certificate;

    private CertificateAuthority(PrivateKey key, X509Certificate certificate) {
        this.key = key;
        this.certificate = certificate;
    }

    /** Opens the authority of ca.pem whose key is in keyFile. */
    public static CertificateAuthority open(ClusterFiles files, Path keyFile) {
        PrivateKey key = Pem.readPrivateKey(keyFile);
        return Pem.readCertificates(files.getAuthorityCertificateFile()).stream()
                .filter(candidate -> isKeyPair(key, candidate.getPublicKey()))
                .map(match -> new CertificateAuthority(key, match))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        files.getAuthorityCertificateFile() + " has no certificate for the key in " + keyFile));
    }

    /** Writes a new authority as the only one. */
    public static CertificateAuthority create(ClusterFiles files, UUID clusterId) {
        CertificateAuthority authority = generate(clusterId);
        authority.writeKey(files.getAuthorityKeyFile());
        writeCertificates(files, List.of(authority.certificate));
        return authority;
    }

    /** Its subject and key identifier are unique, because OpenSSL tries only the first trusted certificate that matches an issuer. */
    static CertificateAuthority generate(UUID clusterId) {
        try {
            KeyPair keys = generateKeys();
            X500Principal subject = NodeIdentity.createSubject(
                    clusterId, "Hexmoor authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
            var builder = startCertificate(subject, subject, keys.getPublic());
            builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
            builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            builder.addExtension(
                    Extension.subjectKeyIdentifier,
                    false,
                    new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
            return new CertificateAuthority(keys.getPrivate(), sign(builder, keys.getPrivate()));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot create the certificate authority: " + e.getMessage(), e);
        }
    }

    X509Certificate getCertificate() {
        return certificate;
    }

    void writeKey(Path keyFile) {
        ClusterFiles.writeSecret(keyFile, Pem.encodePrivateKey(key));
    }

    static void writeCertificates(ClusterFiles files, List<X509Certificate> certificates) {
        ClusterFiles.writePublic(
                files.getAuthorityCertificateFile(),
                certificates.stream().map(Pem::encodeCertificate).collect(Collectors.joining()));
    }

    public void issueAllKeys(ClusterFiles files, ClusterConfig cluster) {
        cluster.findActiveNodes().parallelStream().forEach(node -> issueNodeKey(files, cluster, node));
    }

    /** Writes a new key for node, with a certificate for its id, its host and cluster. */
    public void issueNodeKey(ClusterFiles files, ClusterConfig cluster, NodeConfig node) {
        try {
            KeyPair keys = generateKeys();
            var builder = startCertificate(
                    certificate.getSubjectX500Principal(),
                    NodeIdentity.createSubject(cluster.clusterId(), node.id()),
                    keys.getPublic());
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false));
            builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
            builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    new AuthorityKeyIdentifier(new JcaX509ExtensionUtils()
                            .createAuthorityKeyIdentifier(certificate)
                            .getKeyIdentifierOctets()));
            builder.addExtension(Extension.subjectAlternativeName, false, listHostNames(cluster, node));
            ClusterFiles.writeSecret(
                    files.getNodeKeyFile(node.id()),
                    Pem.encodePrivateKey(keys.getPrivate()) + Pem.encodeCertificate(sign(builder, key)));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot issue a key for node " + node.id() + ": " + e.getMessage(), e);
        }
    }

    private static GeneralNames listHostNames(ClusterConfig cluster, NodeConfig node) {
        Stream<String> hosts = node.isLoopback()
                ? Stream.of(node.host(), "localhost", Topology.LOOPBACK_HOST)
                : Stream.of(node.host());
        // A spare keeps its key when it becomes a gateway.
        List<String> extraNames =
                node.role().hasClientPort() ? cluster.settings().getExtraNames() : List.of();
        return new GeneralNames(Stream.concat(hosts, extraNames.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(privateKey);
            byte[] signed = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signed);
        } catch (GeneralSecurityException otherAlgorithm) {
            return false;
        }
    }

    private static JcaX509v3CertificateBuilder startCertificate(
            X500Principal issuer, X500Principal subject, PublicKey publicKey) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(120, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(VALIDITY)),
                subject,
                publicKey);
    }

    private static X509Certificate sign(JcaX509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException, GeneralSecurityException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key)));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }
}
