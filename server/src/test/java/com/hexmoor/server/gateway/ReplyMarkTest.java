package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Relays and replicas give the second gateway positions that the leader has not reported to it. */
class ReplyMarkTest {
    private static final Request BALANCE = createBalanceRead(1, USD, 1);

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final List<SimulatedMachine> sequencers = fixture.findMachines(Role.SEQUENCER);
    private final int gateway = fixture.getGateway(1).getSelf().index();
    private final FrameClient client = fixture.openLink(1);

    @BeforeEach
    void connectClient() {
        client.sendFrame(new Hello(Hello.VERSION, GatewayFixture.ADMIN_SECRET, false, true)::encode);
        fixture.runForMillis(1000);
    }

    @Test
    void cursorOfAWaitingReaderCoversItsEvent() {
        String cursor = client.callGateway(new Request.ReadEvents("", 1, List.of(), 1000, 0), Reply.Events.class)
                .nextCursor();
        long requestId = client.sendRequest(10_000, new Request.ReadEvents(cursor, 0, List.of(), 10, 5000));
        blockSequencerMessages();
        long position = commitTransfer();

        var page = (Reply.Events) client.waitForReply(requestId);

        requireMark(position);
        assertThat(HistoryMark.decode(new ByteReader(Base64.getUrlDecoder().decode(page.nextCursor()))))
                .isEqualTo(client.mark);
    }

    @Test
    void markCoversABalance() {
        blockSequencerMessages();
        long position = commitTransfer();
        fixture.runForMillis(20);

        assertThat(client.callGateway(BALANCE, Reply.Balances.class).position()).isEqualTo(position);
        requireMark(position);
    }

    @Test
    void markCoversAResolution() {
        long hold = client.submitOperation(createTransfer(2, USD, 1, 2, 1).convertToHold(4_000_000_000_000_000L, ""))
                .position();
        blockSequencerMessages();
        fixture.runForMillis(1000);

        client.callGateway(
                new Request.ResolveHolds(List.of(new ResolutionItem(USD, hold, 0, 2, true, 0))),
                Reply.Resolutions.class);

        requireMark(hold + 1);
    }

    @Test
    void markCoversADuplicate() {
        blockSequencerMessages();
        long position = commitTransfer();

        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).position())
                .isEqualTo(position);
        requireMark(position);
    }

    @Test
    void readOfTheLastPositionsNeedsNoSequencer() {
        blockSequencerMessages();
        long position = commitTransfer();
        sequencers.forEach(SimulatedMachine::crash);
        fixture.runForMillis(10_000);

        client.callGateway(BALANCE, Reply.Balances.class);

        assertThat(client.mark.position()).isEqualTo(position);
    }

    /** A mark with the earlier branch would get history_lost, although nothing is lost. */
    @Test
    void positionOfAnUnknownBranchIsNotReturned() {
        blockSequencerMessages();
        sequencers.forEach(SimulatedMachine::crash);
        sequencers.forEach(sequencer -> sequencer.start(NodeFactory::createNode));
        fixture.runForMillis(20);
        commitTransfer();
        fixture.runForMillis(20);

        assertThat(client.getFailureCode(BALANCE)).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
    }

    private void blockSequencerMessages() {
        sequencers.forEach(sequencer ->
                fixture.cluster.getNetwork().block(sequencer.getConfig().index(), gateway));
    }

    private long commitTransfer() {
        FrameClient.Result result = fixture.admin.submitOperation(createTransfer(1, USD, 1, 2, 1));
        assertThat(result.code()).isNull();
        return result.position();
    }

    private void requireMark(long position) {
        assertThat(client.mark.position()).isEqualTo(position);
        fixture.admin.callGateway(new Request.CheckHistory(client.mark), Reply.Position.class);
    }
}
