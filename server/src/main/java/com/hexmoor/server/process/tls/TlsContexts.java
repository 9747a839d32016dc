package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLException;

/**
 * A node's TLS 1.3 contexts. Between nodes both sides present a certificate of the cluster's authority, and the link
 * handlers check its subject in place of a host name.
 */
public record TlsContexts(SslContext toNodes, SslContext fromNodes, SslContext fromClients, NodeKeys keys) {
    /** Returns BoringSSL where it is available; journal/transport.md compares the providers. */
    public static SslProvider selectProvider(Settings settings) {
        boolean prefersJdk = settings.get(SettingKeys.TLS_PROVIDER).equals("jdk");
        return prefersJdk || !OpenSsl.isAvailable() ? SslProvider.JDK : SslProvider.OPENSSL;
    }

    /** The handler verifies certificates off its event loop, which may be the node thread: each takes milliseconds while cold. */
    public static SslHandler createHandler(SslContext context, Channel channel) {
        return context.newHandler(channel.alloc(), ForkJoinPool.commonPool());
    }

    /** Returns contexts for changed, which is this object if the keys are equal. Throws IllegalArgumentException if they are unusable. */
    public TlsContexts replaceKeys(NodeKeys changed, Settings settings) throws SSLException {
        if (changed.equals(keys)) {
            return this;
        }
        changed.requireUsable();
        return create(changed, settings);
    }

    public static TlsContexts create(NodeKeys keys, Settings settings) throws SSLException {
        PrivateKey key = keys.key();
        X509Certificate certificate = keys.certificate();
        List<X509Certificate> authorities = keys.authorities();
        SslProvider provider = selectProvider(settings);
        return new TlsContexts(
                build(
                        provider,
                        SslContextBuilder.forClient()
                                .keyManager(key, certificate)
                                .trustManager(authorities)
                                .endpointIdentificationAlgorithm(null)),
                build(
                        provider,
                        SslContextBuilder.forServer(key, certificate)
                                .trustManager(authorities)
                                .clientAuth(ClientAuth.REQUIRE)),
                build(provider, SslContextBuilder.forServer(key, certificate).trustManager(authorities)),
                keys);
    }

    private static SslContext build(SslProvider provider, SslContextBuilder builder) throws SSLException {
        // The key store exists only in memory, where the default type's key derivation would just delay the start.
        return builder.keyStoreType("JKS")
                .sslProvider(provider)
                .protocols("TLSv1.3")
                .build();
    }
}
