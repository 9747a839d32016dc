package com.hexmoor.server.cluster;

import java.security.Principal;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** The certificate subject that binds a key to one node of one cluster. */
public final class NodeIdentity {
    private NodeIdentity() {}

    public static X500Principal createSubject(UUID clusterId, String nodeId) {
        return new X500Principal("CN=" + nodeId + ",O=" + clusterId);
    }

    /** Returns the node that subject names, or null. Unlike X500Principal.equals, this respects letter case. */
    public static @Nullable NodeConfig findNode(ClusterConfig cluster, Principal subject) {
        String name = subject.getName();
        String suffix = ",O=" + cluster.clusterId();
        if (!name.startsWith("CN=") || !name.endsWith(suffix)) {
            return null;
        }
        String id = name.substring("CN=".length(), name.length() - suffix.length());
        return cluster.nodes().stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElse(null);
    }
}
