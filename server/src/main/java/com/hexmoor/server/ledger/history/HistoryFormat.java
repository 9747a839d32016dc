package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.DiskFile;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The version, file names and framing that all history files share. */
final class HistoryFormat {
    static final int VERSION = 2;
    static final String SEGMENT_SUFFIX = ".segment";
    static final String MARKS_SUFFIX = ".marks";
    static final String SUMMARY_SUFFIX = ".summary";
    static final List<String> SUFFIXES = List.of(SEGMENT_SUFFIX, MARKS_SUFFIX, SUMMARY_SUFFIX);

    private static final Pattern SEGMENT_FILE_NAME = Pattern.compile("([0-7][0-9a-f]{15})\\.(segment|marks|summary)");

    private HistoryFormat() {}

    static String getFileName(long segmentNumber, String suffix) {
        return HexFormat.of().toHexDigits(segmentNumber) + suffix;
    }

    /** Reverses {@link #getFileName}, and returns Long.MAX_VALUE for the name of any other file. */
    static long parseNumber(String fileName) {
        Matcher matcher = SEGMENT_FILE_NAME.matcher(fileName);
        return matcher.matches() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : Long.MAX_VALUE;
    }

    /** Returns the payload of the checksummed block at fileOffset. */
    static ByteReader readBlock(DiskFile file, String path, long fileOffset) {
        var in = new ByteReader(ChecksummedBlock.read(file, path, fileOffset));
        in.skip(ChecksummedBlock.HEADER_BYTES);
        return in;
    }

    /** Verifies that file consists of whole checksummed blocks. */
    static void verifyBlocks(DiskFile file, String path) {
        long fileOffset = 0;
        do {
            fileOffset += ChecksummedBlock.read(file, path, fileOffset).length;
        } while (fileOffset < file.getSize());
    }

    /** Returns payload as a checksummed block for fileOffset. */
    static byte[] encodeBlock(long fileOffset, ByteWriter payload) {
        var block = new ByteWriter(ChecksummedBlock.HEADER_BYTES + payload.getLength());
        int offset = ChecksummedBlock.begin(block);
        ChecksummedBlock.seal(block.writeBytes(payload), offset, fileOffset);
        return block.getArray();
    }

    /** Writes payload as a checksummed block, and returns the offset that follows it. */
    static long writeBlock(DiskFile file, long fileOffset, ByteWriter payload) {
        byte[] block = encodeBlock(fileOffset, payload);
        file.write(fileOffset, block, 0, block.length);
        return fileOffset + block.length;
    }
}
