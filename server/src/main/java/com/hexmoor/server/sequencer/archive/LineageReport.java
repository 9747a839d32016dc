package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.sequencer.state.LogLineage;

/** The last part of a LOG_END message. term is that of the last entry that lineage includes, so it orders the reports. */
public record LineageReport(long term, LogLineage lineage) {
    /** Reads the rest of a message whose log id has been read. An earlier build reports the empty lineage. */
    public static LineageReport decode(ByteReader message) {

        return new LineageReport(message.hasRemaining() ? message.readVarint() : 0, LogLineage.decode(message));
    }

    public ByteWriter encode(ByteWriter message) {
        return lineage.encode(message.writeVarint(term));
    }
}
