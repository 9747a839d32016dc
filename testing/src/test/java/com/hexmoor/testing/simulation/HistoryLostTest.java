package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.client.LibraryConnection;
import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk returns to an earlier copy, and no archive shows it. Only a client knows that operations are lost. */
class HistoryLostTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final int TIMEOUT_MILLIS = 20_000;
    private static final Request BALANCE =
            new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, PAYEE)));

    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final Connection client = createClient();
    private long lastId = 9_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextOperationAfterALostResultIsRefused(boolean keepsGateway) {
        Map<SimulatedMachine, SimulatedDisk> disks = copyDisks(keepsGateway);
        Result lost = submitPayment(client);
        restartOnDisks(disks);

        assertThat(submitPayment(client).code()).isEqualTo(ResultCode.HISTORY_LOST);
        assertThat(sendRequest(createClient(), new Request.ReadPosition()))
                .isEqualTo(new Reply.Position(lost.position() - 1));
    }

    @Test
    void lossIsReportedAfterTheNewLogHasPassedTheLostPosition() {
        Map<SimulatedMachine, SimulatedDisk> disks = copyDisks(false);
        Result lost = submitPayment(client);
        Connection reader = createClient();
        assertThat(sendRequest(reader, BALANCE)).isInstanceOf(Reply.Balances.class);
        restartOnDisks(disks);
        Connection newClient = createClient();
        submitPayment(newClient);
        assertThat(submitPayment(newClient).position()).isGreaterThan(lost.position());

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            assertThat(submitPayment(client).code()).isEqualTo(ResultCode.HISTORY_LOST);
            assertThat(((Reply.Failure) sendRequest(reader, BALANCE)).code()).isEqualTo(ErrorCode.HISTORY_LOST);
            assertThat(submitPayment(newClient).code()).isEqualTo(ResultCode.COMMITTED);
            restartOnDisks(copyDisks(false));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyACursorPastTheLossIsRefused(boolean keepsGateway) {
        long keptPosition = submitPayment(client).position();
        String keptCursor = readEvents("", keptPosition).nextCursor();
        Map<SimulatedMachine, SimulatedDisk> disks = copyDisks(keepsGateway);
        submitPayment(client);
        String lostCursor = readEvents(keptCursor, 0).nextCursor();
        restartOnDisks(disks);
        Connection newClient = createClient();
        List<TransferId> newIds =
                List.of(submitPayment(newClient).id(), submitPayment(newClient).id());

        assertThat(sendRequest(newClient, new Request.ReadEvents(lostCursor, 0, List.of(), 10, 0)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST));
        assertThat(readEvents(keptCursor, 0).events())
                .map(event -> event.operation().id())
                .isEqualTo(newIds);
    }

    @Test
    void eventRaisesThePositionOfMonotonicReads() {
        long position = submitPayment(client).position();
        LibraryConnection reader = createClient();

        sendRequest(reader, new Request.ReadEvents("", position, List.of(), 10, 0));

        assertThat(reader.getHighestPosition()).isEqualTo(position);
    }

    @Test
    void secondRestoreRefusesOnlyTheMarksThatTheFirstHasLost() {
        var marks = new MarkCheck();
        SimulationContext context = new StartedCluster(RestoredBackupTest.SETTINGS).context;
        var ids = new IdGenerator(1);
        ClusterRun run = ClusterRun.startCluster(context, ids);
        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            run.requireFinished("the setup finishes");
            run.context.getScheduler().runFor(10 * SECOND);
            marks.recordMark(run.context);
            var source = new SimulatedArchive(new SplittableRandom(1));
            source.getObjects().putAll(run.stores.getCurrentStore().getObjects());
            run.submitNewTransfer();
            run.requireFinished("the transfer that is lost finishes");
            marks.recordMark(run.context);

            SimulatedCluster restored = SimulatedRestores.createCluster(
                    2 + restoreCount, SimulatedRestores.readBackup(source), SimulatedRestores.createOptions(false));
            restored.getScheduler().runFor(run.context.getScheduler().getNowNanos());
            run = ClusterRun.startCluster(
                    new SimulationContext(restored, Scenario.NO_FAULTS, run.context.getRandom()), ids);
            run.submitNewTransfer();
            run.requireFinished("the restored log passes the lost position");
            run.resumeRestore(source);
            marks.requireVerdicts(run.context, SimulatedRestores.findPosition(source));
        }
    }

    @Test
    void clientThatSawNothingLostContinues() {
        submitPayment(client);
        Map<SimulatedMachine, SimulatedDisk> disks = copyDisks(false);
        submitPayment(createClient());
        restartOnDisks(disks);

        assertThat(submitPayment(client).code()).isEqualTo(ResultCode.COMMITTED);
    }

    @Test
    void powerLossOfEveryMachineLosesNoHistory() {
        for (int round = 0; round < 3; round++) {
            assertThat(submitPayment(client).code()).isEqualTo(ResultCode.COMMITTED);
            cluster.context.getCluster().getMachines().forEach(SimulatedMachine::losePower);
            cluster.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        }
    }

    @Test
    void addingAnArchiveLosesNoHistory() {
        submitPayment(client);
        cluster.context
                .getCluster()
                .getMachines()
                .forEach(machine ->
                        ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", "file:/archive")));
        restartOnDisks(copyDisks(false));

        assertThat(submitPayment(client).code()).isEqualTo(ResultCode.COMMITTED);
    }

    private EventPage readEvents(String cursor, long fromPosition) {
        Reply reply = sendRequest(createClient(), new Request.ReadEvents(cursor, fromPosition, List.of(), 10, 0));
        return ReplyMapper.createEventPage((Reply.Events) reply, cluster.context.getLedgers());
    }

    private LibraryConnection createClient() {
        LibraryConnection connection;
        do {
            connection = new LibraryConnection(
                    cluster.context.getCluster(),
                    cluster.context.getLedgers(),
                    ClusterGenerator.ADMIN_TOKEN,
                    () -> {},
                    _ -> {});
        } while (!connection.retriesRefusals());
        return connection;
    }

    private Map<SimulatedMachine, SimulatedDisk> copyDisks(boolean omitsGateway) {
        scheduler.runFor(2 * SECOND);
        var disks = new LinkedHashMap<SimulatedMachine, SimulatedDisk>();
        cluster.context
                .findMachines(node -> !omitsGateway || node.role() != Role.GATEWAY)
                .forEach(machine -> disks.put(machine, machine.getDisk().copy()));
        return disks;
    }

    /** Returns once the closed links are noticed, and before a leader is elected. */
    private void restartOnDisks(Map<SimulatedMachine, SimulatedDisk> disks) {
        disks.forEach((machine, disk) -> {
            machine.crash();
            machine.setDisk(disk);
        });
        scheduler.runFor(SECOND / 20);
        disks.keySet().forEach(machine -> machine.start(NodeFactory::createNode));
    }

    private Result submitPayment(Connection connection) {
        var results = new ArrayList<Result>();
        connection.submitItems(
                List.of(new Connection.Item(
                        Transfer.of(TransferId.of(++lastId), "USD", PAYER, PAYEE, 1), results::add)),
                TIMEOUT_MILLIS);
        assertThat(scheduler.runUntil(() -> !results.isEmpty(), 30 * SECOND)).isTrue();
        return results.getFirst();
    }

    private Reply sendRequest(Connection connection, Request request) {
        var replies = new ArrayList<Reply>();
        connection.sendRequest(request, TIMEOUT_MILLIS, replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 30 * SECOND)).isTrue();
        return replies.getFirst();
    }
}
