package com.hexmoor.cli.verify;

import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.GatewayTransport;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** An in-memory gateway with one ledger, USD, whose replies a test supplies. */
public final class ScriptedGateway implements GatewayTransport {
    private final EventExecutor executor = new DefaultEventExecutor();
    private final Function<Request, Reply> answerRequest;

    private ScriptedGateway(Function<Request, Reply> answerRequest) {
        this.answerRequest = answerRequest;
    }

    public static HexmoorClient connectClient(Function<Request, Reply> answerRequest) {
        ScriptedGateway gateway = new ScriptedGateway(answerRequest);
        return HexmoorClient.connect(
                        gateway, gateway.executor, "token", ClientOptions.DEFAULTS.withRetryRefusals(false))
                .join();
    }

    @Override
    public List<String> getGatewayNames() {
        return List.of("scripted");
    }

    @Override
    public Connection connect(int gatewayIndex, Listener listener) {
        return new Connection() {
            @Override
            public void send(ByteWriter frame) {
                byte[] answer = answerFrame(new ByteReader(frame.toByteArray()));
                executor.execute(() -> listener.onFrame(new ByteReader(answer)));
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {
        var _ = executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private byte[] answerFrame(ByteReader frame) {
        ByteWriter out = new ByteWriter();
        switch (frame.readByte()) {
            case FrameType.HELLO -> new Welcome(List.of("USD"), "admin", TokenRole.ADMIN, List.of()).encode(out);
            case FrameType.REQUEST -> {
                RequestFrame request = RequestFrame.decode(frame);
                new ReplyFrame(request.requestId(), answerRequest.apply(request.request())).encode(out);
            }
            default -> out.writeByte(FrameType.PONG);
        }
        return out.toByteArray();
    }
}
