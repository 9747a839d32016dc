package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.process.NodeLoop;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The node's end of a {@link ClientConnector} connection. */
public final class InProcessLink extends ManagedLink {
    private final Executor executor;
    private final ClientConnector.Listener client;
    private final AtomicLong queuedBytes = new AtomicLong();

    private InProcessLink(NodeLoop loop, Listener node, Executor executor, ClientConnector.Listener client) {
        super(loop, CLIENT, node, true);
        this.executor = executor;
        this.client = client;
    }

    public static ClientConnector createConnector(NodeLoop loop, Listener node) {
        return (executor, client) -> {
            var link = new InProcessLink(loop, node, executor, client);
            return new ClientConnector.Connection() {
                @Override
                public void send(byte[] bytes, int offset, int length) {
                    byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
                    loop.post(() -> link.deliver(frame));
                }

                @Override
                public void close() {
                    link.postClose();
                }
            };
        };
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (isOpen()) {
            byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
            queuedBytes.addAndGet(length);
            executor.execute(() -> {
                queuedBytes.addAndGet(-length);
                client.onFrame(new ByteReader(frame));
            });
        }
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    @Override
    void closeConnection() {
        executor.execute(client::onClosed);
    }
}
