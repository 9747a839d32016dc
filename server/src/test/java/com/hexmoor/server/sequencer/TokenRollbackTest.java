package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All sequencers return on disks that lack an archived revocation, while the gateways keep running. */
class TokenRollbackTest {
    private final SequencerGroup group = new SequencerGroup(1, Map.of("archive_url", "file:/archive"));

    @Test
    void resentCommandDoesNotHideALostRevocation() {
        sendCommand(new TokenCommand.Create("payer hash", "payer", TokenRole.TRANSFER, Scope.UNRESTRICTED));
        List<SimulatedDisk> oldDisks = IntStream.range(0, 3)
                .mapToObj(sequencer -> group.getMachine(sequencer).getDisk().copy())
                .toList();
        sendCommand(new TokenCommand.Revoke(2));
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).crash();
            group.getMachine(sequencer).setDisk(oldDisks.get(sequencer));
        }
        sendCommand(new TokenCommand.Create("reader hash", "reader", TokenRole.READ, Scope.UNRESTRICTED));

        IntStream.range(0, 3).forEach(group::start);
        group.scheduler.runFor(15 * SECOND);

        assertThat(IntStream.range(0, 3).mapToObj(group::getStatus).flatMap(status -> status.problems().stream()))
                .anyMatch(problem -> problem.contains("token changes that the log lacks"));
    }

    /** Returns once the archive has had time to store the result. */
    private void sendCommand(TokenCommand command) {
        group.runOnGateway(0, gateway -> gateway.client.changeTokens(TestGateway.ADMIN_TOKEN_ID, command, _ -> {}));
        group.scheduler.runFor(30 * SECOND);
    }
}
