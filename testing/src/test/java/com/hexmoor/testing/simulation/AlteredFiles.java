package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Alters the files of a replica and gives them valid checksums, as a defect in writing them would. */
final class AlteredFiles {
    /** See docs/ids.md. */
    private static final int ID_PAGE_BYTES = 1024;

    private static final int FIRST_KEY_OFFSET = ChecksummedBlock.HEADER_BYTES + Integer.BYTES;

    private AlteredFiles() {}

    /** Changes every key in the id runs of ledgerCode, so that none of their ids is found. Returns whether there is a run. */
    static boolean alterIdRuns(SimulatedDisk disk, String ledgerCode) {
        List<String> paths = listFiles(disk, ledgerCode, ".run");
        for (String path : paths) {
            byte[] bytes = disk.readFile(path);
            for (int start = 0; start + ID_PAGE_BYTES <= bytes.length; start += ID_PAGE_BYTES) {
                Bytes.putLong(bytes, start + FIRST_KEY_OFFSET, Bytes.getLong(bytes, start + FIRST_KEY_OFFSET) ^ 1);
                sealBlock(bytes, start, ID_PAGE_BYTES);
            }
            overwriteFile(disk, path, bytes);
        }
        return !paths.isEmpty();
    }

    /** Changes id in the record of its first use. Returns false if no segment of ledgerCode has that record. */
    static boolean alterRecordId(SimulatedDisk disk, String ledgerCode, TransferId id) {
        return flipBit(disk, ledgerCode, new ByteWriter().writeLong(id.high()).writeLong(id.low()), 1);
    }

    /** Changes the code of outcome, which must be the last rejection of its block. Returns false if no segment has it. */
    static boolean alterOutcome(SimulatedDisk disk, String ledgerCode, int outcome) {
        return flipBit(
                disk, ledgerCode, new ByteWriter().writeVarint(2L * outcome).writeByte(0), 2);
    }

    /** Flips bitMask in the first byte of the first occurrence of content in a segment. */
    private static boolean flipBit(SimulatedDisk disk, String ledgerCode, ByteWriter content, int bitMask) {
        String pattern = toText(content.toByteArray());
        for (String path : listFiles(disk, ledgerCode, ".segment")) {
            byte[] bytes = disk.readFile(path);
            int alteredOffset = toText(bytes).indexOf(pattern);
            for (int start = 0, end; start <= alteredOffset; start = end) {
                end = start + ChecksummedBlock.HEADER_BYTES + Bytes.getInt(bytes, start);
                if (end > alteredOffset && end <= bytes.length) {
                    bytes[alteredOffset] ^= (byte) bitMask;
                    sealBlock(bytes, start, end - start);
                    overwriteFile(disk, path, bytes);
                    return true;
                }
            }
        }
        return false;
    }

    private static List<String> listFiles(SimulatedDisk disk, String ledgerCode, String suffix) {
        return disk.listPaths().stream()
                .filter(path -> path.startsWith("ledgers/" + ledgerCode + "/") && path.endsWith(suffix))
                .toList();
    }

    /** Open handles see the new bytes too. */
    private static void overwriteFile(SimulatedDisk disk, String path, byte[] bytes) {
        try (DiskFile file = disk.open(path)) {
            file.write(0, bytes, 0, bytes.length);
            file.sync();
        }
    }

    private static void sealBlock(byte[] bytes, int start, int length) {
        var block = new ByteWriter().writeBytes(bytes, start, length);
        ChecksummedBlock.seal(block, 0, start);
        System.arraycopy(block.getArray(), 0, bytes, start, length);
    }

    private static String toText(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
