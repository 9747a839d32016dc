package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.ClientHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the committed files of each released format. A failure means that an upgrade would lose or rebuild data. */
class FormatVersionTest {
    private static final Path FIXTURES = Path.of(System.getProperty("hexmoor.checkout"), "testing/src/test/fixtures");

    /** The simulated wall clock starts again where the fixture's did, and must pass the last batch's time. */
    private static final long FIXTURE_AGE_NANOS = 60 * SECOND;

    /** A fixture of version 4 must have a file of each of these kinds. */
    private static final List<String> VERSION_4_PATHS = List.of(
            "archive/manifests/.*",
            "archive/.*/roots/.*",
            "archive/.*/tails/.*",
            "archive/.*/snapshots/.*",
            "archive/.*\\.accounts",
            "archive/.*\\.segment",
            "archive/.*\\.partition",
            "archive/.*/ids/.*\\.summary",
            "gateway-0/opening-shares",
            "ledger-usd-0/layout/.*",
            "ledger-.*\\.claims",
            "ledger-.*\\.increment",
            "ledger-.*\\.run");

    @Test
    void readsVersion1() throws IOException {
        verifyFixture(new FormatFixture(FIXTURES.resolve("format-v1")));
    }

    @Test
    void readsVersion2() throws IOException {
        verifyFixture(new FormatFixture(FIXTURES.resolve("format-v2")));
    }

    @Test
    void readsVersion3() throws IOException {
        verifyFixture(new FormatFixture(FIXTURES.resolve("format-v3")));
    }

    /** Commit 905586be wrote format-v3-release. An earlier build of the same version wrote format-v3. */
    @Test
    void readsReleasedVersion3() throws IOException {
        verifyFixture(new FormatFixture(FIXTURES.resolve("format-v3-release")));
    }

    @Test
    void readsAndRestoresVersion4() throws IOException {
        verifyVersion4(FormatFixture.open("format-v4"), 4);
    }

    @Test
    void restoresFromAnArchiveOfReleasedVersion3() throws IOException {
        verifyRestore(new FormatFixture(FIXTURES.resolve("format-v3-release")));
    }

    @Test
    void restoresFromAnArchiveOfVersion2() throws IOException {
        verifyRestore(new FormatFixture(FIXTURES.resolve("format-v2")));
    }

    @Test
    void restoresFromAnArchiveOfVersion3() throws IOException {
        verifyRestore(new FormatFixture(FIXTURES.resolve("format-v3")));
    }

    private static void verifyRestore(FormatFixture fixture) throws IOException {
        List<ObjectNode> order = parseOrder(Files.readString(fixture.getOrderFile()));

        assertThat(parseOrder(FormatFixture.formatOrder(fixture.restoreOrder())))
                .isEqualTo(order.subList(0, order.size() - FormatFixture.UNDECIDED_COUNT));
    }

    /** With -Dhexmoor.newFixture=NAME, keeps the files as a new fixture. */
    @Test
    void readsWhatTheCurrentCodeWrites(@TempDir Path temporaryDirectory) throws IOException {
        String name = System.getProperty("hexmoor.newFixture");
        var fixture =
                new FormatFixture(name == null ? temporaryDirectory : Files.createDirectory(FIXTURES.resolve(name)));
        fixture.writeFiles();
        verifyVersion4(fixture, ClusterVersion.NEWEST);
    }

    private static void verifyVersion4(FormatFixture fixture, int clusterVersion) throws IOException {
        Set<String> paths = fixture.listPaths();
        assertThat(VERSION_4_PATHS).allMatch(pattern -> paths.stream().anyMatch(path -> path.matches(pattern)));
        verifyFixture(fixture);
        Version4Content content = fixture.readVersion4Content();

        SimulationContext restarted = fixture.loadFiles();
        restarted.getScheduler().runFor(FIXTURE_AGE_NANOS);
        List<LogEntry> order = FormatFixture.startAndReadOrder(restarted);
        Version4Content.verifyLayout(restarted, clusterVersion);
        content.verifyCluster(restarted, order);

        SimulationContext stopped = fixture.loadFiles();
        stopped.getScheduler().runFor(FIXTURE_AGE_NANOS);
        SimulationContext restored =
                SimulatedRestores.restoreCluster(stopped, stopped.getCluster().getArchive());
        List<LogEntry> restoredOrder = FormatFixture.startAndReadOrder(restored);
        assertThat(restoredOrder).isEqualTo(order.subList(0, order.size() - FormatFixture.UNDECIDED_COUNT));
        content.verifyCluster(restored, restoredOrder);
    }

    private static void verifyFixture(FormatFixture fixture) throws IOException {
        List<LogEntry> order = fixture.recoverOrder();
        assertThat(parseOrder(FormatFixture.formatOrder(order)))
                .isEqualTo(parseOrder(Files.readString(fixture.getOrderFile())));

        verifyCluster(fixture.loadCluster(), order);
    }

    /** Starts the stopped cluster of context, repeats every operation of order, and audits the result. */
    static void verifyCluster(SimulationContext context, List<LogEntry> order) {
        context.getScheduler().runFor(FIXTURE_AGE_NANOS);
        verifyReplicasAlone(context);

        // The audit requires each published operation to have been submitted before any client saw its position.
        listSubmitted(order)
                .forEach(entry -> context.getHistory()
                        .recordSubmission(ClientHistory.UNORDERED, entry.principal(), entry.submittedOperation()));
        Version4Content.recordApprovals(context, order);
        new Supervisor(context).restoreAll();
        var workload = new Workload(context);

        // Repeating the operations tests the id index, since the audit requires each to be a duplicate or a conflict.
        List<LedgerOperation> operations =
                listSubmitted(order).map(LogEntry::submittedOperation).toList();
        workload.submitOperations(workload.getAdmin(), operations);
        context.requireProgress("repeats finish", 60 * SECOND, workload::isFinished, workload::describeUnfinished);

        var audit = new FinalAudit(context, workload.getAdmin());
        audit.sendRequests(FormatFixture.createStatementRequests());
        var tokens = (Reply.Tokens)
                audit.sendRequests(List.of(new Request.ListTokens())).getFirst();
        assertThat(tokens.tokens())
                .map(token -> new Request.CreateToken(token.principal(), token.role(), token.scope()))
                .contains(FormatFixture.SCOPED_TOKEN);
        audit.auditCluster();
        assertThat(context.getCluster().getLogEvents())
                .map(LogEvent::name)
                .doesNotContain("replica_rebuilding", "log_segment_discarded", "log_segment_damaged");
    }

    /** Gives duplicates the flat form in which release 1.0.0 printed them. */
    private static List<ObjectNode> parseOrder(String text) throws IOException {
        List<ObjectNode> entries = new ObjectMapper()
                .readerFor(ObjectNode.class)
                .<ObjectNode>readValues(text)
                .readAll();
        for (ObjectNode entry : entries) {
            if (entry.remove("repeated") instanceof ObjectNode repeated) {
                entry.put("duplicate", true).setAll(repeated);
            }
        }
        return entries;
    }

    private static Stream<LogEntry> listSubmitted(List<LogEntry> order) {
        return order.stream()
                .filter(entry -> !(entry.operation() instanceof LedgerCreation))
                .filter(entry -> !(entry.submittedOperation() instanceof HoldResolution));
    }

    /** With no peer to copy from, each USD replica must recover its undecided transfers from its own files. */
    private static void verifyReplicasAlone(SimulationContext context) {
        for (SimulatedMachine machine :
                context.findMachines(node -> node.ledgers().contains(0))) {
            machine.start(NodeFactory::createNode);
            context.getScheduler().runFor(SECOND / 10);
            assertThat(machine.getStatus().replicas())
                    .map(NodeStatus.Replica::waitingCount)
                    .containsExactly((long) FormatFixture.UNDECIDED_COUNT);
            machine.crash();
        }
    }
}
