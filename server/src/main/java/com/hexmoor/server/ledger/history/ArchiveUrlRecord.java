package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The archive_url with which a replica last ran, and the earlier stores that may still hold its only copies. Methods block. */
record ArchiveUrlRecord(String url, List<PreviousStore> previousStores) {
    private static final String DIRECTORY = "archive-url";

    /** When the replica left the store at url, it had archived segmentCount segments, and executed through position. */
    record PreviousStore(String url, long segmentCount, long position) {}

    /** Returns null if the file is missing or damaged. Each sibling has its own. */
    static @Nullable ArchiveUrlRecord readFile(Disk disk, int ledger) {
        String path = getPath(ledger);
        if (!disk.exists(path)) {
            return null;
        }
        try (DiskFile file = disk.open(path)) {
            var in = new ByteReader(ChecksummedBlock.read(file, path, 0));
            in.skip(ChecksummedBlock.HEADER_BYTES);
            if (!in.readString().equals(path)) {
                return null;
            }
            return new ArchiveUrlRecord(
                    in.readString(),
                    Stream.generate(() -> new PreviousStore(in.readString(), in.readVarint(), in.readVarint()))
                            .limit(in.readCount())
                            .toList());
        } catch (CorruptDataException | MalformedDataException damage) {
            return null;
        }
    }

    void writeFile(Disk disk, int ledger) {
        String path = getPath(ledger);
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        out.writeString(path).writeString(url).writeVarint(previousStores.size());
        previousStores.forEach(store ->
                out.writeString(store.url).writeVarint(store.segmentCount).writeVarint(store.position));
        ChecksummedBlock.seal(out, offset, 0);
        String temporaryPath = path + ".tmp";
        try (DiskFile file = disk.open(temporaryPath)) {
            file.write(0, out.getArray(), 0, out.getLength());
            file.sync();
        }
        disk.rename(temporaryPath, path);
        disk.syncDirectory(DIRECTORY);
    }

    static String getPath(int ledger) {
        return DIRECTORY + "/" + ledger;
    }
}
