package com.hexmoor.server.process.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsContextsTest {
    @Test
    void renewedNodeKeyDoesNotHideTheAuthoritysExpiry(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        NodeConfig node = cluster.nodes().getFirst();
        var files = new ClusterFiles(directory);
        CertificateAuthority authority = CertificateAuthority.create(files, cluster.clusterId());
        // A certificate's times are whole seconds.
        Thread.sleep(1100);
        authority.issueNodeKey(node);

        assertThat(TlsContexts.load(files, cluster, node).expiry())
                .isEqualTo(Pem.readCertificate(files.getAuthorityCertificateFile())
                        .getNotAfter()
                        .toInstant())
                .isBefore(Pem.readCertificate(files.getNodeKeyFile(node.id()))
                        .getNotAfter()
                        .toInstant());
    }
}
