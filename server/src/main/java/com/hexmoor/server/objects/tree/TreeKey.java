package com.hexmoor.server.objects.tree;

import com.hexmoor.server.schema.TreeKeyProto;
import java.util.Comparator;

/** The sort key of a {@link TreeEntry}. */
public record TreeKey(EntryKind kind, long ordinal, String name) implements Comparable<TreeKey> {
    /** No entry sorts before it. */
    public static final TreeKey MIN = new TreeKey(EntryKind.SEGMENT, 0, "");

    private static final Comparator<TreeKey> ORDER = Comparator.<TreeKey>comparingInt(key -> key.kind.code)
            .thenComparingLong(TreeKey::ordinal)
            .thenComparing(TreeKey::name);

    @Override
    public int compareTo(TreeKey other) {
        return ORDER.compare(this, other);
    }

    static TreeKey fromProto(TreeKeyProto proto) {
        return new TreeKey(EntryKind.fromCode(proto.getKind()), proto.getOrdinal(), proto.getName());
    }

    TreeKeyProto toProto() {
        return TreeKeyProto.newBuilder()
                .setKind(kind.code)
                .setOrdinal(ordinal)
                .setName(name)
                .build();
    }
}
