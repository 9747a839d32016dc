package com.hexmoor.server.ledger.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** What a replica has computed at common positions, until a proposal or a verification needs it. For the node thread. */
final class PendingBackups {
    private static final int MAX_COUNT = 64;
    /** No sibling may be able to verify an entry, which then must not keep this replica's proposals from being committed. */
    private static final int MAX_PROPOSALS_PER_ENTRY = 4;
    /** A sibling seals a segment after its own sync, and cannot verify the proposals of the meantime, however many they are. */
    private static final long MIN_PROPOSAL_NANOS = 3_000_000_000L;

    private final LongSupplier clock;

    private final TreeMap<Long, ByteString> metadataByPosition = new TreeMap<>();
    /** The uploaded checkpoints and snapshots, with the number of proposals that have included each. */
    private final LinkedHashMap<TreeEntry, Integer> proposalCounts = new LinkedHashMap<>();

    private final Map<TreeEntry, Long> firstProposalNanos = new HashMap<>();

    PendingBackups(LongSupplier clock) {
        this.clock = clock;
    }

    void addCheckpointMetadata(long position, ByteString metadata) {
        metadataByPosition.put(position, metadata);
        if (metadataByPosition.size() > MAX_COUNT) {
            metadataByPosition.pollFirstEntry();
        }
    }

    Map<Long, ByteString> copyCheckpointMetadata() {
        return Map.copyOf(metadataByPosition);
    }

    void addEntry(TreeEntry entry) {
        proposalCounts.put(entry, 0);
        if (proposalCounts.size() > MAX_COUNT) {
            proposalCounts.pollFirstEntry();
        }
    }

    /** Adds the checkpoints that a migration has verified, however many they are. */
    void addMigratedCheckpoints(List<TreeEntry> entries) {
        for (TreeEntry entry : entries) {
            metadataByPosition.put(entry.ordinal(), entry.metadata());
            proposalCounts.put(entry, 0);
        }
    }

    boolean hasEntry() {
        return !proposalCounts.isEmpty();
    }

    boolean hasUnproposedEntry() {
        return proposalCounts.containsValue(0);
    }

    List<TreeEntry> listEntries() {
        return List.copyOf(proposalCounts.keySet());
    }

    void countProposal(List<TreeEntry> entries) {
        entries.forEach(entry -> proposalCounts.computeIfPresent(entry, (_, count) -> count + 1));
        long nowNanos = clock.getAsLong();
        entries.forEach(entry -> firstProposalNanos.putIfAbsent(entry, nowNanos));
        proposalCounts
                .entrySet()
                .removeIf(item -> item.getValue() >= MAX_PROPOSALS_PER_ENTRY
                        && nowNanos - firstProposalNanos.getOrDefault(item.getKey(), nowNanos) >= MIN_PROPOSAL_NANOS);
        firstProposalNanos.keySet().retainAll(proposalCounts.keySet());
    }

    /** Drops the entries that do not follow the last committed ones. */
    void removeEntriesThrough(long checkpointPosition, long snapshotPosition) {
        proposalCounts
                .keySet()
                .removeIf(entry -> entry.ordinal()
                        <= (entry.kind() == EntryKind.CHECKPOINT ? checkpointPosition : snapshotPosition));
    }
}
