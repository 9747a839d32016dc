package com.hexmoor.testing.simulation;

import com.hexmoor.migration.legacy.ArchivedSegments;
import com.hexmoor.migration.legacy.LegacySegment;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a history of format version 2 that is longer than the fixtures', from the full segments of a current one, which are equal. */
final class Version2HistoryWriter {
    static final int SEGMENT_BYTES = 64 << 10;

    private final List<byte[]> segments;
    private final List<Long> endPositions;

    Version2HistoryWriter(SimulatedDisk source, String directory) {
        List<byte[]> files = source.list(directory).stream()
                .filter(name -> name.endsWith(".segment"))
                .map(name -> source.readFile(directory + "/" + name))
                .toList();
        segments = files.subList(0, files.size() - 1);
        endPositions = IntStream.range(0, segments.size())
                .mapToObj(number -> new LegacySegment(number, new ByteArrayFile(segments.get(number)), directory)
                        .readFooter()
                        .lastPosition())
                .toList();
    }

    long getByteCount() {
        return segments.stream().mapToLong(segment -> segment.length).sum();
    }

    long getEndPosition() {
        return endPositions.getLast();
    }

    /** Writes the segments only to archive, as those of USD. */
    void writeFiles(Disk disk, String directory, SimulatedArchive archive) {
        for (int number = 0; number < segments.size(); number++) {
            archive.getObjects().put(ArchivedSegments.formatKey("USD", number), segments.get(number));
        }
        byte[] journal = encodeJournal();
        try (DiskFile file = disk.open(directory + "/journal")) {
            file.write(0, journal, 0, journal.length);
            file.sync();
        }
        disk.syncDirectory(directory);
    }

    private byte[] encodeJournal() {
        var out = new ByteWriter();
        ChecksummedBlock.begin(out);
        out.writeByte(2)
                .writeVarint(SEGMENT_BYTES)
                .writeVarint(getEndPosition())
                .writeLong(1);
        // The sealed, archived and deleted prefixes.
        for (int index = 0; index < 3; index++) {
            out.writeVarint(segments.size()).writeVarint(getEndPosition()).writeVarint(getByteCount());
        }
        out.writeVarint(endPositions.size());
        endPositions.forEach(position -> out.writeVarint(position).writeLong(1));
        // It has no late outcomes, details or blocks, and the active segment is empty.
        out.writeVarint(0).writeVarint(0).writeVarint(0);
        out.writeVarint(segments.size())
                .writeVarint(getEndPosition())
                .writeVarint(0)
                .writeBoolean(true)
                .writeVarint(0);
        ChecksummedBlock.seal(out, 0, 0);
        return out.toByteArray();
    }
}
