package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.NodeIdentity;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. It certifies nodes only; clients authenticate with tokens. */
public final class CertificateAuthority {
    /** Certificates are backdated so that a machine with a wrong clock still accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(366);

    private static final Duration VALIDITY = Duration.ofDays(3653);
    private static final String AUTHORITY_NAME = "Hexmoor authority";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterFiles files;
    private final UUID clusterId;
    private final PrivateKey key;

    /** Opens the authority that {@link #create} wrote. */
    public CertificateAuthority(ClusterFiles files, UUID clusterId) {
        this(files, clusterId, Pem.readPrivateKey(files.getAuthorityKeyFile()));
    }

    private CertificateAuthority(ClusterFiles files, UUID clusterId, PrivateKey key) {
        this.files = files;
        this.clusterId = clusterId;
        this.key = key;
    }

    public static CertificateAuthority create(ClusterFiles files, UUID clusterId) {
        try {
            KeyPair keys = generateKeys();
            var authority = new CertificateAuthority(files, clusterId, keys.getPrivate());
            var builder = authority.startCertificate(AUTHORITY_NAME, keys.getPublic());
            builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
            builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            builder.addExtension(Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(authority.getKeyId()));
            ClusterFiles.writeSecret(files.getAuthorityKeyFile(), Pem.encodePrivateKey(keys.getPrivate()));
            ClusterFiles.writePublic(files.getAuthorityCertificateFile(), authority.sign(builder));
            return authority;
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot create the certificate authority: " + e.getMessage(), e);
        }
    }

    /** Writes a new key for node, with a certificate for its id, this cluster and its host. */
    public void issueNodeKey(NodeConfig node) {
        try {
            KeyPair keys = generateKeys();
            var builder = startCertificate(node.id(), keys.getPublic());
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false));
            builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
            builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
            builder.addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(getKeyId()));
            builder.addExtension(Extension.subjectAlternativeName, false, listHostNames(node));
            ClusterFiles.writeSecret(
                    files.getNodeKeyFile(node.id()), Pem.encodePrivateKey(keys.getPrivate()) + sign(builder));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot issue a key for node " + node.id() + ": " + e.getMessage(), e);
        }
    }

    private static GeneralNames listHostNames(NodeConfig node) {
        Stream<String> hosts = node.isLoopback()
                ? Stream.of(node.host(), "localhost", Topology.LOOPBACK_HOST)
                : Stream.of(node.host());
        return new GeneralNames(hosts.distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private byte[] getKeyId() {
        return ByteBuffer.allocate(16)
                .putLong(clusterId.getMostSignificantBits())
                .putLong(clusterId.getLeastSignificantBits())
                .array();
    }

    private JcaX509v3CertificateBuilder startCertificate(String name, PublicKey publicKey) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                NodeIdentity.createSubject(clusterId, AUTHORITY_NAME),
                new BigInteger(120, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(VALIDITY)),
                NodeIdentity.createSubject(clusterId, name),
                publicKey);
    }

    private String sign(JcaX509v3CertificateBuilder builder) throws OperatorCreationException, IOException {
        return Pem.encodeCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                .getEncoded());
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }
}
