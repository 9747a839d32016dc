package com.hexmoor.cli.cluster;

import static com.hexmoor.cli.cluster.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitCommandTest {
    private static final String HOSTS = """
            \uFEFF# host role zone\r
            a,Sequencer,0\r
            b sequencer
            c\tsequencer

            a relay
            b relay
            c relay
            g gateway id=front
            small ledger 0
            large ledger 0 cores=8
            p ledger 1 ledgers=eur, gbp
            q ledger 1
            r ledger 2
            """;

    @TempDir
    Path root;

    private CommandResult runInit(String hosts, int ledgerCount) throws IOException {
        Path file = Files.writeString(root.resolve("hosts"), hosts);
        return runCommand(root, "init", "--hosts", file.toString(), "--ledger-count", Integer.toString(ledgerCount));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "ISO-8859-1"})
    void readsHostsInTheEncodingsOfEditors(String charset) throws IOException {
        Path file = Files.writeString(
                root.resolve("hosts"), "a cores = 8 # Z\u00fcrich\r\nb\r\nc\r\n", Charset.forName(charset));

        runCommand(root, "init", "--hosts", file.toString());

        assertThat(readCluster().nodes()).map(NodeConfig::host).containsOnly("a", "b", "c");
    }

    @Test
    void namesAConfigurationFileThatIsNotUtf8() throws IOException {
        Files.writeString(root.resolve("cluster.toml"), "format_version = 1", StandardCharsets.UTF_16);
        Files.writeString(root.resolve("client.toml"), "token = 'a'", StandardCharsets.UTF_16);

        runCommand(root, "rotate-keys").assertFailedWith("cluster.toml is not UTF-8");
        runCommand(root, "totals").assertFailedWith("client.toml is not UTF-8");
    }

    private ClusterConfig readCluster() {
        return ClusterToml.read(root.resolve("cluster.toml"));
    }

    @Test
    void placesLedgersByCoresAndKeepsSecretsPrivate() throws IOException {
        assertThat(runInit(HOSTS, 3).assertSucceeded()).contains("front g\n", "ledger-usd-1 q\n");
        ClusterConfig cluster = readCluster();
        assertThat(cluster.findReplicas(0).stream().map(NodeConfig::host)).containsExactly("large", "q", "r");
        assertThat(cluster.getNode("relay-0").getPorts()).containsExactly(7402, 7403);
        assertThat(ClientConfig.load(root.resolve("client.toml")).httpEndpoints())
                .containsExactly("https://g:7401");
        for (String secret : List.of("client.toml", "ca-key.pem", "keys/front.pem")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(secret))))
                    .isEqualTo("rw-------");
        }
        runInit(HOSTS, 3).assertFailedWith("already exists");
        assertThat(readCluster()).isEqualTo(cluster);
    }

    @ParameterizedTest
    @CsvSource({"3", "4", "20", "132"})
    void assignsRolesToAPlainListOfHosts(int hostCount) throws IOException {
        CommandResult result = runInit(
                IntStream.range(0, hostCount)
                        .mapToObj(index -> "h" + index + "\n")
                        .collect(Collectors.joining()),
                40);
        result.assertSucceeded();
        Map<String, Set<Integer>> zonesByHost = readCluster().nodes().stream()
                .collect(Collectors.groupingBy(
                        NodeConfig::host, Collectors.mapping(NodeConfig::zone, Collectors.toSet())));
        assertThat(readCluster().layout().findVoters()).hasSize(hostCount < 12 ? 3 : 5);
        assertThat(zonesByHost)
                .hasSize(hostCount)
                .allSatisfy((_, zones) -> assertThat(zones).hasSize(1));
    }

    @ParameterizedTest
    @CsvSource({"36, 2", "60, 1", "120, 2", "120, 3", "300, 1"})
    void givesEachNodeOfALargeClusterOfSmallHostsItsOwnHost(int hostCount, int coreCount) throws IOException {
        runInit(listHosts(hostCount, coreCount), 40).assertSucceeded();

        assertThat(readCluster().nodes())
                .hasSize(hostCount)
                .extracting(NodeConfig::host)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"120, 2", "120, 8", "300, 1"})
    void makesSparesOfHostsThatWouldOnlyAddLinks(int hostCount, int coreCount) throws IOException {
        runInit(listHosts(hostCount, coreCount), 40).assertSucceeded();

        ClusterConfig cluster = readCluster();
        assertThat(cluster.findNodes(Role.GATEWAY)).hasSize(9);
        assertThat(cluster.findNodes(Role.RELAY)).hasSize(12);
        assertThat(cluster.findNodes(Role.LEDGER).stream().map(NodeConfig::host).distinct())
                .hasSize(27);
        assertThat(cluster.findNodes(Role.SPARE)).extracting(NodeConfig::zone).contains(0, 1, 2);
        assertThat(cluster.findReplicas(0))
                .filteredOn(node -> node.role() == Role.LEDGER)
                .hasSize(3)
                .allSatisfy(node -> assertThat(node.ledgers()).containsExactly(0));
    }

    @ParameterizedTest
    @CsvSource({"21, 2", "21, 1", "14, 1"})
    void usesEveryHostAndGivesASpareItsOwnWithFewLedgers(int hostCount, int ledgerCount) throws IOException {
        runInit(listHosts(hostCount, 4), ledgerCount).assertSucceeded();

        List<String> hosts =
                readCluster().nodes().stream().map(NodeConfig::host).toList();
        assertThat(hosts.stream().distinct()).hasSize(hostCount);
        assertThat(readCluster().findNodes(Role.SPARE))
                .allSatisfy(spare -> assertThat(hosts).containsOnlyOnce(spare.host()));
    }

    @Test
    void makesSparesOfSmallHostsThatGetNoLedger() throws IOException {
        runInit("a cores=32\nb cores=32\nc cores=32\n" + listHosts(117, 8), 4).assertSucceeded();

        assertThat(readCluster().findNodes(Role.GATEWAY)).hasSizeLessThanOrEqualTo(9);
    }

    private static String listHosts(int hostCount, int coreCount) {
        return IntStream.range(0, hostCount)
                .mapToObj(index -> "h" + index + " cores=" + coreCount + "\n")
                .collect(Collectors.joining());
    }

    @ParameterizedTest
    @CsvSource({"5", "9", "30"})
    void placesFiveSequencersOnFiveHosts(int hostCount) throws IOException {
        runInitWithFiveSequencers(IntStream.range(0, hostCount)
                        .mapToObj(index -> "h" + index + "\n")
                        .collect(Collectors.joining()))
                .assertSucceeded();

        List<NodeConfig> voters = readCluster().layout().findVoters();
        assertThat(voters).extracting(NodeConfig::zone).containsExactlyInAnyOrder(0, 0, 1, 1, 2);
        assertThat(voters).extracting(NodeConfig::host).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"3, 4, 40, 3", "3, 8, 40, 6", "12, 8, 40, 9", "3, 32, 40, 9", "3, 8, 4, 4", "3, 8, 1, 1"})
    void splitsTheStandbysOfALargeHost(int hostCount, int coreCount, int ledgerCount, int standbyCount)
            throws IOException {
        runInit(listHosts(hostCount, coreCount), ledgerCount).assertSucceeded();

        assertThat(readCluster().findNodes(Role.STANDBY)).hasSize(standbyCount);
    }

    @Test
    void plansRolesBesideSpares() throws IOException {
        runInit("s spare region=west\ne region=east\nw region=west\nn region=north\n", 3)
                .assertSucceeded();
        ClusterConfig cluster = readCluster();
        assertThat(cluster.nodes().stream().filter(node -> node.host().equals("s")))
                .containsExactly(cluster.getNode("spare-0"));
        assertThat(cluster.getNode("spare-0").getPorts()).containsExactly(7400, 7401, 7402);
        assertThat(cluster.findNodes(Role.SEQUENCER)
                        .get(cluster.getNode("spare-0").zone())
                        .host())
                .isEqualTo("w");
    }

    @Test
    void refusesFiveSequencersThatTheHostsCannotHave() throws IOException {
        runInitWithFiveSequencers("a\nb\nc\nd\n").assertFailedWith("two different hosts in zone 1");
        runInitWithFiveSequencers(HOSTS).assertFailedWith("--sequencers is 5 but the hosts file lists 3");
    }

    private CommandResult runInitWithFiveSequencers(String hosts) throws IOException {
        Path file = Files.writeString(root.resolve("hosts"), hosts);
        return runCommand(root, "init", "--hosts", file.toString(), "--ledger-count", "3", "--sequencers", "5");
    }

    @ParameterizedTest
    @CsvSource({"108, 24", "135, 30"})
    void givesSmallHostsOnlyTheQuietLedgers(int smallCount, int largeCount) throws IOException {
        runInit(
                        IntStream.range(0, smallCount + largeCount)
                                .mapToObj(index ->
                                        index < smallCount ? "small" + index + "\n" : "large" + index + " cores=8\n")
                                .collect(Collectors.joining()),
                        40)
                .assertSucceeded();
        assertThat(readCluster().nodes())
                .filteredOn(node -> node.host().startsWith("small"))
                .hasSize(smallCount)
                .allSatisfy(node -> assertThat(node.ledgers()).isNotEmpty().doesNotContain(0, 1));
    }

    @Test
    void plansAZoneInEachRegionWhateverTheOrderOfTheHosts() throws IOException {
        runInit("e1 region=east\ne2 region=East\nw1 region=west\nn1 region=north\nw2 region=west\n", 4)
                .assertSucceeded();

        assertThat(readCluster().nodes())
                .allSatisfy(node -> assertThat(node.zone())
                        .isEqualTo("ewn".indexOf(node.host().charAt(0))));
        assertThat(readCluster().findNodes(Role.GATEWAY))
                .extracting(NodeConfig::zone)
                .contains(0, 1, 2);
        assertThat(readCluster().settings().values()).containsEntry("zone_scope", "region");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a region=x/b region=y/c region=y         | names the regions [x, y], but a cluster needs exactly 3
            a region=x/b region=y/c                  | host c needs region=NAME
            a region=x/b region=y/c relay 2 region=z | host c needs region=NAME in place of a zone
            a region=x/b region=y/a region=z         | host a is in both x and z
            """)
    void refusesRegionsThatAreNotThreeZones(String hosts, String expectedCause) throws IOException {
        runInit(hosts.replace('/', '\n'), 4).assertFailedWith(expectedCause);
    }

    @Test
    void rotateKeysReplacesTheAuthority() throws Exception {
        runInit(HOSTS, 3).assertSucceeded();
        X509Certificate oldCertificate = Pem.readCertificate(root.resolve("keys/front.pem"));
        for (int step = 1; step <= 3; step++) {
            runCommand(root, "rotate-keys", "--force").assertSucceeded();
        }
        assertThat(Pem.readCertificates(root.resolve("ca.pem"))).hasSize(1);
        PublicKey authorityKey = Pem.readCertificate(root.resolve("ca.pem")).getPublicKey();

        Pem.readCertificate(root.resolve("keys/front.pem")).verify(authorityKey);
        assertThatThrownBy(() -> oldCertificate.verify(authorityKey)).isInstanceOf(SignatureException.class);
    }

    @Test
    void replaceMovesAGatewayAndKeepsTheToken() throws IOException {
        runInit(HOSTS, 3).assertSucceeded();
        String token = ClientConfig.load(root.resolve("client.toml")).token();
        runCommand(root, "replace", "--id", "front", "--host", "g2").assertSucceeded();

        assertThat(readCluster().getNode("front").host()).isEqualTo("g2");
        assertThat(ClientConfig.load(root.resolve("client.toml")))
                .isEqualTo(new ClientConfig(
                        List.of("g2:7402"), List.of("https://g2:7401"), token, root.resolve("ca.pem")));
        runCommand(root, "replace", "--id", "back", "--host", "g2").assertFailedWith("no node with id back");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b relay    | b proxy                | line 7: role "proxy"
            r ledger 2 | r ledger 3             | line 14: zone is "3"
            r ledger 2 | r ledger 2 ledgers=JPY | ledger JPY is not one of the cluster's ledgers
            r ledger 2 | # none                 | ledger USD has 0 replicas in zone 2
            r ledger 2 | r                      | 11 of 12 hosts have a role
            """)
    void namesTheMistakeAndWritesNothing(String original, String replacement, String expectedCause) throws IOException {
        runInit(HOSTS.replace(original, replacement), 3).assertFailedWith(expectedCause);
        assertThat(root.toFile().list()).containsExactly("hosts");
    }
}
