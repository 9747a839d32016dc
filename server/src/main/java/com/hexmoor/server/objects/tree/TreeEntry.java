package com.hexmoor.server.objects.tree;

import com.google.protobuf.ByteString;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.TreeEntryProto;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects that together describe the positions in (afterPosition, lastPosition]. {@link EntryKind} defines the ordinal.
 *
 * @param name empty, except for an id file
 * @param timeMillis the batch time of a segment's last record, and otherwise 0
 * @param metadata what two zones have agreed on about a checkpoint or a snapshot, against which its reader checks it
 */
public record TreeEntry(
        EntryKind kind,
        long ordinal,
        String name,
        long afterPosition,
        long lastPosition,
        long timeMillis,
        ByteString metadata,
        List<ObjectRef> objects) {
    public TreeEntry {
        objects = List.copyOf(objects);
        if (objects.isEmpty()) {
            throw new CorruptDataException(
                    "the tree entry of kind=" + kind + " and ordinal=" + ordinal + " has no object");
        }
    }

    public TreeKey getKey() {
        return new TreeKey(kind, ordinal, name);
    }

    /** Returns the first object whose key ends with suffix, or null. */
    public @Nullable ObjectRef findObject(String suffix) {
        return objects.stream()
                .filter(ref -> ref.key().endsWith(suffix))
                .findFirst()
                .orElse(null);
    }

    static TreeEntry fromProto(TreeEntryProto proto) {
        TreeKey key = TreeKey.fromProto(proto.getKey());
        return new TreeEntry(
                key.kind(),
                key.ordinal(),
                key.name(),
                proto.getAfterPosition(),
                proto.getLastPosition(),
                proto.getTimeMillis(),
                proto.getMetadata(),
                proto.getObjectsList().stream().map(ObjectRef::fromProto).toList());
    }

    TreeEntryProto toProto() {
        return TreeEntryProto.newBuilder()
                .setKey(getKey().toProto())
                .setAfterPosition(afterPosition)
                .setLastPosition(lastPosition)
                .setTimeMillis(timeMillis)
                .setMetadata(metadata)
                .addAllObjects(objects.stream().map(ObjectRef::toProto).toList())
                .build();
    }
}
