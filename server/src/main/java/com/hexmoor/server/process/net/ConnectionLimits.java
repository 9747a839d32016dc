package com.hexmoor.server.process.net;

import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.tls.TlsContexts;
import io.netty.handler.ssl.SslProvider;

/** The most accepted connections whose unreserved buffers fit a heap of memoryBytes. */
public record ConnectionLimits(Settings settings, long memoryBytes) {
    /** The JDK's TLS engine assembles a handshake message of up to this size on the heap. */
    private static final int JDK_HANDSHAKE_BYTES = 32 << 10;

    public long getMaxClientCount() {
        return memoryBytes / 3 / getConnectionBytes();
    }

    /** Returns the limit of the node port, which has room for the links of nodeCount nodes. */
    int getMaxNodePortCount(int nodeCount) {
        return (int) Math.min(4096, memoryBytes / 8 / getConnectionBytes()) + 8 * nodeCount;
    }

    private int getConnectionBytes() {
        return TlsContexts.selectProvider(settings) == SslProvider.JDK
                ? JDK_HANDSHAKE_BYTES
                : BufferBudget.UNRESERVED_BYTES;
    }
}
