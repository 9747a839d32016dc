package com.hexmoor.testing.scenario;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Follows events through the binary protocol. */
final class BinaryEventConnection implements EventConnection {
    private static final int TIMEOUT_MILLIS = 2 * WAIT_MILLIS;

    private final Socket socket;
    private final DataInputStream in;
    private final long firstPosition;
    private String cursor = "";
    private long requestId;

    BinaryEventConnection(SSLSocketFactory tls, String endpoint, String token, long firstPosition) throws IOException {
        this.firstPosition = firstPosition;
        URI address = URI.create("tls://" + endpoint);
        socket = tls.createSocket(address.getHost(), address.getPort());
        socket.setTcpNoDelay(true);
        var hello = new ByteWriter();
        new Hello(token).encode(hello);
        sendFrame(hello);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1024));
    }

    @Override
    public @Nullable String readPage(LongConsumer onEvent) throws IOException {
        Reply reply = sendRequest();
        if (!(reply instanceof Reply.Events page)) {
            return ((Reply.Failure) reply).code().getPublicName();
        }
        for (RecordPage.Cursor record = page.page().openCursor(); record.readNext(); ) {
            onEvent.accept(record.getPosition());
        }
        cursor = page.nextCursor();
        return null;
    }

    private Reply sendRequest() throws IOException {
        var request = new Request.ReadEvents(
                cursor, cursor.isEmpty() ? firstPosition : 0, List.of(), FrameLimits.MAX_ITEMS, WAIT_MILLIS);
        var out = new ByteWriter();
        new RequestFrame(++requestId, TIMEOUT_MILLIS, request).encode(out);
        sendFrame(out);
        while (true) {
            var frame = new ByteReader(in.readNBytes(in.readInt()));
            int type = frame.readByte();
            if (type == FrameType.REPLY) {
                return ReplyFrame.decode(frame).reply();
            } else if (type == FrameType.GOODBYE) {
                throw new IOException("the gateway ended the connection with " + Reply.Failure.decodeBody(frame));
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void sendFrame(ByteWriter frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.getLength())
                        .putInt(frame.getLength())
                        .put(frame.getArray(), 0, frame.getLength())
                        .array());
    }
}
