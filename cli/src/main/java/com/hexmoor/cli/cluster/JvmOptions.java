package com.hexmoor.cli.cluster;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.process.ClassArchive;
import com.hexmoor.server.process.HeapPrefaulter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Chooses a node's JVM options from its role and from the nodes that share its machine; see journal/jvm-settings.md. */
final class JvmOptions {
    private static final long MEBIBYTE = 1 << 20;
    /** The JVM has 32-bit references up to about this size. */
    private static final long MAX_COMPRESSED_HEAP_BYTES = 30 * 1024 * MEBIBYTE;
    /** A smaller heap would gain too little room for accounts to make up for 64-bit references. */
    private static final long MIN_UNCOMPRESSED_HEAP_BYTES = 36 * 1024 * MEBIBYTE;

    /** The most of a node's share of a host's memory that its heap takes at the start. */
    private static final double RESERVED_MEMORY_FRACTION = 0.75;

    /** The same in a local cluster, where a page becomes resident only when it is first used. */
    private static final double LOCAL_INITIAL_MEMORY_FRACTION = 0.15;

    /** The JVM that writes a class archive takes about 300 MiB beside the node. */
    private static final long MIN_CLASS_ARCHIVE_MEMORY_BYTES = 2048 * MEBIBYTE;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /** A sequencer, relay or gateway counts like a replica with this share of all traffic. */
    private static final double INFRASTRUCTURE_WEIGHT = 0.2;

    /** A relay on a ledger machine counts like this fraction of the machine's other nodes. */
    private static final double RELAY_WEIGHT_FRACTION = 0.25;

    private static final double IDLE_REPLICA_WEIGHT = 0.015;

    private final ClusterConfig cluster;
    private final long memoryBytes;
    private final int coreCount;

    JvmOptions(ClusterConfig cluster, long memoryBytes, int coreCount) {
        this.cluster = cluster;
        this.memoryBytes = memoryBytes;
        this.coreCount = coreCount;
    }

    static JvmOptions createForThisMachine(ClusterConfig cluster) {
        var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
        return new JvmOptions(
                cluster, system.getTotalMemorySize(), Runtime.getRuntime().availableProcessors());
    }

    /** Also returns the options of a {@link ClassArchive}, if node has the memory for the JVM that writes it. */
    List<String> listOptions(NodeConfig node, Path dataDirectory, List<String> userOptions) {
        var options = new ArrayList<>(listOptions(node));
        if (!node.isLoopback() && memoryBytes * computeShare(node) >= MIN_CLASS_ARCHIVE_MEMORY_BYTES) {
            options.addAll(ClassArchive.listOptions(
                    dataDirectory,
                    Stream.concat(options.stream(), userOptions.stream()).toList()));
        }
        return options;
    }

    List<String> listOptions(NodeConfig node) {
        double share = computeShare(node);
        boolean isDedicated = share > 0.999;
        long heapMebibytes =
                cluster.settings().getLong(SettingKeys.HEAP_MEBIBYTES, selectHeapBytes(node, share) / MEBIBYTE);
        // A local cluster shares its machine with other programs, and a heap above the node's share is only a limit.
        boolean reservesHeap = isDedicated || !node.isLoopback();
        double initialFraction = reservesHeap ? RESERVED_MEMORY_FRACTION : LOCAL_INITIAL_MEMORY_FRACTION;
        long initialMebibytes = isDedicated
                ? heapMebibytes
                : Math.min(heapMebibytes, (long) (initialFraction * memoryBytes * share / MEBIBYTE));
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                // The counters live in a mapped file, so a busy disk can stall a safepoint.
                "-XX:-UsePerfData",
                // Below these thresholds, newly loaded classes and newly compiled code start no full collection.
                "-XX:MetaspaceSize=128m",
                "-XX:SweeperThreshold=75",
                // Less inlining saves compilation, which a cold node takes from its transfers.
                "-XX:InlineSmallCode=1000"));
        // Every client sees a pause of a gateway or of the leader.
        boolean usesZgc = !node.role().hostsReplicas() && node.role() != Role.RELAY && coreCount > 1;
        options.addAll(
                usesZgc
                        ? listZgcOptions(heapMebibytes, reservesHeap ? initialMebibytes : 0, isDedicated)
                        : listSerialOptions(node, heapMebibytes, initialMebibytes, reservesHeap));
        if (IS_LINUX) {
            options.add("-XX:+UseTransparentHugePages");
            // ZGC warns in the node's log if shared memory has no huge pages.
            options.add("-Xlog:pagesize=off");
            options.add("-Xlog:pagesize=off:stderr");
            options.add("-D" + HeapPrefaulter.PROPERTY + "=" + (reservesHeap && !(usesZgc && isDedicated)));
        }
        if (node.isLoopback()) {
            // The nodes of a local cluster all compile at once, with no warm-up. Code that runs once a turn waits, so
            // that a cold start leaves their cores to the transfers; see journal/cost-of-a-transfer.md.
            options.addAll(List.of(
                    "-XX:Tier4InvocationThreshold=15000",
                    "-XX:Tier4MinInvocationThreshold=2000",
                    "-XX:Tier4CompileThreshold=40000"));
        }
        if (selectCoreCount(node, share) <= 2 || node.isLoopback()) {
            // This saves a quarter, but costs 3% of a replica's peak, so a node with a core for the compiler does
            // without.
            options.add("-XX:FreqInlineSize=100");
        }
        if (!isDedicated) {
            options.add("-XX:ActiveProcessorCount=" + selectCoreCount(node, share));
        }
        return options;
    }

    private double computeShare(NodeConfig node) {
        double totalWeight = cluster.findActiveNodes().stream()
                .filter(other -> other.host().equals(node.host()))
                .mapToDouble(this::estimateWeight)
                .sum();
        return estimateWeight(node) / totalWeight;
    }

    private static List<String> listZgcOptions(long heapMebibytes, long reservedMebibytes, boolean isDedicated) {
        // The first touch of a page is a pause too.
        long workingMebibytes = Math.min(heapMebibytes, Math.clamp(reservedMebibytes, 256, 1024));
        var options = new ArrayList<>(List.of(
                "-XX:+UseZGC",
                // A collection starts near this size, and allocates beyond it while it runs.
                "-XX:SoftMaxHeapSize=" + Math.min(heapMebibytes, 768) + "m"));
        if (isDedicated) {
            // A machine that is shared needs the heap to shrink after a burst, and only -Xms limits that.
            options.addAll(List.of(
                    "-Xms" + Math.min(heapMebibytes, 32) + "m",
                    "-XX:-ZUncommit",
                    "-D" + HeapPrefaulter.GROWTH_PROPERTY + "="
                            + Math.min(workingMebibytes, heapMebibytes / 2) * MEBIBYTE));
        } else {
            options.add("-Xms" + workingMebibytes + "m");
        }
        return options;
    }

    private static List<String> listSerialOptions(
            NodeConfig node, long heapMebibytes, long initialMebibytes, boolean reservesHeap) {
        // Barriers make the dependency graph twice as slow under G1 and ZGC, and the other zones answer during a pause.
        // A relay's backlog is short-lived objects, which each collection copies, so its collections must be rare.
        long youngMebibytes = node.role() == Role.RELAY && reservesHeap
                ? Math.clamp(initialMebibytes / 5, 16, 400)
                : Math.clamp(heapMebibytes / 16, 16, 256);
        return List.of(
                "-XX:+UseSerialGC",
                // Table segments and filter pages live long, and all replicas of a ledger allocate them together.
                "-XX:PretenureSizeThreshold=" + (node.role() == Role.RELAY ? "16m" : "200k"),
                // Each growth beyond this size takes a full collection, on all replicas of a ledger together.
                "-Xms" + Math.min(heapMebibytes, Math.max(initialMebibytes, 2 * youngMebibytes)) + "m",
                "-Xmn" + youngMebibytes + "m",
                // Garbage fills whatever is committed, so the default of 40 lets a node grow to 1.7 times its data.
                "-XX:MinHeapFreeRatio=15",
                // A backlog must fit in a survivor space: promoting it touches new pages during the pause.
                "-XX:SurvivorRatio=2");
    }

    /** The rest of the memory is for the page cache, which serves history and index reads. */
    private long selectHeapBytes(NodeConfig node, double share) {
        long fairBytes = (long) (0.6 * memoryBytes * share);
        if (!node.role().hostsReplicas()) {
            return Math.clamp(fairBytes, 512 * MEBIBYTE, (node.role() == Role.RELAY ? 2048 : 4096) * MEBIBYTE);
        }
        // A limit commits no memory, so on a shared machine it also covers 30 million accounts.
        long minBytes = (long) ((256 + 4096 * estimateLedgerShare(node)) * MEBIBYTE);
        return fairBytes >= MIN_UNCOMPRESSED_HEAP_BYTES
                ? fairBytes
                : Math.clamp(fairBytes, Math.min(minBytes, memoryBytes / 2), MAX_COMPRESSED_HEAP_BYTES);
    }

    private int selectCoreCount(NodeConfig node, double share) {
        int minCount = !node.role().hostsReplicas() && coreCount >= (isRelayOnLedgerHost(node) ? 4 : 16) ? 2 : 1;
        return Math.max(minCount, (int) Math.round(coreCount * share));
    }

    private double estimateWeight(NodeConfig node) {
        if (isRelayOnLedgerHost(node)) {
            return RELAY_WEIGHT_FRACTION
                    * findOtherNodesOnHost(node).stream()
                            .mapToDouble(this::estimateWeight)
                            .sum();
        }
        return node.role().hostsReplicas() ? IDLE_REPLICA_WEIGHT + estimateLedgerShare(node) : INFRASTRUCTURE_WEIGHT;
    }

    private boolean isRelayOnLedgerHost(NodeConfig node) {
        List<NodeConfig> others = findOtherNodesOnHost(node);
        return node.role() == Role.RELAY
                && !others.isEmpty()
                && others.stream().allMatch(other -> other.role().hostsReplicas());
    }

    private List<NodeConfig> findOtherNodesOnHost(NodeConfig node) {
        return cluster.findActiveNodes().stream()
                .filter(other -> other.index() != node.index() && other.host().equals(node.host()))
                .toList();
    }

    /** A node that starts without replicas may receive the busiest ledger while it runs. */
    private double estimateLedgerShare(NodeConfig node) {
        return LedgerPlacement.estimateShare(
                node.ledgers().isEmpty() ? List.of(0) : node.ledgers(),
                cluster.ledgers().size());
    }
}
