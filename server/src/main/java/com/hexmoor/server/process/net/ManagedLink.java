package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.runtime.Link;

/** The half of a link that delivers its events, in order, on the node thread. */
public abstract class ManagedLink implements Link {
    /** Receives a link's events on the node thread, as {@link Node} does. */
    public interface Listener {
        void onMessage(Link link, ByteReader message);

        void onClosed(Link link);
    }

    final NodeLoop loop;
    private final int peer;
    private final Listener listener;
    private boolean isOpen = true;
    private boolean owesClosedEvent;

    /** A listener learns of an accepted link only by its first message, so it gets no event for a silent one. */
    ManagedLink(NodeLoop loop, int peer, Listener listener, boolean isAccepted) {
        this.loop = loop;
        this.peer = peer;
        this.listener = listener;
        this.owesClosedEvent = !isAccepted;
    }

    /** Closes the connection after the messages already sent. Called at most once, on the node thread. */
    abstract void closeConnection();

    @Override
    public final int getPeer() {
        return peer;
    }

    @Override
    public final boolean isOpen() {
        return isOpen;
    }

    @Override
    public final void close() {
        if (isOpen) {
            isOpen = false;
            closeConnection();
            if (owesClosedEvent) {
                loop.post(() -> listener.onClosed(this));
            }
        }
    }

    /** Passes message to the listener. Node thread only. */
    final void deliver(byte[] message) {
        if (isOpen) {
            owesClosedEvent = true;
            listener.onMessage(this, new ByteReader(message));
        }
    }

    /** Closes the link after the messages already posted. Thread-safe. */
    final void postClose() {
        loop.post(this::close);
    }
}
