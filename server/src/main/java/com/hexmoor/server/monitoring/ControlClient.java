package com.hexmoor.server.monitoring;

import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import com.hexmoor.server.process.net.LinkPurpose;
import com.hexmoor.server.process.net.ManagedLink;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.CheckSecret;
import com.hexmoor.server.schema.GetStatus;
import com.hexmoor.server.schema.SecretVerdict;
import com.hexmoor.server.schema.StatusReply;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Sends control requests, on links that it opens on demand and closes when they are unused. */
public final class ControlClient {
    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private final Transport transport;
    private final Map<Integer, Connection> connections = new HashMap<>();
    private long lastRequestId;

    public ControlClient(Transport transport) {
        this.transport = transport;
    }

    /** Returns the status of the node with index peer, or fails when the link closes. Thread-safe. */
    public CompletableFuture<NodeStatus> readStatus(int peer) {
        return requestStatus(peer, GetStatus.getDefaultInstance()).thenApply(StatusReplies::toStatus);
    }

    CompletableFuture<StatusReply> requestStatus(int peer, GetStatus request) {
        return sendRequest(peer, request).thenApply(reply -> SchemaMessages.parseBody(StatusReply.parser(), reply));
    }

    CompletableFuture<TokenVerdict> checkToken(int peer, String token) {
        return sendRequest(peer, CheckSecret.newBuilder().setToken(token).build())
                .thenApply(reply -> TokenVerdict.valueOf(
                        SchemaMessages.parseBody(SecretVerdict.parser(), reply).getVerdict()));
    }

    /** Returns the reply's body, or fails when the link closes. Thread-safe. */
    private CompletableFuture<ByteReader> sendRequest(int peer, MessageLite request) {
        var reply = new CompletableFuture<ByteReader>();
        transport.getLoop().post(() -> {
            Connection connection = connections.get(peer);
            if (connection == null || !connection.link.isOpen()) {
                connection = new Connection(peer);
                connections.put(peer, connection);
            }
            connection.isUsed = true;
            connection.replies.put(++lastRequestId, reply);
            connection.link.send(
                    new ByteWriter().writeVarint(lastRequestId).writeBytes(SchemaMessages.encodeMessage(request)));
        });
        return reply;
    }

    private final class Connection implements ManagedLink.Listener {
        final Map<Long, CompletableFuture<ByteReader>> replies = new HashMap<>();
        final Link link;
        final Future<?> idleTimer;
        boolean isUsed;

        Connection(int peer) {
            link = transport.connect(peer, LinkPurpose.CONTROL, this);
            idleTimer = transport
                    .getLoop()
                    .getEventLoop()
                    .scheduleWithFixedDelay(
                            this::closeIfUnused, IDLE_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        public void onMessage(Link source, ByteReader message) {
            CompletableFuture<ByteReader> reply = replies.remove(message.readVarint());
            if (reply != null) {
                MessageType.read(message);
                reply.complete(message);
            }
        }

        @Override
        public void onClosed(Link source) {
            idleTimer.cancel(false);
            replies.values().forEach(reply -> reply.completeExceptionally(new ClosedChannelException()));
            replies.clear();
        }

        private void closeIfUnused() {
            if (!isUsed) {
                link.close();
            }
            isUsed = false;
        }
    }
}
