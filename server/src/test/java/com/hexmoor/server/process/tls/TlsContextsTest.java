package com.hexmoor.server.process.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.EventLog;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        authority.issueNodeKey(files, cluster, node);

        assertThat(NodeKeys.read(files, cluster, node).getExpiry())
                .isEqualTo(Pem.readCertificate(files.getAuthorityCertificateFile())
                        .getNotAfter()
                        .toInstant())
                .isBefore(Pem.readCertificate(files.getNodeKeyFile(node.id()))
                        .getNotAfter()
                        .toInstant());
    }

    @Test
    void keyOfAnUntrustedAuthorityIsIgnoredUntilItsCertificateArrives(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        NodeConfig node = cluster.nodes().getFirst();
        var files = new ClusterFiles(directory);
        CertificateAuthority first = CertificateAuthority.create(files, cluster.clusterId());
        first.issueNodeKey(files, cluster, node);
        var reloader = new TlsReloader(files, cluster, node, new EventLog(node.id(), Level.ERROR, System.err));
        TlsContexts initial = reloader.getContexts();

        CertificateAuthority second = CertificateAuthority.generate(cluster.clusterId());
        second.issueNodeKey(files, cluster, node);
        reloader.reloadKeys();
        assertThat(reloader.getContexts()).isSameAs(initial);

        CertificateAuthority.writeCertificates(files, List.of(first.getCertificate(), second.getCertificate()));
        reloader.reloadKeys();
        assertThat(reloader.getContexts().keys().certificate().getIssuerX500Principal())
                .isEqualTo(second.getCertificate().getSubjectX500Principal());
    }

    @ParameterizedTest
    @CsvSource({"GATEWAY,true", "SPARE,true", "RELAY,false"})
    void onlyNodesThatMayServeClientsHaveTheExtraNames(Role role, boolean hasNames, @TempDir Path directory)
            throws Exception {
        var settings = new Settings(Map.of("tls_extra_names", "payments.example.net, 192.0.2.7"));
        ClusterConfig cluster = new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", settings);
        var node = new NodeConfig(0, "node", role, 0, "a1.example.net", 1, 2, 3, List.of());
        var files = new ClusterFiles(directory);

        CertificateAuthority.create(files, cluster.clusterId()).issueNodeKey(files, cluster, node);

        assertThat(Pem.readCertificate(files.getNodeKeyFile("node")).getSubjectAlternativeNames().stream()
                        .map(name -> name.get(1).toString()))
                .isEqualTo(
                        hasNames
                                ? List.of("a1.example.net", "payments.example.net", "192.0.2.7")
                                : List.of("a1.example.net"));
    }
}
