package com.hexmoor.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of three ledgers reports an allowance of 400 bytes to two gateways. */
class HeapAllowancePoolsTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");

    private final LedgerAdmission[] gates = new LedgerAdmission[LEDGERS.size()];

    HeapAllowancePoolsTest() {
        NodeRuntime runtime = new ComponentHarness(1, Map.of()).getRuntime();
        var sequencer = new SequencerClient(runtime, new PeerLinks(runtime), 1, new NoOpListener());
        for (int ledger = 0; ledger < gates.length; ledger++) {
            gates[ledger] = new LedgerAdmission(runtime, 0, sequencer);
            gates[ledger].allowance = new HeapAllowance(1, 400, false);
        }
    }

    @Test
    void ledgersOfANodeKeepHalfOfTheirAllowancesAndUseAtMostTheSum() {
        assertThat(exhaustAllowances(1, 0, 1, 2)).containsExactly(400, 100, 100);
    }

    @Test
    void ledgersOfDifferentNodesShareNoAllowance() {
        assertThat(exhaustAllowances(3, 0, 1, 2)).containsExactly(200, 200, 200);
    }

    @Test
    void unknownAllowanceAddsNothingToThePool() {
        gates[2].allowance = HeapAllowance.UNKNOWN;

        assertThat(exhaustAllowances(1, 0, 1)).containsExactly(300, 100);
    }

    /** Charges each of ledgers in turn with the most that leaves it allowance, and returns those byte counts. */
    private long[] exhaustAllowances(int nodesPerZone, int... ledgers) {
        var pools = new HeapAllowancePools(
                new Topology(LEDGERS, nodesPerZone, 2, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of())),
                gates);
        return IntStream.of(ledgers)
                .mapToLong(ledger -> {
                    UnreportedUsage usage = gates[ledger].unreportedBytes;
                    while (usage.getCount() < 10_000 && pools.hasAllowance(ledger, Long.MAX_VALUE)) {
                        usage.addUnits(1);
                    }
                    usage.addUnits(-1);
                    return usage.getCount();
                })
                .toArray();
    }

    private static final class NoOpListener implements SequencerClient.Listener {
        @Override
        public void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis) {}

        @Override
        public void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced) {}

        @Override
        public void onTokenTableChanged(TokenTable table) {}
    }
}
