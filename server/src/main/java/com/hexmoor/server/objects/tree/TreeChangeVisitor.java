package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectRef;

/** Receives the differences between two trees. Entries arrive in key order; a changed one is removed, and then added. */
public interface TreeChangeVisitor {
    default void onEntryAdded(TreeEntry entry) {}

    default void onEntryRemoved(TreeEntry entry) {}

    /** Receives a node or the root, before the comparison reads it. */
    default void onNodeAdded(ObjectRef node) {}

    default void onNodeRemoved(ObjectRef node) {}
}
