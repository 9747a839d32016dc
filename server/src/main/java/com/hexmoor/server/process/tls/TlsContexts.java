package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.NodeIdentity;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLException;

/**
 * A node's TLS 1.3 contexts. Between nodes both sides present a certificate of the cluster's authority, and the link
 * handlers check its subject in place of a host name. expiry is the earlier of that certificate's and the authority's.
 */
public record TlsContexts(SslContext toNodes, SslContext fromNodes, SslContext fromClients, Instant expiry) {
    /** Returns BoringSSL where it is available; journal/transport.md compares the providers. */
    public static SslProvider selectProvider(Settings settings) {
        boolean prefersJdk = settings.get(SettingKeys.TLS_PROVIDER).equals("jdk");
        return prefersJdk || !OpenSsl.isAvailable() ? SslProvider.JDK : SslProvider.OPENSSL;
    }

    /** The handler verifies certificates off its event loop, which may be the node thread: each takes milliseconds while cold. */
    public static SslHandler createHandler(SslContext context, Channel channel) {
        return context.newHandler(channel.alloc(), ForkJoinPool.commonPool());
    }

    public static TlsContexts load(ClusterFiles files, ClusterConfig cluster, NodeConfig self) throws SSLException {
        Path keyFile = files.getNodeKeyFile(self.id());
        PrivateKey key = Pem.readPrivateKey(keyFile);
        X509Certificate certificate = Pem.readCertificate(keyFile);
        if (!self.equals(NodeIdentity.findNode(cluster, certificate.getSubjectX500Principal()))) {
            throw new IllegalArgumentException(keyFile + " certifies " + certificate.getSubjectX500Principal()
                    + ", not node " + self.id() + " of cluster " + cluster.clusterId());
        }
        X509Certificate authority = Pem.readCertificate(files.getAuthorityCertificateFile());
        SslProvider provider = selectProvider(cluster.settings());
        return new TlsContexts(
                build(
                        provider,
                        SslContextBuilder.forClient()
                                .keyManager(key, certificate)
                                .trustManager(authority)
                                .endpointIdentificationAlgorithm(null)),
                build(
                        provider,
                        SslContextBuilder.forServer(key, certificate)
                                .trustManager(authority)
                                .clientAuth(ClientAuth.REQUIRE)),
                build(provider, SslContextBuilder.forServer(key, certificate).trustManager(authority)),
                Collections.min(List.of(
                        certificate.getNotAfter().toInstant(),
                        authority.getNotAfter().toInstant())));
    }

    private static SslContext build(SslProvider provider, SslContextBuilder builder) throws SSLException {
        // The key store exists only in memory, where the default type's key derivation would just delay the start.
        return builder.keyStoreType("JKS")
                .sslProvider(provider)
                .protocols("TLSv1.3")
                .build();
    }
}
