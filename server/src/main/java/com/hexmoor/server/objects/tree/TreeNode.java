package com.hexmoor.server.objects.tree;

import com.google.protobuf.InvalidProtocolBufferException;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.TreeChildProto;
import com.hexmoor.server.schema.TreeNodeProto;
import java.util.List;

/** A leaf, which has height 0 and entries, or an inner node, which has children. Both lists ascend by key. */
record TreeNode(int height, List<TreeEntry> entries, List<Child> children) {
    static final TreeNode EMPTY = new TreeNode(0, List.of(), List.of());

    record Child(TreeKey firstKey, ObjectRef ref) {}

    static TreeNode decode(ObjectRef ref, byte[] content) {
        try {
            return fromProto(TreeNodeProto.parseFrom(content));
        } catch (InvalidProtocolBufferException cause) {
            throw new CorruptDataException(
                    "archive object " + ref.key() + " is not a tree node: " + cause.getMessage());
        }
    }

    static TreeNode fromProto(TreeNodeProto proto) {
        return new TreeNode(
                proto.getHeight(),
                proto.getEntriesList().stream().map(TreeEntry::fromProto).toList(),
                proto.getChildrenList().stream()
                        .map(child ->
                                new Child(TreeKey.fromProto(child.getFirstKey()), ObjectRef.fromProto(child.getNode())))
                        .toList());
    }

    TreeNodeProto toProto() {
        TreeNodeProto.Builder proto = TreeNodeProto.newBuilder().setHeight(height);
        entries.forEach(entry -> proto.addEntries(entry.toProto()));
        children.forEach(child -> proto.addChildren(TreeChildProto.newBuilder()
                .setFirstKey(child.firstKey.toProto())
                .setNode(child.ref.toProto())));
        return proto.build();
    }

    /** The node must not be empty. */
    TreeKey getFirstKey() {
        return height == 0 ? entries.getFirst().getKey() : children.getFirst().firstKey;
    }

    /** Returns the index of the last child that starts at or before key, or 0 if there is none. */
    int findChildIndex(TreeKey key) {
        int index = children.size() - 1;
        while (index > 0 && children.get(index).firstKey.compareTo(key) > 0) {
            index--;
        }
        return index;
    }
}
