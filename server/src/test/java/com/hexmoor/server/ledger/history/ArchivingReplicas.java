package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.objects.tree.ProposedRoots;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Three nodes that each run a history with its maintenance. The record at a position is a function of that position. */
final class ArchivingReplicas {
    static final int REPLICA_COUNT = 3;
    static final int RECORDS_PER_SEGMENT = 64;

    private static final int PAYLOAD_BYTES = 64;

    final SimulatedCluster cluster;
    final ScriptedLeader leader;
    final List<SimulatedMachine> machines;
    final History[] histories = new History[REPLICA_COUNT];

    ArchivingReplicas(long seed, Map<String, String> overrides) {
        var settings = new HashMap<>(Map.of(
                "history_segment_bytes", "4096", "archive_url", "file:/archive", "archive_interval_millis", "1000"));
        settings.putAll(overrides);
        cluster = new SimulatedCluster(
                seed, new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(settings)));
        machines = cluster.getConfig().findReplicas(0).stream()
                .map(node -> cluster.getMachine(node.index()))
                .toList();
        leader = new ScriptedLeader(cluster);
        IntStream.range(0, REPLICA_COUNT).forEach(this::startReplica);
    }

    void startReplica(int replica) {
        machines.get(replica).start(runtime -> {
            var history = new History(
                    runtime,
                    "history",
                    0,
                    runtime.getMemoryBytes(),
                    runtime.getArchive() == null
                            ? null
                            : new LedgerObjects(
                                    cluster.getArchive(), "USD", new LocalTree(runtime.getDisk(), "history")));
            var volume = new HistoryVolume(runtime);
            histories[replica] = history;
            history.retainAfter(Long.MAX_VALUE);
            var maintenance = new HistoryMaintenance(
                    runtime,
                    0,
                    history,
                    null,
                    volume,
                    new PeerLinks(runtime),
                    (_, _, file) -> file.appendRootBlock(new ByteWriter()));
            LongUnaryOperator archiver = leader.startArchiver(maintenance, volume);
            return new ScriptedNode(
                    (link, message) -> {
                        MessageType type = MessageType.read(message);
                        message.readVarint();
                        maintenance.onMessage(link, type, message);
                    },
                    nowNanos -> Math.min(
                            Math.min(
                                    archiver.applyAsLong(nowNanos),
                                    maintenance.doWork(nowNanos, history.getEndPosition())),
                            history.doWork(nowNanos, history.getEndPosition())));
        });
    }

    void appendToAll(long throughPosition) {
        IntStream.range(0, REPLICA_COUNT)
                .filter(replica -> machines.get(replica).isActive())
                .forEach(replica -> append(replica, throughPosition, Outcome.COMMITTED));
    }

    void append(int replica, long throughPosition, int outcome) {
        History history = histories[replica];
        var payload = new byte[PAYLOAD_BYTES];
        for (long position = history.getEndPosition() + 1; position <= throughPosition; position++) {
            Bytes.putLong(payload, 0, position);
            long slot = history.reserve(position, position, PAYLOAD_BYTES);
            history.write(slot, payload, 0);
            history.setOutcome(slot, outcome);
            if (position % (5 + replica) == 0 || position == throughPosition) {
                history.appendMark(new LogCursor(position, ~position));
            }
        }
        machines.get(replica).getRunningProcess().execute(() -> {});
    }

    void runFor(long seconds) {
        cluster.getScheduler().runFor(seconds * SECOND);
    }

    /** Returns the number of records from fromPosition on, each of which must be right, or -1 if they are unavailable. */
    long countRecords(int replica, long fromPosition) {
        var counts = new ArrayList<Long>();
        Function<HistoryScanner, Long> reader = scanner -> {
            long position = fromPosition;
            for (boolean hasRecord = scanner.seekPosition(position); hasRecord; hasRecord = scanner.next()) {
                assertThat(Bytes.getLong(scanner.record.bytes, scanner.record.payloadOffset))
                        .isEqualTo(position++);
                assertThat(scanner.record.outcome).isEqualTo(Outcome.COMMITTED);
            }
            return position - fromPosition;
        };
        BackgroundQueue queue = machines.get(replica).getRunningProcess().createBackgroundQueue("test");
        histories[replica].scan(queue, reader, counts::add, _ -> counts.add(-1L));
        cluster.getScheduler().runUntil(() -> !counts.isEmpty(), 60 * SECOND);
        return counts.getFirst();
    }

    List<String> listLocalSegments(int replica) {
        return machines.get(replica).getDisk().listPaths().stream()
                .filter(path -> path.endsWith(HistoryFormat.SEGMENT_SUFFIX))
                .toList();
    }

    double readMetric(int replica, String name) {
        return machines.get(replica).getRunningProcess().sumMetric("hexmoor_" + name);
    }

    ObjectReader createReader() {
        return new ObjectReader(List.of(cluster.getArchive()));
    }

    LedgerTree loadCommittedTree() {
        LedgerRoots roots = leader.getRoots(0);
        return roots == null || roots.root() == null
                ? LedgerTree.createEmpty("USD")
                : LedgerTree.load(roots.root(), createReader()::readAll);
    }

    /** Returns the committed or proposed tree that reaches furthest, as a restore finds it. */
    LedgerTree findNewestTree() {
        LedgerTree committed = loadCommittedTree();
        return ProposedRoots.findDescendants(
                        cluster.getArchive(), committed, Set.of(ScriptedLeader.BRANCH), (_, _) -> {})
                .stream()
                .max(Comparator.comparingLong(tree -> tree.getEnd().position()))
                .orElse(committed);
    }

    /** Returns how many consecutive segments of the newest tree the store has, from fromNumber on. */
    long countStoredSegments(long fromNumber) {
        return findNewestTree()
                .streamEntries(EntryKind.SEGMENT, fromNumber)
                .takeWhile(entry -> Reconciler.isPresent(
                        cluster.getArchive(), entry.objects().getFirst()))
                .count();
    }

    String getSegmentKey(long number) {
        return findNewestTree()
                .findEntry(EntryKind.SEGMENT, number)
                .objects()
                .getFirst()
                .key();
    }
}
