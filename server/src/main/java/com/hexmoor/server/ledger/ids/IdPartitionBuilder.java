package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Builds a lost sealed partition again from its claims, in memory. For one use. */
public final class IdPartitionBuilder {
    private final SealedName name;
    private final IdLayout layout;
    private final IdHasher hasher;
    private final IdEntries entries = new IdEntries();

    /** Takes ownership of layout, which is the partition's in its summary. */
    IdPartitionBuilder(SealedName name, IdLayout layout, IdHasher hasher) {
        this.name = name;
        this.layout = layout;
        this.hasher = hasher;
    }

    public long getFirstPosition() {
        return layout.firstPosition;
    }

    public long getLastPosition() {
        return layout.lastPosition;
    }

    /** Positions must ascend. The hash in key is ignored. */
    public void addClaim(IdKey key, long position) {
        entries.ensureSpace(1);
        entries.keys[entries.count] = hasher.hashLongs(key.space(), key.high(), key.low()) >>> IdSource.KEY_SHIFT;
        entries.values[entries.count++] = position << IdSource.TAG_BITS;
    }

    /** Returns the file's content, or null if the claims do not yield the hash in its name. */
    public @Nullable ByteWriter buildContent() {
        entries.sort(0, 0, IdSource.KEY_LIMIT);
        var content = new ByteWriter();
        long pageCount = layout.pageCount;
        layout.pageCount = 0;
        for (int index = 0; layout.pageCount < pageCount; ) {
            index = layout.encodeNextPage(entries, index, content);
        }
        return name.matchesPieces(consumer -> consumer.acceptPiece(0, content.getArray(), content.getLength()))
                ? content
                : null;
    }
}
