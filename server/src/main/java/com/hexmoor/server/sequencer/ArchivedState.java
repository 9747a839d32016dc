package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.config.Layout;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import org.jspecify.annotations.Nullable;

/**
 * The sequencers' part of a backup. It is one object, so its parts are always of one moment.
 *
 * @param logId a random number that the log has committed, which tells it from another log of the same cluster id
 * @param position every ledger and principal of the log through this position is included
 * @param configuration the text of cluster.toml
 */
public record ArchivedState(long logId, long position, Layout layout, String configuration, TokenTable tokens) {
    public static final String KEY = "cluster/state";

    /** Blocks, and throws ArchiveException or CorruptDataException. */
    public static ArchivedState read(Archive archive) {
        return decode(StateArchiver.readObject(archive, KEY));
    }

    /** Returns null if the object is missing or damaged. Blocks, and throws ArchiveException. */
    public static @Nullable ArchivedState readIfIntact(Archive archive) {
        ByteReader in = ChecksummedObjects.read(archive, KEY);
        return in == null ? null : decode(in);
    }

    private static ArchivedState decode(ByteReader in) {
        return new ArchivedState(
                in.readLong(), in.readVarint(), Layout.decode(in), in.readString(), TokenTable.decode(in));
    }

    void write(Archive archive) {
        ByteWriter out = layout.encode(new ByteWriter().writeLong(logId).writeVarint(position))
                .writeString(configuration);
        ChecksummedObjects.write(archive, KEY, tokens.encode(out));
    }
}
