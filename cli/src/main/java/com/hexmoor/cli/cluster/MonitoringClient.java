package com.hexmoor.cli.cluster;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.Pem;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/** Gets a node's status or metrics over HTTP, with the token and the authority of client.toml. */
public final class MonitoringClient {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int READ_TIMEOUT_MILLIS = 10_000;

    private MonitoringClient() {}

    /** Unlike the JDK's HTTP clients, Apache's tries every address of a host name. */
    public static String fetchText(String url, ClientConfig config) throws IOException {
        var connections = PoolingHttpClientConnectionManagerBuilder.create()
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .setSocketTimeout(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .build());
        if (config.caFile() != null) {
            connections.setTlsSocketStrategy(new DefaultClientTlsStrategy(createTlsContext(config.caFile())));
        }
        try (CloseableHttpClient client = HttpClients.createMinimal(connections.build())) {
            var request = new HttpGet(url);
            request.setHeader("Authorization", "Bearer " + config.token());
            return client.execute(request, response -> {
                if (response.getCode() != HttpStatus.SC_OK) {
                    throw new IOException(response.getCode() + " " + response.getReasonPhrase());
                }
                return EntityUtils.toString(response.getEntity(), StandardCharsets.UTF_8);
            });
        } catch (IOException e) {
            throw new IOException(url + ": " + e.getMessage(), e);
        }
    }

    private static SSLContext createTlsContext(Path caFile) throws IOException {
        SslContextBuilder builder =
                SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(Pem.readCertificates(caFile));
        return ((JdkSslContext) builder.build()).context();
    }
}
