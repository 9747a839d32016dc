package com.hexmoor.server.objects.tree;

import java.util.ArrayList;
import java.util.List;

/** Queries on the differences between two trees, which read only the nodes that differ. */
public final class TreeChanges {
    private TreeChanges() {}

    /** Returns the entries of tree that base lacks or has with other values, in key order. */
    public static List<TreeEntry> listAddedEntries(LedgerTree base, LedgerTree tree) {
        var entries = new ArrayList<TreeEntry>();
        LedgerTree.compare(base, tree, new TreeChangeVisitor() {
            @Override
            public void onEntryAdded(TreeEntry entry) {
                entries.add(entry);
            }
        });
        return entries;
    }

    /** Returns the segments and id files of base whose content tree lacks. */
    public static List<TreeEntry> listDroppedEntries(LedgerTree base, LedgerTree tree) {
        return listAddedEntries(/* base= */ tree, /* tree= */ base).stream()
                .filter(entry -> entry.kind().isPermanent() && !tree.hasContent(entry))
                .toList();
    }
}
