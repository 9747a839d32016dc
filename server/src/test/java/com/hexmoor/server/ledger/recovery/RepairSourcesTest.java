package com.hexmoor.server.ledger.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.messages.RepairTimeouts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairSourcesTest {
    private static final List<Integer> PEERS = List.of(1, 2, 3, 4);

    private final RepairSources sources = new RepairSources();

    @Test
    void narrowRoundsKeepTwoRequestsInFlight() {
        assertThat(sendRound(false, 1)).containsExactly(1, 2);
        assertThat(sendRound(false, 2)).isEmpty();
        sources.onReply(1, 1);
        assertThat(sendRound(false, 3)).hasSize(1).doesNotContain(2);
    }

    @Test
    void wideRoundSkipsThePeersInFlight() {
        sendRound(false, 1);
        assertThat(sendRound(true, 2)).containsExactlyInAnyOrder(3, 4);
        assertThat(sendRound(true, 2 + RepairTimeouts.WIDEN_NANOS)).containsExactlyInAnyOrderElementsOf(PEERS);
    }

    @Test
    void peersThatTimedOutAreAskedLast() {
        sendRound(false, 1);
        assertThat(sendRound(false, 1 + RepairTimeouts.WIDEN_NANOS)).containsExactlyInAnyOrder(3, 4);
    }

    private List<Integer> sendRound(boolean asksAll, long nowNanos) {
        var askedPeers = new ArrayList<Integer>();
        sources.sendRound(PEERS, asksAll, nowNanos, askedPeers::add);
        return askedPeers;
    }
}
