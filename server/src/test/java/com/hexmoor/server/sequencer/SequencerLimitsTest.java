package com.hexmoor.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.auth.Scope;
import com.hexmoor.server.auth.TokenCommand;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.wire.LogCursor;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SequencerLimitsTest {
    @Test
    void deadGatewaysDoNotGrowTheSnapshot() {
        var sessions = new SessionTable();
        for (long session = 1; session <= 1000; session++) {
            for (long number = 1; number <= 512; number++) {
                sessions.addPlacement(session, new SessionTable.Placement(number, 1L << 40, 1L << 40), 1);
            }
        }
        var out = new ByteWriter();
        sessions.encode(out);

        assertThat(out.getLength()).isLessThan(1 << 20);
        assertThat(sessions.findPlacement(1000, 1)).isNotNull();
    }

    @Test
    void stateLargerThanOneMessageReachesGatewaysAndEmptySequencer() {
        var group = new SequencerGroup(1, Map.of());
        group.cluster.getNetwork().setMaxMessageBytes(8 << 10);
        var scope = new Scope(Collections.nCopies(FrameLimits.MAX_SCOPE_RANGES, new ScopeRange(0, 1L << 62, 1L << 62)));
        for (String hash : List.of("01", "02", "03")) {
            var creation = new TokenCommand.Create(hash, "member", TokenRole.READ, scope);
            group.runOnGateway(
                    0,
                    gateway -> gateway.client.changeTokens(
                            TestGateway.ADMIN_TOKEN_ID,
                            creation,
                            refusal -> assertThat(refusal).isNull()));
        }
        group.commitChunks(SequencerGroup.USD, 100);
        int leader = group.findLeader();
        group.getMachine(leader).crash();
        group.getMachine(leader).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
        group.start(leader);
        group.waitUntilReady();

        group.checkAcknowledgements();
        group.checkSlices(leader, SequencerGroup.USD, LogCursor.START);
        assertThat(group.gateways
                        .getLast()
                        .client
                        .getTokenTable()
                        .findValidToken("03")
                        .scope())
                .isEqualTo(scope);
    }
}
