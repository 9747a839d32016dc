package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import java.util.concurrent.Executor;

/** Opens in-process connections that the node sees as links of clients. Every method is thread-safe. */
public interface ClientConnector {
    /** Opens a connection whose listener runs on executor, which must run tasks in order and never inline. */
    Connection connect(Executor executor, Listener listener);

    /** The client's end of a connection. */
    interface Connection {
        /** Queues a copy of the bytes as one frame, without a length prefix. */
        void send(byte[] bytes, int offset, int length);

        void close();
    }

    /** Receives what the node sends. */
    interface Listener {
        /** Handles one frame; the listener owns the reader and its array. */
        void onFrame(ByteReader frame);

        /** Reports once, after the last frame, that either end has closed the connection. */
        void onClosed();
    }
}
