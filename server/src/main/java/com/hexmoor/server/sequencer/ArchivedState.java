package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.config.Layout;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.storage.archive.ChecksummedObjects;

/**
 * The sequencers' part of a backup. It is one object, so its parts are always of one moment.
 *
 * @param position every ledger and principal of the log through this position is included
 * @param configuration the text of cluster.toml
 */
public record ArchivedState(long position, Layout layout, String configuration, TokenTable tokens) {
    public static final String KEY = "cluster/state";

    /** Blocks, and throws ArchiveException or CorruptDataException. */
    public static ArchivedState read(Archive archive) {
        ByteReader in = StateArchiver.readObject(archive, KEY);
        return new ArchivedState(in.readVarint(), Layout.decode(in), in.readString(), TokenTable.decode(in));
    }

    void write(Archive archive) {
        ByteWriter out = layout.encode(new ByteWriter().writeVarint(position)).writeString(configuration);
        ChecksummedObjects.write(archive, KEY, tokens.encode(out));
    }
}
