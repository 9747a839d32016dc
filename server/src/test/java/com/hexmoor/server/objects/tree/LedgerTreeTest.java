package com.hexmoor.server.objects.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerTreeTest {
    private final Random random = new Random(1);
    private final SimulatedArchive store = new SimulatedArchive(random);
    private int nodeReadCount;

    @Test
    void randomChangesEqualThoseOfASortedMap() {
        var expected = new TreeMap<TreeKey, TreeEntry>();
        LedgerTree tree = LedgerTree.createEmpty("USD");
        for (int round = 0; round < 60; round++) {
            Set<TreeEntry> previousEntries = Set.copyOf(expected.values());
            LedgerTree previous = tree;
            TreeBuilder builder = tree.toBuilder();
            EntryKind kind = List.of(EntryKind.values()).get(random.nextInt(EntryKind.values().length));
            boolean removes = random.nextInt(3) == 0;
            for (int ordinal = random.nextInt(1000), end = ordinal + random.nextInt(600); ordinal < end; ordinal++) {
                TreeEntry entry = createEntry(kind, ordinal, round);
                if (removes) {
                    builder.remove(entry);
                    expected.remove(entry.getKey());
                } else {
                    builder.put(entry);
                    expected.put(entry.getKey(), entry);
                }
            }
            tree = storeTree(builder.build(LogCursor.START, 1, previous));

            assertThat(tree.streamEntries(TreeKey.MIN, _ -> {}).toList()).isEqualTo(List.copyOf(expected.values()));
            assertThat(TreeChanges.listAddedEntries(previous, tree))
                    .isEqualTo(expected.values().stream()
                            .filter(entry -> !previousEntries.contains(entry))
                            .toList());
            var key = new TreeKey(kind, random.nextInt(1600), "");
            assertThat(tree.findEntry(key)).isEqualTo(expected.get(key));
        }
    }

    @Test
    void updateAndComparisonOfALargeTreeTouchOnePath() {
        LedgerTree empty = LedgerTree.createEmpty("USD");
        TreeBuilder builder = empty.toBuilder();
        IntStream.range(0, 100_000).forEach(number -> builder.put(createEntry(EntryKind.SEGMENT, number, 0)));
        LedgerTree tree = storeTree(builder.build(LogCursor.START, 1, empty));
        TreeEntry added = createEntry(EntryKind.SEGMENT, 100_000, 0);
        nodeReadCount = 0;

        LedgerTree next = tree.toBuilder().put(added).build(LogCursor.START, 1, tree);

        assertThat(TreeChanges.listAddedEntries(tree, next)).containsExactly(added);
        assertThat(nodeReadCount).isLessThanOrEqualTo(6);
        assertThat(next.listNewNodes()).hasSizeLessThanOrEqualTo(7);
        assertThat(next.findSegmentAt(500_001)).isEqualTo(createEntry(EntryKind.SEGMENT, 50_000, 0));
    }

    @Test
    void garbageIsOnlyWhatNoSuccessorCanReference() {
        LedgerTree empty = LedgerTree.createEmpty("USD");
        TreeEntry oldTail = storeTail(10);
        LedgerTree first = storeTree(empty.toBuilder().put(oldTail).build(new LogCursor(10, 0), 1, empty));
        LedgerTree second =
                storeTree(first.toBuilder().remove(oldTail).put(storeTail(20)).build(new LogCursor(20, 0), 1, first));
        TreeEntry proposedTail = storeTail(30);
        storeTree(second.toBuilder().put(proposedTail).build(new LogCursor(30, 0), 1, second));
        Reconciler.storeObject(store, hash -> new ObjectKeys("USD").formatSegmentKey(0, hash, ".segment"), new byte[1]);

        assertThat(TreeGarbage.findGarbage(store, second))
                .containsExactlyInAnyOrder(
                        first.getRoot().key(),
                        first.getRoot().key() + ".copy",
                        oldTail.objects().getFirst().key());
        assertThat(TreeGarbage.isAddable(second, oldTail)).isFalse();
        assertThat(TreeGarbage.isAddable(second, proposedTail)).isTrue();
    }

    @Test
    void noTreeFindsGarbageAmongTheObjectsOfALaterIncarnation() {
        LedgerTree empty = LedgerTree.createEmpty("USD");
        List<TreeEntry> oldEntries = storeEntries(empty, 10);
        LedgerTree first = storeSuccessor(empty, 30);
        LedgerTree lost = LedgerTree.createLost("USD", first.getRoot());
        LedgerTree second = storeSuccessor(lost, 20);
        LedgerTree third = storeSuccessor(LedgerTree.createLost("USD", second.getRoot()), 10);
        List<TreeEntry> uncommittedEntries = storeEntries(lost, 10);

        assertThat(TreeGarbage.findGarbage(store, first)).containsExactlyInAnyOrderElementsOf(listKeys(oldEntries));
        assertThat(TreeGarbage.findGarbage(store, second))
                .containsExactlyInAnyOrderElementsOf(
                        listKeys(Stream.concat(oldEntries.stream(), uncommittedEntries.stream())
                                .toList()))
                .doesNotContainAnyElementsOf(
                        third.streamObjects().map(ObjectRef::key).toList());
        assertThat(oldEntries).noneMatch(entry -> TreeGarbage.isAddable(lost, entry));
        assertThat(uncommittedEntries).allMatch(entry -> TreeGarbage.isAddable(lost, entry));
    }

    private LedgerTree storeSuccessor(LedgerTree parent, long position) {
        TreeBuilder builder = parent.toBuilder();
        storeEntries(parent, position).forEach(builder::put);
        return storeTree(builder.build(new LogCursor(position, 0), 1, parent));
    }

    /** Stores one object of each deletable kind for a successor of parent. */
    private List<TreeEntry> storeEntries(LedgerTree parent, long position) {
        ObjectKeys keys = parent.getKeys();
        return List.of(
                storeEntry(EntryKind.TAIL, position, hash -> keys.formatTailKey(0, position, hash)),
                storeEntry(EntryKind.CHECKPOINT, position, hash -> keys.formatCheckpointKey(position, hash)),
                storeEntry(EntryKind.SNAPSHOT, position, hash -> keys.formatSnapshotKey(position, "ids-1.run", hash)));
    }

    private TreeEntry storeTail(long lastPosition) {
        return storeEntry(
                EntryKind.TAIL, lastPosition, hash -> new ObjectKeys("USD").formatTailKey(0, lastPosition, hash));
    }

    private TreeEntry storeEntry(EntryKind kind, long position, Function<Sha256, String> formatKey) {
        ObjectRef ref = Reconciler.storeObject(store, formatKey, new byte[1]);
        return new TreeEntry(kind, position, "", 0, position, 0, ByteString.EMPTY, List.of(ref));
    }

    private static List<String> listKeys(List<TreeEntry> entries) {
        return entries.stream().map(entry -> entry.objects().getFirst().key()).toList();
    }

    private LedgerTree storeTree(LedgerTree tree) {
        tree.writeNodes(store);
        return LedgerTree.load(tree.getRoot(), ref -> {
            nodeReadCount++;
            return new ObjectReader(List.of(store)).readAll(ref);
        });
    }

    private static TreeEntry createEntry(EntryKind kind, long ordinal, int version) {
        ObjectRef ref = ObjectRef.compute("object-" + ordinal, new byte[] {(byte) version});
        return new TreeEntry(kind, ordinal, "", 10 * ordinal, 10 * ordinal + 10, 0, ByteString.EMPTY, List.of(ref));
    }
}
