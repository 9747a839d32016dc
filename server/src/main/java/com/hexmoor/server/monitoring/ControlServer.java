package com.hexmoor.server.monitoring;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.process.net.ManagedLink;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.function.Supplier;

/** Answers other nodes' control requests. */
public final class ControlServer implements ManagedLink.Listener {
    private final NodeLoop loop;
    private final Supplier<NodeStatus> status;
    private final TokenChecker tokens;

    public ControlServer(NodeLoop loop, Supplier<NodeStatus> status, TokenChecker tokens) {
        this.loop = loop;
        this.status = status;
        this.tokens = tokens;
    }

    @Override
    public void onMessage(Link link, ByteReader request) {
        ByteWriter reply = new ByteWriter().writeVarint(request.readVarint());
        switch (request.readByte()) {
            case ControlProtocol.GET_STATUS -> {
                ControlProtocol.encodeStatus(status.get(), reply);
                link.send(reply);
            }
            case ControlProtocol.CHECK_TOKEN ->
                tokens.checkLocally(request.readString())
                        .thenAcceptAsync(verdict -> link.send(reply.writeString(verdict.name())), loop::post);
            default -> link.close();
        }
    }

    @Override
    public void onClosed(Link link) {}
}
