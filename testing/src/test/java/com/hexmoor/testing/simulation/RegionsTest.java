package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each zone is a region, with a gateway and its clients. */
class RegionsTest {
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final String OMITTED_BYTES = "hexmoor_chunk_omitted_bytes_total";

    /** For batching, syncs and the messages inside regions. */
    private static final int LOCAL_MILLIS = 10;

    private SimulationContext context;
    private long lastId = 1L << 40;

    @ParameterizedTest
    @ValueSource(ints = {30, 250})
    void transferTakesOneRoundTripInTheLeadersRegionAndOneAndAHalfElsewhere(int roundTripMillis) {
        startRegions(roundTripMillis, Map.of());
        int leaderZone = findLeaderZone();
        for (int zone = 0; zone < 3; zone++) {
            double floorMillis = (zone == leaderZone ? 1 : 1.5) * roundTripMillis;
            double maxMillis = floorMillis + LOCAL_MILLIS + roundTripMillis / 20.0;
            assertThat(measureLatencies(zone, 1, 1000).getAverage()).isBetween(floorMillis, maxMillis);
            assertThat(measureLatencies(zone, 300, 8).getAverage()).isBetween(floorMillis, maxMillis);
        }
    }

    /** The shortest election timeout is 100 ms, and a vote takes longer between the most distant regions. */
    @ParameterizedTest
    @CsvSource({"30, 1000", "80, 1000", "250, 3000"})
    void regionIsCutOffWithoutARefusal(int roundTripMillis, long maxGapMillis) {
        for (int leaderOffset = 0; leaderOffset < 3; leaderOffset++) {
            startRegions(roundTripMillis, Map.of());
            int lostZone = (findLeaderZone() + leaderOffset) % 3;
            for (SimulatedMachine machine : context.findMachines(node -> node.zone() == lostZone)) {
                int index = machine.getConfig().index();
                context.getScheduler()
                        .schedule(
                                2 * SECOND,
                                () -> context.getCluster().getNetwork().isolate(index));
            }
            assertThat(measureLatencies((lostZone + 1) % 3, 10, 400).getMax()).isLessThan(maxGapMillis);
        }
    }

    /** A follower omits the records of a chunk only if its relay has a copy from the gateway. */
    @ParameterizedTest
    @CsvSource({"region, false", "local, true"})
    void gatewayCopiesChunksToTheRelaysOfOtherZonesOnlyInsideARegion(String zoneScope, boolean expectsCopies) {
        startRegions(30, Map.of("zone_scope", zoneScope, "chunk_copy_min_bytes", "1"));
        int leaderZone = findLeaderZone();
        SimulatedMachine follower = context.findMachines(
                        node -> node.role() == Role.SEQUENCER && node.zone() != leaderZone)
                .getFirst();
        double initialBytes = follower.getRunningProcess().sumMetric(OMITTED_BYTES);
        measureLatencies(leaderZone, 1, 200);

        assertThat(follower.getRunningProcess().sumMetric(OMITTED_BYTES) > initialBytes)
                .isEqualTo(expectsCopies);
    }

    private void startRegions(int roundTripMillis, Map<String, String> settings) {
        var topology = new Topology(List.of("USD", "EUR"), 2, 3, 2, 0);
        context = new StartedCluster(topology, settings, Link.MAX_MESSAGE_BYTES).context;
        List<NodeConfig> nodes = context.getCluster().getConfig().nodes();
        for (NodeConfig source : nodes) {
            for (NodeConfig target : nodes) {
                if (source.zone() != target.zone()) {
                    context.getCluster()
                            .getNetwork()
                            .setRouteDelayNanos(source.index(), target.index(), roundTripMillis * MILLISECOND / 2);
                }
            }
        }
        context.getScheduler().runFor(10 * SECOND);
    }

    private int findLeaderZone() {
        return context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                .filter(machine -> machine.getStatus().leader())
                .mapToInt(machine -> machine.getConfig().zone())
                .findFirst()
                .orElseThrow();
    }

    /** Every fourth transfer is an FX transfer. All must commit. Returns their latencies in milliseconds. */
    private LongSummaryStatistics measureLatencies(int zone, int intervalMillis, int transferCount) {
        SimulatedMachine gateway = context.findMachines(node -> node.role() == Role.GATEWAY && node.zone() == zone)
                .getFirst();
        var connection = new FrameConnection(context, gateway.getConfig().index(), ClusterGenerator.ADMIN_TOKEN);
        context.getScheduler().runFor(SECOND);
        var latencies = new LongSummaryStatistics();
        var codes = new HashSet<ResultCode>();
        for (int index = 0; index < transferCount; index++) {
            long startNanos = context.getScheduler().getNowNanos();
            var item = new Connection.Item(
                    createTransfer(index % 4 == 0 ? List.of("USD", "EUR") : List.of("USD")), result -> {
                        latencies.accept((context.getScheduler().getNowNanos() - startNanos) / MILLISECOND);
                        codes.add(result == null ? null : result.code());
                    });
            connection.submitItems(List.of(item), TIMEOUT_MILLIS);
            context.getScheduler().runFor(intervalMillis * MILLISECOND);
        }
        context.requireProgress(
                "every transfer finishes", 20 * SECOND, () -> latencies.getCount() == transferCount, () -> "");
        connection.close();
        assertThat(codes).containsExactly(ResultCode.COMMITTED);
        return latencies;
    }

    private Transfer createTransfer(List<String> ledgers) {
        long amount = ++lastId % 2 == 0 ? 1 : -1;
        var legs = new ArrayList<Leg>();
        for (String ledger : ledgers) {
            legs.add(new Leg(ledger, AccountUniverse.FUNDED_ACCOUNTS.getFirst(), -amount));
            legs.add(new Leg(ledger, AccountUniverse.FUNDED_ACCOUNTS.getLast(), amount));
        }
        return Transfer.of(TransferId.of(lastId), legs.toArray(Leg[]::new));
    }
}
