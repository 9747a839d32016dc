package com.hexmoor.server.monitoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import com.hexmoor.server.process.net.ManagedLink;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.Release;
import com.hexmoor.server.schema.CheckSecret;
import com.hexmoor.server.schema.GetStatus;
import com.hexmoor.server.schema.SecretVerdict;
import com.hexmoor.server.schema.StatusReply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers the control requests of the other nodes that are not removed. */
public final class ControlServer implements ManagedLink.Listener {
    private final Transport transport;
    private final Supplier<NodeStatus> status;
    private final TokenChecker tokens;
    private final Predicate<String> isHashRevoked;

    public ControlServer(
            Transport transport, Supplier<NodeStatus> status, TokenChecker tokens, Predicate<String> isHashRevoked) {
        this.isHashRevoked = isHashRevoked;
        this.transport = transport;
        this.status = status;
        this.tokens = tokens;
    }

    @Override
    public void onMessage(Link link, ByteReader request) {
        if (transport.getCluster().layout().isRemoved(link.getPeer())) {
            link.close();
            return;
        }
        try {
            answerRequest(link, request);
        } catch (MalformedDataException unknownRequest) {
            // A control link has no handshake, so its peer may be of another release.
            link.close();
        }
    }

    private void answerRequest(Link link, ByteReader request) {
        long requestId = request.readVarint();
        Consumer<MessageLite> sendReply = reply ->
                link.send(new ByteWriter().writeVarint(requestId).writeBytes(SchemaMessages.encodeMessage(reply)));
        switch (MessageType.read(request)) {
            case GET_STATUS ->
                sendReply.accept(createStatusReply(SchemaMessages.parseBody(GetStatus.parser(), request)));
            case CHECK_SECRET ->
                checkToken(SchemaMessages.parseBody(CheckSecret.parser(), request)
                                .getToken())
                        .thenApply(verdict -> SecretVerdict.newBuilder()
                                .setVerdict(verdict.name())
                                .build())
                        .thenAcceptAsync(sendReply, transport.getLoop()::post);
            default -> link.close();
        }
    }

    private StatusReply createStatusReply(GetStatus request) {
        StatusReply.Builder reply = StatusReplies.startReply(status.get())
                .setVersion(Release.VERSION)
                .setClusterVersion(transport.getCluster().layout().clusterVersion())
                .setMaxClusterVersion(ClusterVersion.NEWEST)
                .setKeyFingerprint(transport.getKeys().computeFingerprint());
        Layout layout = transport.getCluster().layout();
        if (request.hasLayoutVersion() && request.getLayoutVersion() < layout.version()) {
            reply.setLayout(ByteString.copyFrom(layout.toBytes()));
        }
        return reply.build();
    }

    private CompletableFuture<TokenVerdict> checkToken(String token) {
        return isHashRevoked.test(TokenSecrets.hashSecret(token))
                ? CompletableFuture.completedFuture(TokenVerdict.INVALID)
                : tokens.checkLocally(token);
    }

    @Override
    public void onClosed(Link link) {}
}
