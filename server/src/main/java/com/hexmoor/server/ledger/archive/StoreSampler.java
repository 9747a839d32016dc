package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Selects a few objects for each interval's check, which finds a large loss much sooner than the scrub. */
final class StoreSampler {
    private static final int LOCAL_SEGMENT_COUNT = 8;

    private final ArchiveContext context;
    private final long segmentOffset;
    /** Not negative. */
    final int randomValue;

    /** Must run on the node thread. The replicas sample evenly spaced ranges of the local segments, which advance with the clock. */
    StoreSampler(ArchiveContext context) {
        this.context = context;
        NodeRuntime runtime = context.runtime;
        List<Integer> nodes = runtime.getCluster().findReplicas(context.ledger).stream()
                .map(NodeConfig::index)
                .toList();
        long intervalCount = runtime.getEpochMillis() / TimeUnit.NANOSECONDS.toMillis(context.intervalNanos);
        long localCount = context.segments.getSealedCount() - context.segments.getDeletedCount();
        segmentOffset = intervalCount * LOCAL_SEGMENT_COUNT
                + nodes.indexOf(runtime.getSelf().index()) * localCount / nodes.size();
        randomValue = runtime.getRandom().nextInt(Integer.MAX_VALUE);
    }

    /** Returns whether the store lacks a sampled segment that is still local. It blocks. */
    boolean hasMissingLocalSegment(LedgerTree tree) {
        long deletedCount = context.segments.getDeletedCount();
        long localCount = Math.min(context.segments.getSealedCount(), tree.getSegmentCount()) - deletedCount;
        return localCount > 0
                && tree.streamEntries(EntryKind.SEGMENT, deletedCount + Math.floorMod(segmentOffset, localCount))
                        .limit(LOCAL_SEGMENT_COUNT)
                        .anyMatch(entry -> context.objects
                                        .getStore()
                                        .getSize(entry.objects().getFirst().key())
                                == Archive.ABSENT);
    }

    /** Returns the last deleted segment, and a random id file whose history is deleted. It blocks. */
    List<EntryRange> selectDeletedEntries(LedgerTree tree) {
        long position = (long) (context.history.getLocalPosition() * ((double) randomValue / Integer.MAX_VALUE));
        return Stream.concat(
                        Stream.ofNullable(tree.findEntry(EntryKind.SEGMENT, context.segments.getDeletedCount() - 1)),
                        tree.streamEntries(EntryKind.ID_FILE, position).limit(1))
                .map(EntryRange::of)
                .toList();
    }
}
