package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MICROSECOND;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A loaded cluster with two leaves a zone, a mean round trip of 3 ms, and a batch every 4 ms. */
class RelayRoundsTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD");
    private static final long BATCH_INTERVAL_NANOS = 4 * MILLISECOND;
    private static final long STEP_NANOS = 250 * MICROSECOND;
    private static final int TIMEOUT_MILLIS = 10_000;

    private record Route(NodeConfig source, NodeConfig target) {}

    private final StartedCluster cluster = new StartedCluster(
            new Topology(LEDGERS, LEDGERS.size(), 9, 0, 2),
            Map.of(
                    "batch_interval_micros",
                    Long.toString(BATCH_INTERVAL_NANOS / MICROSECOND),
                    "gateway_tick_micros",
                    "2000"),
            Link.MAX_MESSAGE_BYTES);
    private final SimulationContext context = cluster.context;
    private final SimulatedNetwork network = context.getCluster().getNetwork();
    private final List<NodeConfig> nodes = context.getCluster().getConfig().nodes();
    private final List<FrameConnection> connections = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);

    /** The messages that a node sends on a route at one time share a packet. */
    private final Map<Route, Set<Long>> sendTimesByRoute = new HashMap<>();

    /** In microseconds, by the ledgers of a transfer, or the kind of a read. */
    private final Map<String, LongSummaryStatistics> latencies = new TreeMap<>();

    private long lastId = 1L << 40;
    private int pendingCount;

    RelayRoundsTest() {
        network.setMeanLatencyNanos(1500 * MICROSECOND);
        for (NodeConfig gateway : context.getCluster().getConfig().findNodes(Role.GATEWAY)) {
            connections.add(new FrameConnection(context, gateway.index(), ClusterGenerator.ADMIN_TOKEN));
        }
        context.getScheduler().runFor(SECOND);
    }

    @Test
    void relaySendsEachPeerAboutOnePacketPerBatch() {
        measureLoad();

        double batchCount = (double) SECOND / BATCH_INTERVAL_NANOS;
        sendTimesByRoute.forEach((route, sendTimes) -> {
            if (route.source.role() == Role.RELAY) {
                boolean carriesOnlyReads =
                        route.target.role() == Role.LEDGER && route.target.zone() != route.source.zone();
                assertThat(sendTimes.size() / batchCount)
                        .as("%s to %s", route.source.id(), route.target.id())
                        .isLessThan(carriesOnlyReads ? 0.7 : 1.2);
            }
        });
    }

    @Test
    void slowLedgerDelaysNoOtherLedgerOfItsRelay() {
        measureLoad();
        double normalMicros = getMeanMicros("EUR");
        for (int zone = 0; zone < 3; zone++) {
            for (String ledger : List.of("gbp", "jpy", "chf")) {
                delayNode("ledger-" + ledger + "-" + zone);
            }
        }
        measureLoad();

        assertThat(getMeanMicros("GBP")).isGreaterThan(normalMicros + 15_000);
        assertThat(getMeanMicros("EUR")).isLessThan(normalMicros + 1000);
    }

    @Test
    void slowCopiesInDifferentZonesDelayNoTransfer() {
        measureLoad();
        double normalMicros = getMeanMicros("USD+EUR");
        delayNode("ledger-usd-0");
        delayNode("ledger-eur-1");
        measureLoad();

        assertThat(getMeanMicros("USD+EUR")).isLessThan(normalMicros + 8000);
    }

    @Test
    void relaysLeaveUnevenSequencerUntilItRecovers() {
        NodeConfig follower = context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                .filter(machine -> !machine.getStatus().leader())
                .findFirst()
                .orElseThrow()
                .getConfig();
        network.setExtraLatencyNanos(follower.index(), 6 * MILLISECOND);
        runLoad(4 * SECOND);
        for (int step = 0; step < 50; step++) {
            runLoad(100 * MILLISECOND);
            assertThat(listSequencerZones(follower.zone())).as("step=%d", step).doesNotContain(follower.zone());
        }

        network.setExtraLatencyNanos(follower.index(), 0);
        context.getScheduler().runFor(10 * SECOND);
        assertThat(listSequencerZones(follower.zone())).containsOnly(follower.zone());
    }

    /** Returns the zone of the sequencer that feeds each relay of zone. */
    private List<Integer> listSequencerZones(int zone) {
        return context.findMachines(node -> node.role() == Role.RELAY && node.zone() == zone).stream()
                .map(relay -> (int) relay.getRunningProcess().sumMetric("hexmoor_relay_sequencer_zone"))
                .toList();
    }

    /** Adds 20 ms to everything that the node sends. */
    private void delayNode(String nodeId) {
        int source = cluster.getMachine(nodeId).getConfig().index();
        nodes.forEach(target -> network.setRouteDelayNanos(source, target.index(), 20 * MILLISECOND));
    }

    private double getMeanMicros(String kind) {
        return latencies.getOrDefault(kind, new LongSummaryStatistics()).getAverage();
    }

    /** Records the packets and latencies of one second, after a warm-up. */
    private void measureLoad() {
        runLoad(2 * SECOND);
        latencies.clear();
        network.setSendListener((source, target) -> {
            if (source != Link.CLIENT && target != Link.CLIENT) {
                sendTimesByRoute
                        .computeIfAbsent(new Route(nodes.get(source), nodes.get(target)), _ -> new HashSet<>())
                        .add(context.getScheduler().getNowNanos());
            }
        });
        runLoad(SECOND);
        network.setSendListener((_, _) -> {});
        context.requireProgress("every call finishes", SECOND, () -> pendingCount == 0, () -> "");
    }

    private void runLoad(long durationNanos) {
        for (int step = 0; step < durationNanos / STEP_NANOS; step++) {
            FrameConnection connection = connections.get(step % connections.size());
            String ledger = LEDGERS.get(1 + step % (LEDGERS.size() - 1));
            submitTransfer(connection, List.of(LEDGERS.get(step % LEDGERS.size())));
            submitTransfer(connection, List.of("USD", ledger));
            readBalance(connection, random.nextInt(LEDGERS.size()));
            context.getScheduler().runFor(STEP_NANOS);
        }
    }

    private void submitTransfer(FrameConnection connection, List<String> ledgers) {
        long amount = random.nextBoolean() ? 1 : -1;
        var legs = new ArrayList<Leg>();
        for (String ledger : ledgers) {
            legs.add(new Leg(ledger, AccountUniverse.FUNDED_ACCOUNTS.getFirst(), -amount));
            legs.add(new Leg(ledger, AccountUniverse.FUNDED_ACCOUNTS.getLast(), amount));
        }
        Runnable finishCall = startCall(String.join("+", ledgers));
        var item = new Connection.Item(Transfer.of(TransferId.of(++lastId), legs.toArray(Leg[]::new)), result -> {
            assertThat(result == null ? null : result.code()).isEqualTo(ResultCode.COMMITTED);
            finishCall.run();
        });
        connection.submitItems(List.of(item), TIMEOUT_MILLIS);
    }

    /** Half of the reads are of an account that has undecided transfers at most positions. */
    private void readBalance(FrameConnection connection, int ledger) {
        boolean isHot = random.nextBoolean();
        var account = new Request.AccountKey(
                ledger, (isHot ? AccountUniverse.FUNDED_ACCOUNTS : AccountUniverse.PROBE_ACCOUNTS).getFirst());
        Runnable finishCall = startCall(isHot ? "hot read" : "read");
        connection.sendRequest(new Request.ReadBalances(Request.LATEST, List.of(account)), TIMEOUT_MILLIS, reply -> {
            assertThat(reply).isInstanceOf(Reply.Balances.class);
            finishCall.run();
        });
    }

    private Runnable startCall(String kind) {
        long startNanos = context.getScheduler().getNowNanos();
        pendingCount++;
        return () -> {
            pendingCount--;
            latencies
                    .computeIfAbsent(kind, _ -> new LongSummaryStatistics())
                    .accept((context.getScheduler().getNowNanos() - startNanos) / MICROSECOND);
        };
    }
}
