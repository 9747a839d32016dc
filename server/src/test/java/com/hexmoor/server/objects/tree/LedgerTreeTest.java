package com.hexmoor.server.objects.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
    void tailsThatReplaceALostTreeAreNotGarbage() {
        LedgerTree empty = LedgerTree.createEmpty("USD");
        TreeEntry oldTail = storeTail(5);
        LedgerTree base = storeTree(empty.toBuilder().put(storeTail(30)).build(new LogCursor(30, 0), 1, empty));
        LedgerTree lost = LedgerTree.createLost("USD", base.getRoot());
        LedgerTree head = storeTree(lost.toBuilder().put(storeTail(10)).build(new LogCursor(10, 0), 1, lost));
        storeTail(20);

        assertThat(TreeGarbage.findGarbage(store, base)).hasSize(3);
        assertThat(TreeGarbage.findCommonGarbage(store, base, head))
                .containsExactly(oldTail.objects().getFirst().key());
    }

    private TreeEntry storeTail(long lastPosition) {
        ObjectRef ref = Reconciler.storeObject(
                store, hash -> new ObjectKeys("USD").formatTailKey(0, lastPosition, hash), new byte[1]);
        return new TreeEntry(EntryKind.TAIL, lastPosition, "", 0, lastPosition, 0, ByteString.EMPTY, List.of(ref));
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
