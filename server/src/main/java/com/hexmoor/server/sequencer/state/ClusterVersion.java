package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.SettingConflictException;

/**
 * The version of the formats and messages that the cluster's nodes may use. Each no-op of the log repeats it, so a newer leader keeps
 * it, and every retained segment states it.
 */
final class ClusterVersion {
    /** The first version that a log records. A new log and a migrated one start with it. */
    static final int INITIAL = 4;

    static final int NEWEST = 4;

    private ClusterVersion() {}

    /** Throws SettingConflictException for a version that this release does not support. */
    static int decode(ByteReader in) {
        int version = in.readVarintAsInt();
        if (version < INITIAL || version > NEWEST) {
            throw new SettingConflictException(
                    "the log has clusterVersion=%d, but this release supports %d to %d; install the release of the other nodes"
                            .formatted(version, INITIAL, NEWEST));
        }
        return version;
    }
}
