package com.hexmoor.server.objects.tree;

import com.google.protobuf.ByteString;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.schema.TreeRootProto;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one modified copy of a tree in memory. It rewrites only the nodes on the paths to the changed keys. For one thread. */
public final class TreeBuilder {
    private static final int FAN_OUT = 32;

    private final LedgerTree base;
    private final Map<ObjectRef, byte[]> newNodes;
    private final ObjectKeys keys;
    /** An empty value removes its key. */
    private final NavigableMap<TreeKey, Optional<TreeEntry>> changes = new TreeMap<>();

    private long generation;
    private @Nullable ObjectRef lostRoot;

    TreeBuilder(LedgerTree base, Map<ObjectRef, byte[]> newNodes) {
        this.base = base;
        this.newNodes = newNodes;
        keys = base.getKeys();
        lostRoot = base.findLostRoot();
    }

    /** Adds entry, or replaces the one with its key. */
    public TreeBuilder put(TreeEntry entry) {
        changes.put(entry.getKey(), Optional.of(entry));
        return this;
    }

    public TreeBuilder remove(TreeEntry entry) {
        changes.put(entry.getKey(), Optional.empty());
        return this;
    }

    public boolean hasChanges() {
        return !changes.isEmpty();
    }

    /** States that the tree has every record of its {@link LedgerTree#findLostRoot}. */
    public TreeBuilder clearLostRoot() {
        lostRoot = null;
        return this;
    }

    /** Returns the tree, whose nodes {@link LedgerTree#writeNodes} stores. parent is normally the tree that was modified. */
    public LedgerTree build(LogCursor end, long branch, LedgerTree parent) {
        generation = Math.max(base.getGeneration(), parent.getGeneration()) + 1;
        if (base.hasRoot()) {
            newNodes.remove(base.getRoot());
        }
        List<TreeNode> level = applyChanges(base.top, changes);
        while (level.size() > 1) {
            level = createInnerNodes(
                    level.getFirst().height() + 1,
                    level.stream().map(this::addNode).toList());
        }
        Sha256 parentHash = parent.findRootHash();
        TreeRootProto header = TreeRootProto.newBuilder()
                .setFormatVersion(LedgerTree.FORMAT_VERSION)
                .setLedgerCode(base.getLedgerCode())
                .setGeneration(generation)
                .setIncarnation(base.getIncarnation())
                .setParentHash(parentHash == null ? ByteString.EMPTY : parentHash.bytes())
                .setBranch(branch)
                .setEndPosition(end.position())
                .setEndChecksum(end.checksum())
                .setEndInputHash(end.inputHash())
                .setTop((level.isEmpty() ? TreeNode.EMPTY : level.getFirst()).toProto())
                .build();
        if (lostRoot != null) {
            header = header.toBuilder().setLostRoot(lostRoot.toProto()).build();
        }
        ObjectRef root = addContent(hash -> keys.formatRootKey(generation, end.position(), hash), header.toByteArray());
        return new LedgerTree(header, root, base.reader, newNodes);
    }

    /** Returns the nodes that replace node, which are none if it becomes empty. */
    private List<TreeNode> applyChanges(TreeNode node, NavigableMap<TreeKey, Optional<TreeEntry>> nodeChanges) {
        if (node.height() == 0) {
            var entries = new TreeMap<TreeKey, Optional<TreeEntry>>(nodeChanges);
            node.entries().forEach(entry -> entries.putIfAbsent(entry.getKey(), Optional.of(entry)));
            return splitEvenly(
                            entries.values().stream().flatMap(Optional::stream).toList())
                    .map(part -> new TreeNode(0, part, List.of()))
                    .toList();
        }
        var children = new ArrayList<TreeNode.Child>();
        for (int index = 0; index < node.children().size(); index++) {
            TreeNode.Child child = node.children().get(index);
            var childChanges = index == 0 ? nodeChanges : nodeChanges.tailMap(child.firstKey(), true);
            if (index + 1 < node.children().size()) {
                childChanges =
                        childChanges.headMap(node.children().get(index + 1).firstKey(), false);
            }
            if (childChanges.isEmpty()) {
                children.add(child);
            } else {
                newNodes.remove(child.ref());
                applyChanges(base.loadNode(child.ref()), childChanges).forEach(part -> children.add(addNode(part)));
            }
        }
        return createInnerNodes(node.height(), children);
    }

    private static List<TreeNode> createInnerNodes(int height, List<TreeNode.Child> children) {
        return splitEvenly(children)
                .map(part -> new TreeNode(height, List.of(), part))
                .toList();
    }

    private static <T> Stream<List<T>> splitEvenly(List<T> items) {
        long partCount = Math.ceilDiv(items.size(), FAN_OUT);
        return LongStream.range(0, partCount)
                .mapToObj(part -> items.subList(
                        (int) (part * items.size() / partCount), (int) ((part + 1) * items.size() / partCount)));
    }

    private TreeNode.Child addNode(TreeNode node) {
        return new TreeNode.Child(
                node.getFirstKey(),
                addContent(
                        hash -> keys.formatNodeKey(generation, hash),
                        node.toProto().toByteArray()));
    }

    private ObjectRef addContent(Function<Sha256, String> formatKey, byte[] content) {
        ObjectRef ref = ObjectRef.compute(formatKey, content);
        newNodes.put(ref, content);
        return ref;
    }
}
