package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentDeleterTest {
    private static final List<String> LEDGERS = IntStream.range(0, 20)
            .mapToObj(index -> "XA" + (char) ('A' + index))
            .toList();
    private static final long MAX_LOCAL_BYTES = 200_000;

    private final List<History> histories = new ArrayList<>();

    /** Only the largest history deletes, so after each deletion another one must notice its turn. */
    @Test
    void historiesOfSimilarSizeDeleteTenSegmentsASecond() {
        var settings = new Settings(Map.of(
                "archive_url",
                "file:/archive",
                "history_segment_bytes",
                "4096",
                "history_local_bytes",
                Long.toString(MAX_LOCAL_BYTES)));
        var cluster =
                new SimulatedCluster(1, new Topology(LEDGERS, 1, 1, 0).createCluster(new UUID(0, 1), "", settings));
        List<NodeConfig> nodes = cluster.getConfig().findReplicas(0);
        var leader = new ScriptedLeader(cluster);
        nodes.forEach(node -> cluster.getMachine(node.index()).start(runtime -> createNode(runtime, leader)));
        cluster.getScheduler().runFor(60 * SECOND);
        assertThat(sumLocalBytes() / nodes.size()).isGreaterThan(MAX_LOCAL_BYTES + 150 * 4096);

        histories.forEach(history -> history.retainAfter(Long.MAX_VALUE));
        cluster.getScheduler().runFor(15 * SECOND);

        assertThat(sumLocalBytes() / nodes.size()).isBetween(MAX_LOCAL_BYTES / 2, MAX_LOCAL_BYTES);
    }

    private ScriptedNode createNode(NodeRuntime runtime, ScriptedLeader leader) {
        var volume = new HistoryVolume(runtime);
        var dutyCycles = new ArrayList<LongUnaryOperator>();
        for (int ledger = 0; ledger < LEDGERS.size(); ledger++) {
            var archive = new LedgerObjects(
                    Objects.requireNonNull(runtime.getArchive()),
                    LEDGERS.get(ledger),
                    new LocalTree(runtime.getDisk(), LEDGERS.get(ledger)));
            var history = new History(runtime, LEDGERS.get(ledger), 0, runtime.getMemoryBytes(), archive);
            histories.add(history);
            // Histories of equal size would all delete at once.
            appendRecords(history, new byte[100 + ledger]);
            var maintenance = new HistoryMaintenance(
                    runtime,
                    ledger,
                    history,
                    null,
                    volume,
                    new PeerLinks(runtime),
                    (_, _, file) -> file.appendRootBlock(new ByteWriter()));
            dutyCycles.add(leader.startArchiver(maintenance, volume));
            dutyCycles.add(nowNanos -> maintenance.doWork(nowNanos, history.getEndPosition()));
            dutyCycles.add(nowNanos -> history.doWork(nowNanos, history.getEndPosition()));
        }
        return new ScriptedNode(
                (_, _) -> {},
                nowNanos -> dutyCycles.stream()
                        .mapToLong(cycle -> cycle.applyAsLong(nowNanos))
                        .min()
                        .orElseThrow());
    }

    private static void appendRecords(History history, byte[] payload) {
        for (long position = 1; position * payload.length < 45_000; position++) {
            long slot = history.reserve(position, position, payload.length);
            history.write(slot, payload, 0);
            history.setOutcome(slot, Outcome.COMMITTED);
            history.appendMark(new LogCursor(position, ~position));
        }
    }

    private long sumLocalBytes() {
        return histories.stream().mapToLong(History::getLocalByteCount).sum();
    }
}
