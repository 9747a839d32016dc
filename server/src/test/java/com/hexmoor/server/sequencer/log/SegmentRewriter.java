package com.hexmoor.server.sequencer.log;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.List;

/** Changes the entries of a stopped sequencer's log, with valid checksums. */
public final class SegmentRewriter {
    private SegmentRewriter() {}

    /** Cuts the payload of each entry of type to payloadBytes. paths are all segments of the log, in order. */
    public static void truncatePayloads(SimulatedDisk disk, List<String> paths, int type, int payloadBytes) {
        int previousChecksum = 0;
        for (String path : paths) {
            byte[] bytes = disk.readFile(path);
            ByteWriter out = new ByteWriter().writeBytes(bytes, 0, FileHeader.BYTE_COUNT);
            for (LogEntry entry : LogEntry.parseRun(bytes, FileHeader.BYTE_COUNT, bytes.length)) {
                int length = entry.getType() == type ? payloadBytes : entry.length - LogEntry.HEADER_BYTES;
                LogEntry rewritten = LogEntry.create(
                        LogEntry.createBuffer(length).writeBytes(bytes, entry.offset + LogEntry.HEADER_BYTES, length),
                        entry.getType(),
                        entry.getIndex(),
                        entry.getTerm(),
                        entry.getCommitIndex(),
                        entry.getPosition(),
                        previousChecksum);
                previousChecksum = rewritten.getChecksum();
                out.writeBytes(rewritten.bytes, 0, rewritten.length);
            }
            disk.replaceFile(path, out.toByteArray());
        }
    }
}
