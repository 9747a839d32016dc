package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectRef;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Traverses a tree in key order, and reads a node only when it must. For one thread. */
final class TreeCursor {
    /** An entry, which has height -1, or an unread node. */
    private record Item(
            TreeKey firstKey,
            int height,
            @Nullable TreeEntry entry,
            @Nullable ObjectRef node) {}

    /** A node precedes its descendants. */
    private static final Comparator<Item> ORDER =
            Comparator.comparing(Item::firstKey).thenComparingInt(item -> -item.height);

    private final LedgerTree tree;
    private final TreeKey fromKey;
    private final ArrayDeque<Item> items = new ArrayDeque<>();

    TreeCursor(LedgerTree tree, TreeKey fromKey) {
        this.tree = tree;
        this.fromKey = fromKey;
        pushContent(tree.top);
    }

    static void compareTrees(LedgerTree oldTree, LedgerTree newTree, TreeChangeVisitor visitor) {
        if (Objects.equals(oldTree.findRootHash(), newTree.findRootHash())) {
            return;
        }
        if (oldTree.hasRoot()) {
            visitor.onNodeRemoved(oldTree.getRoot());
        }
        if (newTree.hasRoot()) {
            visitor.onNodeAdded(newTree.getRoot());
        }
        var oldCursor = new TreeCursor(oldTree, TreeKey.MIN);
        var newCursor = new TreeCursor(newTree, TreeKey.MIN);
        while (!oldCursor.items.isEmpty() || !newCursor.items.isEmpty()) {
            Item oldItem = oldCursor.items.peek();
            Item newItem = newCursor.items.peek();
            if (Objects.equals(oldItem, newItem)) {
                oldCursor.items.pop();
                newCursor.items.pop();
            } else if (newItem == null || (oldItem != null && ORDER.compare(oldItem, newItem) <= 0)) {
                oldCursor.popItem(visitor::onNodeRemoved).ifPresent(visitor::onEntryRemoved);
            } else {
                newCursor.popItem(visitor::onNodeAdded).ifPresent(visitor::onEntryAdded);
            }
        }
    }

    /** Returns the next entry, and passes each node that it reads for that to onNode first. */
    Optional<TreeEntry> pollEntry(Consumer<ObjectRef> onNode) {
        Optional<TreeEntry> entry = Optional.empty();
        while (entry.isEmpty() && !items.isEmpty()) {
            entry = popItem(onNode);
        }
        return entry;
    }

    /** Returns the first item if it is an entry, and otherwise replaces it with its content. */
    private Optional<TreeEntry> popItem(Consumer<ObjectRef> onNode) {
        Item item = items.pop();
        if (item.node != null) {
            onNode.accept(item.node);
            pushContent(tree.loadNode(item.node));
        }
        return Optional.ofNullable(item.entry);
    }

    private void pushContent(TreeNode node) {
        node.entries().reversed().stream()
                .filter(entry -> entry.getKey().compareTo(fromKey) >= 0)
                .forEachOrdered(entry -> items.push(new Item(entry.getKey(), -1, entry, null)));
        if (node.height() > 0) {
            node.children()
                    .subList(node.findChildIndex(fromKey), node.children().size())
                    .reversed()
                    .forEach(child -> items.push(new Item(child.firstKey(), node.height() - 1, null, child.ref())));
        }
    }
}
