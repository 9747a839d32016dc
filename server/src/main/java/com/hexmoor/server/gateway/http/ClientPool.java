package com.hexmoor.server.gateway.http;

import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.GatewayTransport;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.process.net.ClientConnector;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One in-process client for each token in use on one I/O thread, so that a request costs no authentication. */
final class ClientPool {
    private static final long IDLE_SECONDS = 30;

    /** The HTTP caller sees refusals at once, and decides itself whether to retry. A call never blocks. */
    private static final ClientOptions OPTIONS =
            ClientOptions.DEFAULTS.withRetryRefusals(false).withMaxPendingBytes(Long.MAX_VALUE);

    private final ClientConnector connector;
    private final EventExecutor executor;
    private final Map<String, PooledClient> clientsByToken = new HashMap<>();

    ClientPool(ClientConnector connector, EventExecutor executor) {
        this.connector = connector;
        this.executor = executor;
    }

    /** Runs call once the gateway has accepted token. */
    <T> CompletableFuture<T> callWithClient(String token, Function<HexmoorClient, CompletableFuture<T>> call) {
        PooledClient pooled = clientsByToken.computeIfAbsent(token, PooledClient::new);
        pooled.callCount++;
        pooled.wasUsed = true;
        return pooled.client.thenCompose(call).whenComplete((_, _) -> pooled.finishCall());
    }

    /** A client and its transport. It leaves the pool when its link closes, as after a revocation. */
    private final class PooledClient implements GatewayTransport {
        final CompletableFuture<HexmoorClient> client;
        int callCount;
        boolean wasUsed;
        private final String token;
        private boolean isEvicted;

        PooledClient(String token) {
            this.token = token;
            client = HexmoorClient.connect(this, executor, token, OPTIONS);
            client.thenRun(this::evictWhenIdle);
        }

        @Override
        public List<String> getGatewayNames() {
            return List.of("in this process");
        }

        @Override
        public boolean isInProcess() {
            return true;
        }

        @Override
        public Connection connect(int gatewayIndex, Listener listener) {
            ClientConnector.Connection link = connector.connect(executor, new ClientConnector.Listener() {
                @Override
                public void onFrame(ByteReader frame) {
                    listener.onFrame(frame);
                }

                @Override
                public void onClosed() {
                    listener.onClosed("the link closed");
                }
            });
            return new Connection() {
                @Override
                public void send(ByteWriter frame) {
                    link.send(frame.getArray(), 0, frame.getLength());
                }

                @Override
                public void flush() {}

                @Override
                public void close() {
                    link.close();
                    evict();
                }
            };
        }

        void finishCall() {
            if (!executor.inEventLoop()) {
                executor.execute(this::finishCall);
                return;
            }
            callCount--;
            closeIfUnused();
        }

        private void closeIfUnused() {
            if (isEvicted && callCount == 0) {
                client.thenAccept(HexmoorClient::close);
            }
        }

        private void evictWhenIdle() {
            if (!wasUsed && callCount == 0) {
                evict();
            } else if (!isEvicted) {
                wasUsed = false;
                executor.schedule(this::evictWhenIdle, IDLE_SECONDS, TimeUnit.SECONDS);
            }
        }

        private void evict() {
            isEvicted = true;
            clientsByToken.remove(token, this);
            closeIfUnused();
        }
    }
}
