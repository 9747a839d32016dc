package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.sequencer.log.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
    @Test
    void logOfANewerClusterVersionIsRefused() {
        var state = new SequencerState();
        ByteWriter noOp = state.encodeNoOp(LogEntry.createBuffer(64), 1, 0, LogLineage.EMPTY, null, List.of());
        int versionOffset =
                noOp.getLength() - AccountQuotas.NONE.encode(new ByteWriter()).getLength() - 1;
        assertThat((int) noOp.getArray()[versionOffset]).isEqualTo(4);
        applyNoOp(state, noOp);

        noOp.getArray()[versionOffset] = ClusterVersion.NEWEST + 1;
        assertThatThrownBy(() -> applyNoOp(state, noOp)).hasMessageContaining("clusterVersion=5");
    }

    private static void applyNoOp(SequencerState state, ByteWriter noOp) {
        state.applyEntry(LogEntry.create(noOp, SequencerState.NO_OP_ENTRY, 1, 1, 0, 0, 0), (_, _) -> {});
    }
}
