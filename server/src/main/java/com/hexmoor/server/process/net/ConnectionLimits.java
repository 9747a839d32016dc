package com.hexmoor.server.process.net;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.tls.TlsContexts;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.SslProvider;
import java.lang.management.ManagementFactory;

/** The most accepted connections whose unreserved buffers fit a heap of memoryBytes, and that leave file descriptors for the node's work. */
public record ConnectionLimits(Settings settings, long memoryBytes, long descriptorCount) {
    private static final int MAX_MONITORING_COUNT = 256;

    /** For libraries, data files and event loops. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 512;

    /** The JDK's TLS engine assembles a handshake message of up to this size on the heap. */
    private static final int JDK_HANDSHAKE_BYTES = 32 << 10;

    static ConnectionLimits createForThisProcess(Settings settings) {
        return new ConnectionLimits(
                settings,
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        ? system.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    /** Returns the limit of a gateway's HTTP port and client port together, in a cluster of nodeCount nodes. */
    public int getMaxClientCount(int nodeCount) {
        long availableCount = Math.max(
                descriptorCount / 4,
                descriptorCount - RESERVED_DESCRIPTOR_COUNT - getMaxUnauthenticatedCount() - 4L * nodeCount);
        long memoryCount = memoryBytes / 3 / getConnectionBytes();
        return (int) Math.min(settings.get(SettingKeys.MAX_CLIENT_CONNECTIONS), Math.min(availableCount, memoryCount));
    }

    /** Returns the limit of the HTTP port of a node that is no gateway. */
    public int getMaxMonitoringCount() {
        return (int) Math.min(MAX_MONITORING_COUNT, descriptorCount / 16);
    }

    /** Returns the limit of the node port's connections that have presented no certificate. */
    int getMaxUnauthenticatedCount() {
        return (int) Math.min(4096, descriptorCount / 8);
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
