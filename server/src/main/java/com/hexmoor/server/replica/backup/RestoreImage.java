package com.hexmoor.server.replica.backup;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import java.util.List;

/**
 * What the replicas of one ledger start from, in the archive of a restored cluster: at most one snapshot, and the history
 * from its oldest undecided operation through the restored position. Methods block, and throw ArchiveException.
 */
record RestoreImage(Archive archive, String ledgerCode) {
    ArchivedSnapshot getSnapshot() {
        return new ArchivedSnapshot(archive, getDirectory("snapshot"));
    }

    /** Stores the records after afterPosition, which end with a mark at endPosition. */
    void addRecords(long afterPosition, long endPosition, ByteWriter records) {
        ChecksummedObjects.write(
                archive,
                getDirectory("records") + formatName(endPosition),
                new ByteWriter().writeVarint(afterPosition).writeBytes(records));
    }

    /** Returns stored records that start at or before afterPosition and end after it. */
    ByteReader readRecords(long afterPosition) {
        String directory = getDirectory("records");
        List<String> names = archive.list(directory, formatName(afterPosition), 1);
        ByteReader records = names.isEmpty() ? null : ChecksummedObjects.read(archive, directory + names.getFirst());
        if (records == null || records.readVarint() > afterPosition) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, directory + formatName(afterPosition), null);
        }
        return records;
    }

    private String getDirectory(String name) {
        return "ledgers/" + ledgerCode + "/restore/" + name + "/";
    }

    private static String formatName(long position) {
        return "%016x".formatted(position);
    }
}
