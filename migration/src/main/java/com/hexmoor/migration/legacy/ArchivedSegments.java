package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments of one ledger in an archive of format version 2 or 3. Methods throw ArchiveException during an outage. */
public record ArchivedSegments(Archive archive, String ledgerCode) {
    /** Returns whether the archive has a segment or a receipt whose number is at least firstNumber. */
    public boolean hasObjectsFrom(long firstNumber) {
        String directory = "ledgers/" + ledgerCode + "/history/";
        return archive.listConfirmed(directory).stream()
                .filter(name ->
                        name.matches("[0-9a-f]{8}/") && HexFormat.fromHexDigitsToLong(name, 0, 8) >= firstNumber >>> 12)
                .flatMap(name -> archive.listConfirmed(directory + name).stream())
                .anyMatch(name -> name.matches("[0-9a-f]{16}\\.segment.*")
                        && HexFormat.fromHexDigitsToLong(name, 0, 16) >= firstNumber);
    }

    public String getKey(long number) {
        return formatKey(ledgerCode, number);
    }

    public static String formatKey(String ledgerCode, long number) {
        return "ledgers/%s/history/%08x/%016x.segment".formatted(ledgerCode, number >>> 12, number);
    }

    public LegacySegment openSegment(long number) {
        return new LegacySegment(number, new ArchivedFile(archive, getKey(number)), "archive object " + getKey(number));
    }

    /** Returns the checksum on which two replicas agreed, or null without an intact, confirmed receipt for that segment. */
    public @Nullable SegmentChecksum findConfirmedChecksum(long number) {
        for (String suffix : List.of(".receipt", ".confirmation")) {
            ByteReader in = readObject(archive, getKey(number) + suffix);
            if (in != null) {
                var checksum = new SegmentChecksum(in.readVarint(), in.readLong());
                // The uploader's id precedes the flag. Format version 2 omits the key.
                in.readString();
                if (in.readBoolean() && (!in.hasRemaining() || in.readString().equals(getKey(number)))) {
                    return checksum;
                }
            }
        }
        return null;
    }

    /** Returns the payload of an object with one block, or null if it is missing or three responses are damaged. */
    static @Nullable ByteReader readObject(Archive archive, String key) {
        for (int attempt = 0; attempt < 3; attempt++) {
            try {
                var in = new ByteReader(archive.readAll(key));
                in.skip(ChecksummedBlock.HEADER_BYTES);
                ChecksummedBlock.verify(in.getArray(), 0, in.getArray().length, key, 0);
                return in;
            } catch (CorruptDataException | MalformedDataException _) {
                // The damage may be only in this response.
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                break;
            }
        }
        return null;
    }
}
