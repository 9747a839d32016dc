package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.model.ResultCode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * One connection to one gateway, without the client library. It sends each submission exactly once, so the gateway's
 * refusals and the order of a connection are checked with no retry in between. One thread calls its methods.
 */
public final class DirectConnection implements ResultFrame.Handler, AutoCloseable {
    private static final int MAX_QUEUED_FRAMES = 256;
    private static final int CONNECT_TIMEOUT_MILLIS = 5000;
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);

    private final int number;
    private final Recording recording;
    private final Socket socket = new Socket();
    private final BlockingQueue<byte[]> frames = new ArrayBlockingQueue<>(MAX_QUEUED_FRAMES);
    private final Thread reader;
    private volatile boolean isWelcomed;

    /** Connects in the background. */
    DirectConnection(int number, ClientConfig config, String endpoint, SSLSocketFactory tls, Recording recording) {
        this.number = number;
        this.recording = recording;
        ByteWriter hello = new ByteWriter();
        new Hello(config.token()).encode(hello);
        frames.add(hello.toByteArray());
        reader = Thread.ofPlatform().daemon().start(() -> runConnection(URI.create("tls://" + endpoint), tls));
    }

    public static SSLContext createTlsContext(ClientConfig config) {
        SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        if (config.caFile() != null) {
            builder.trustManager(config.caFile().toFile());
        }
        try {
            return ((JdkSslContext) builder.build()).context();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int getNumber() {
        return number;
    }

    boolean hasEnded() {
        return !reader.isAlive();
    }

    boolean canSend() {
        return isWelcomed && frames.remainingCapacity() > 0;
    }

    /** Queues a frame; {@link #canSend} must have returned true. */
    void sendFrame(ByteWriter frame) {
        frames.add(frame.toByteArray());
    }

    @Override
    public void onOutcome(long submission, int outcome, long position, long timeMillis) {
        recording.onOutcome(submission, outcome, position, timeMillis);
    }

    @Override
    public void onError(long submission, ErrorCode code, String message) {
        recording.onFailure(submission, ResultCode.fromError(code), message);
    }

    /** No result is recorded after this returns. */
    @Override
    public void close() {
        try {
            socket.close();
            reader.join();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot close connection number=" + number, e);
        }
    }

    private void runConnection(URI address, SSLSocketFactory tls) {
        try (socket) {
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            var secure = (SSLSocket) tls.createSocket(socket, address.getHost(), address.getPort(), true);
            SSLParameters parameters = secure.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secure.setSSLParameters(parameters);
            secure.startHandshake();
            Thread writer = Thread.ofPlatform().daemon().start(() -> writeFrames(secure));
            try {
                readFrames(new DataInputStream(new BufferedInputStream(secure.getInputStream())));
            } finally {
                isWelcomed = false;
                writer.interrupt();
            }
        } catch (IOException e) {
            // Faults end connections. The unanswered submissions stay unknown.
            LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
        }
    }

    private void readFrames(DataInputStream in) throws IOException {
        while (true) {
            byte[] bytes = new byte[in.readInt()];
            in.readFully(bytes);
            ByteReader frame = new ByteReader(bytes);
            switch (frame.readByte()) {
                case FrameType.WELCOME -> isWelcomed = true;
                case FrameType.RESULTS -> ResultFrame.decode(frame, this);
                default -> {}
            }
        }
    }

    private void writeFrames(SSLSocket secure) {
        try {
            var out = new DataOutputStream(new BufferedOutputStream(secure.getOutputStream()));
            while (true) {
                byte[] frame = frames.take();
                out.writeInt(frame.length);
                out.write(frame);
                out.flush();
            }
        } catch (IOException | InterruptedException e) {
            isWelcomed = false;
        }
    }
}
