package com.hexmoor.server.rpc.handshake;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.SettingConflictException;
import com.hexmoor.server.schema.Ping;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final ClusterConfig CONFIG = createConfig("USD", "EUR");
    private static final Layout GROWN = LayoutChanges.addLedger(CONFIG.layout(), "CHF", List.of());

    private final SimulatedCluster cluster = new SimulatedCluster(1, CONFIG);

    /** The receiver's ledger count at each delivery. */
    private final List<Integer> deliveries = new ArrayList<>();

    @Test
    void layoutArrivesBeforeTheMessagesThatFollowItAndSurvivesRestart() {
        List.of(0, 1, 2).forEach(this::startNode);
        getProcess(0).adoptLayout(GROWN);
        sendMessage(0, 1);
        cluster.getMachine(1).losePower();
        startNode(1);
        sendMessage(1, 2);

        assertThat(deliveries).containsExactly(3, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWithEditedFileIsRefusedWithTheReason(boolean hasClusterChanged) {
        cluster.getMachine(1).setFileConfig(createConfig("USD", "EUR", "GBP", "JPY"));
        List.of(0, 1).forEach(this::startNode);
        if (hasClusterChanged) {
            getProcess(0).adoptLayout(GROWN);
        }
        sendMessage(1, 0);
        sendMessage(0, 1);

        assertThat(deliveries).isEmpty();
        assertThat(cluster.getMachine(0).getStatus().problems())
                .singleElement()
                .asString()
                .contains("sequencer-1", "cluster.toml differs", "4 ledgers");
        assertThat(cluster.getLogEvents()).extracting(LogEvent::name).contains("link_refused");
    }

    @Test
    void layoutOfANewerClusterVersionIsRefused() {
        startNode(0);
        Layout raised = LayoutChanges.raiseClusterVersion(CONFIG.layout(), ClusterVersion.NEWEST + 1);
        Layout received = Layout.decode(new ByteReader(raised.toBytes()));

        assertThatThrownBy(() -> getProcess(0).adoptLayout(received))
                .isInstanceOf(SettingConflictException.class)
                .hasMessageContaining("cluster_version is " + raised.clusterVersion());
        assertThatThrownBy(() -> LayoutChanges.validateSuccessor(CONFIG.layout(), raised))
                .hasMessageContaining("this release supports");
        assertThat(CONFIG.layout().isExtensionOf(raised)).isFalse();
    }

    @Test
    void removedNodeIsIgnoredAndStops() {
        int gateway = CONFIG.getNode("gateway-1").index();
        List.of(0, gateway).forEach(this::startNode);
        getProcess(0).adoptLayout(LayoutChanges.removeNode(CONFIG.layout(), "gateway-1"));
        sendMessage(gateway, 0);

        assertThat(deliveries).isEmpty();
        assertThat(cluster.getMachine(gateway).getProcess()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-1", "gateway-0", "gateway-1"})
    void layoutFromAnEditedFileDoesNotSpread(String editedId) {
        int edited = CONFIG.getNode(editedId).index();
        cluster.getMachine(edited).setFileConfig(createEditedConfig(100));
        List.of(0, edited).forEach(this::startNode);
        Layout committed = LayoutChanges.removeNode(CONFIG.layout(), "gateway-1");
        getProcess(0).adoptLayout(committed);

        sendMessage(edited, 0);

        assertThat(getProcess(0).getCluster().layout()).isEqualTo(committed);
        assertThat(deliveries).isEmpty();
        assertThat(cluster.getMachine(edited).getStatus().ready()).isFalse();
        assertThat(cluster.getMachine(edited).getStatus().problems())
                .singleElement()
                .asString()
                .contains("layout_version=100");
    }

    @Test
    void editedFileDoesNotReplaceAStoredLayout() {
        startNode(0);
        getProcess(0).adoptLayout(GROWN);
        cluster.getScheduler().runFor(SECOND);
        cluster.getMachine(0).crash();

        cluster.getMachine(0).setFileConfig(createEditedConfig(100));
        startNode(0);

        assertThat(getProcess(0).getCluster().layout()).isEqualTo(GROWN);
    }

    /** The previous release did not store a layout that it took from its file. */
    @Test
    void nodeWithAnOlderStoredLayoutGetsThatOfItsFileBeforeAnyMessage() {
        new LayoutStore(cluster.getMachine(1).getDisk()).saveLayout(CONFIG.layout());
        cluster.getMachine(1).setFileConfig(CONFIG.withLayout(GROWN));
        List.of(0, 1).forEach(this::startNode);
        getProcess(0).adoptLayout(GROWN);
        assertThat(getProcess(1).getCluster().layout()).isEqualTo(CONFIG.layout());

        sendMessage(0, 1);

        assertThat(deliveries).containsExactly(3);
    }

    @Test
    void heldMessagesAreDroppedWhenAnotherLayoutGetsTheirVersion() {
        cluster.getMachine(1).setFileConfig(createEditedConfig(GROWN.version()));
        List.of(0, 1).forEach(this::startNode);
        sendMessage(1, 0);

        getProcess(0).execute(() -> getProcess(0).adoptLayout(GROWN));
        cluster.getScheduler().runFor(SECOND);

        assertThat(deliveries).isEmpty();
        assertThat(cluster.getLogEvents()).extracting(LogEvent::name).contains("link_refused");
    }

    @Test
    void layoutFromAFileSpreadsOnceAPeerHasConfirmedIt() {
        cluster.getMachine(1).setFileConfig(CONFIG.withLayout(GROWN));
        List.of(0, 1, 2).forEach(this::startNode);
        getProcess(0).adoptLayout(GROWN);
        sendMessage(1, 2);
        assertThat(deliveries).isEmpty();

        sendMessage(1, 0);

        assertThat(deliveries).containsExactly(3, 3);
    }

    @Test
    void peerWithoutACommonProtocolVersionIsRefused() {
        Handshake current = Handshake.createFor(CONFIG.layout());
        assertThat(current.findConflict(createHandshake(6, 7))).isNull();
        assertThat(current.findConflict(createHandshake(2, 5))).contains("versions 2 to 5", "6 to 6", "CHANGELOG.md");
        assertThat(current.findConflict(createHandshake(7, 7))).contains("versions 7 to 7");
    }

    private static Handshake createHandshake(int oldestProtocol, int newestProtocol) {
        Layout layout = CONFIG.layout();
        return new Handshake(
                oldestProtocol,
                newestProtocol,
                layout.version(),
                layout.computeChecksum(),
                layout.ledgers().size(),
                layout.nodes().size());
    }

    private static ClusterConfig createConfig(String... ledgers) {
        return new Topology(List.of(ledgers), 1, 2, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
    }

    private static ClusterConfig createEditedConfig(long layoutVersion) {
        return CONFIG.withLayout(new Layout(layoutVersion, CONFIG.ledgers(), CONFIG.nodes(), List.of(), List.of()));
    }

    private void startNode(int nodeIndex) {
        cluster.getMachine(nodeIndex)
                .start(runtime -> new ScriptedNode(
                        (_, _) -> deliveries.add(runtime.getCluster().ledgers().size())));
    }

    private SimulatedProcess getProcess(int nodeIndex) {
        return cluster.getMachine(nodeIndex).getRunningProcess();
    }

    private void sendMessage(int sender, int receiver) {
        getProcess(sender).connect(receiver).send(SchemaMessages.encodeMessage(Ping.getDefaultInstance()));
        cluster.getScheduler().runFor(SECOND);
    }
}
