package com.hexmoor.server.monitoring;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import com.hexmoor.server.process.net.ManagedLink;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.concurrent.CompletableFuture;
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
        ByteWriter reply = new ByteWriter().writeVarint(request.readVarint());
        switch (request.readByte()) {
            case ControlProtocol.GET_STATUS -> {
                ControlProtocol.encodeStatus(status.get(), reply);
                Layout layout = transport.getCluster().layout();
                if (request.hasRemaining() && request.readVarint() < layout.version()) {
                    layout.encode(reply);
                }
                link.send(reply);
            }
            case ControlProtocol.CHECK_TOKEN ->
                checkToken(request.readString())
                        .thenAcceptAsync(
                                verdict -> link.send(reply.writeString(verdict.name())), transport.getLoop()::post);
            default -> link.close();
        }
    }

    private CompletableFuture<TokenVerdict> checkToken(String token) {
        return isHashRevoked.test(TokenSecrets.hashSecret(token))
                ? CompletableFuture.completedFuture(TokenVerdict.INVALID)
                : tokens.checkLocally(token);
    }

    @Override
    public void onClosed(Link link) {}
}
