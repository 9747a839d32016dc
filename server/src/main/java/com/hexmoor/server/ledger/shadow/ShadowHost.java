package com.hexmoor.server.ledger.shadow;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a node's shadow for the ledgers that need a second computation, and stops it when they no longer do. */
public final class ShadowHost {
    private static final long UPDATE_INTERVAL_NANOS = 20_000_000;

    /** A start repeats the whole copy, so a shadow outlasts a sibling that returns only briefly. */
    private static final long STOP_DELAY_NANOS = 3_000_000_000L;

    private final NodeRuntime runtime;
    private final HostingNode node;
    private final HeapBudget memory;
    private final ShadowRuntime shadowRuntime;
    private final Function<NodeRuntime, HostingNode> createShadow;
    private final Map<Integer, Long> stopNanosByLedger = new TreeMap<>();
    private final Map<Integer, ShadowComparison> comparisonsByLedger = new TreeMap<>();
    private final Map<Integer, StartGrace> gracesByLedger = new TreeMap<>();
    private final BitSet ledgersWithoutHeap = new BitSet();

    /** The ledgers that had a shadow when this node stopped. Their siblings were lost before, so they get no {@link StartGrace}. */
    private final BitSet formerShadowLedgers = new BitSet();

    /** Null until the first ledger needs it. */
    private @Nullable HostingNode shadow;

    private long nextUpdateNanos;

    public ShadowHost(
            NodeRuntime runtime, HostingNode node, HeapBudget memory, Function<NodeRuntime, HostingNode> createShadow) {
        this.runtime = runtime;
        this.node = node;
        this.memory = memory;
        this.createShadow = createShadow;
        var disk = new SubdirectoryDisk(runtime.getDisk(), "shadow");
        runtime.getSelf().ledgers().stream()
                .filter(ledger -> ReplicaDirectory.hasFiles(disk, getCode(ledger)))
                .forEach(formerShadowLedgers::set);
        disk.listDirectories("").forEach(disk::deleteTree);
        shadowRuntime = new ShadowRuntime(runtime, disk);
        runtime.registerMetric(
                "hexmoor_shadow_ledgers",
                "The ledgers that this node computes twice, because it has their only running copy.",
                stopNanosByLedger::size);
    }

    /** Drops a message for a ledger without a shadow. Its sender has a timeout. */
    public void onMessage(Link link, ByteReader message) {
        if (shadow != null) {
            ByteReader request = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
            shadow.onMessage(link, message);
            if (MessageType.read(request) == MessageType.FETCH_OUTCOMES) {
                ShadowComparison comparison = comparisonsByLedger.get(request.readVarintAsInt());
                if (comparison != null) {
                    comparison.compareRequestedOutcomes(request);
                }
            }
        }
    }

    public void onClusterChanged() {
        stopNanosByLedger.keySet().retainAll(runtime.getSelf().ledgers());
        gracesByLedger.keySet().retainAll(runtime.getSelf().ledgers());
        if (shadow != null) {
            applyLedgers();
        }
    }

    public long doWork(long nowNanos) {
        if (nowNanos >= nextUpdateNanos) {
            nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
            ledgersWithoutHeap.clear();
            node.getHosts().forEach(host -> updateLedger(host, nowNanos));
            comparisonsByLedger.values().forEach(ShadowComparison::compareHashes);
        }
        return shadow == null || stopNanosByLedger.isEmpty() ? Long.MAX_VALUE : shadow.doWork(nowNanos);
    }

    public void addProblems(List<String> problems) {
        ledgersWithoutHeap.stream()
                .forEach(ledger -> problems.add(getCode(ledger)
                        + " has no other running copy, and the heap cannot hold its accounts twice for a second computation;"
                        + " start another copy, or raise heap_mebibytes"));
    }

    private void updateLedger(ReplicaHost host, long nowNanos) {
        Long stopNanos = stopNanosByLedger.get(host.ledger);
        boolean isLastCopy = node.isLastCopy(host.ledger, nowNanos);
        if (stopNanos == null && !formerShadowLedgers.get(host.ledger)) {
            isLastCopy = gracesByLedger
                    .computeIfAbsent(host.ledger, _ -> new StartGrace())
                    .confirmLastCopy(host, isLastCopy, nowNanos);
        }
        if (isLastCopy) {
            if (stopNanos != null || tryReserveHeap(host)) {
                stopNanosByLedger.put(host.ledger, nowNanos + STOP_DELAY_NANOS);
                if (stopNanos == null) {
                    runtime.log(Level.WARNING, "shadow_started", "ledger", getCode(host.ledger));
                    applyLedgers();
                }
            }
        } else if (stopNanos != null && nowNanos >= stopNanos) {
            stopNanosByLedger.remove(host.ledger);
            runtime.log(Level.INFO, "shadow_stopped", "ledger", getCode(host.ledger));
            applyLedgers();
        } else if (stopNanos == null && memory.getShare(host.ledger).releaseShadow()) {
            node.getHosts().forEach(ReplicaHost::applyHeapShare);
        }
    }

    /** Returns false while the size of the ledger is unknown, and until the id indexes have given up the heap. */
    private boolean tryReserveHeap(ReplicaHost host) {
        if (host.findReplica().filter(replica -> !replica.isRecovering()).isEmpty()) {
            return false;
        }
        if (!memory.getShare(host.ledger).tryReserveShadow()) {
            ledgersWithoutHeap.set(host.ledger);
            return false;
        }
        node.getHosts().forEach(ReplicaHost::applyHeapShare);
        return node.getHosts().stream().noneMatch(ReplicaHost::isShrinking);
    }

    private void applyLedgers() {
        shadowRuntime.setLedgers(List.copyOf(stopNanosByLedger.keySet()));
        if (shadow == null) {
            shadow = createShadow.apply(shadowRuntime);
        } else {
            shadow.onClusterChanged(runtime.getCluster());
        }
        comparisonsByLedger.clear();
        for (ReplicaHost host : shadow.getHosts()) {
            comparisonsByLedger.put(
                    host.ledger, new ShadowComparison(node.findHost(host.ledger).orElseThrow(), host));
        }
    }

    private String getCode(int ledger) {
        return runtime.getCluster().ledgers().get(ledger);
    }
}
