package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/** Carries frames to gateways: over TLS, or inside a gateway's process. All calls are on the client's executor. */
public interface GatewayTransport {
    /** Starts the reason for a connection whose certificate fails verification, which no retry can change. */
    String CERTIFICATE_REJECTED = "the certificate was rejected: ";

    /** Returns a name for each gateway, for error messages. */
    List<String> getGatewayNames();

    /** Offers the cluster's gateways, as host:port. The transport may append those that it lacks to its own. */
    default void addGateways(List<String> advertisedEndpoints) {}

    /** Returns whether the gateway is in this process, so that a connection cannot fail silently. */
    default boolean isInProcess() {
        return false;
    }

    /** Starts a connection. Frames may be sent at once. The listener is never called from inside this method. */
    Connection connect(int gatewayIndex, Listener listener);

    /** Releases the transport's resources, after all its connections are closed. */
    default void close() {}

    /** The sending side of a connection. */
    interface Connection {
        /** Queues a copy of frame. */
        void send(ByteWriter frame);

        void flush();

        void close();
    }

    /** The receiving side of a connection. */
    interface Listener {
        void onFrame(ByteReader frame);

        /** Bytes have arrived, which need not complete a frame. */
        default void onBytesReceived() {}

        void onClosed(String reason);
    }
}
