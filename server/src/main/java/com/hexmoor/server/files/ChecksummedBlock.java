package com.hexmoor.server.files;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.zip.CRC32C;

/**
 * The framing of checkpoint and id run files: payload length (4 bytes), checksum (4 bytes), payload. The checksum is
 * the payload's CRC32C combined with the block's file offset, so a block at the wrong offset is invalid.
 */
public final class ChecksummedBlock {
    public static final int HEADER_BYTES = 8;

    private ChecksummedBlock() {}

    /** Reserves a block's header in output, and returns the block's offset there. */
    public static int begin(ByteWriter output) {
        return output.reserve(HEADER_BYTES);
    }

    /** Completes the block that starts at offset and extends to the end of output. */
    public static void seal(ByteWriter output, int offset, long fileOffset) {
        int payloadLength = output.getLength() - offset - HEADER_BYTES;
        byte[] bytes = output.getArray();
        Bytes.putInt(bytes, offset, payloadLength);
        Bytes.putInt(bytes, offset + Integer.BYTES, computeChecksum(bytes, offset, payloadLength, fileOffset));
    }

    /** Checks the block of blockBytes, header included, at offset in bytes. */
    public static void verify(byte[] bytes, int offset, int blockBytes, String path, long fileOffset) {
        int payloadLength = blockBytes - HEADER_BYTES;
        if (Bytes.getInt(bytes, offset) != payloadLength
                || Bytes.getInt(bytes, offset + Integer.BYTES)
                        != computeChecksum(bytes, offset, payloadLength, fileOffset)) {
            throw createCorruption(path, fileOffset);
        }
    }

    /** Reads and checks the block at fileOffset, and returns it with its header. */
    public static byte[] read(DiskFile file, String path, long fileOffset) {
        byte[] header = new byte[HEADER_BYTES];
        readFully(file, path, fileOffset, header, HEADER_BYTES);
        int blockBytes = Bytes.getInt(header, 0) + HEADER_BYTES;
        if (blockBytes < HEADER_BYTES || blockBytes > file.getSize() - fileOffset) {
            throw createCorruption(path, fileOffset);
        }
        byte[] block = new byte[blockBytes];
        readFully(file, path, fileOffset, block, blockBytes);
        verify(block, 0, blockBytes, path, fileOffset);
        return block;
    }

    public static void readFully(DiskFile file, String path, long fileOffset, byte[] target, int length) {
        if (file.read(fileOffset, target, 0, length) != length) {
            throw new CorruptDataException("file " + path + " ends before offset=" + (fileOffset + length));
        }
    }

    private static int computeChecksum(byte[] bytes, int offset, int payloadLength, long fileOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset + HEADER_BYTES, payloadLength);
        // The complement keeps a zero-filled region from being a valid empty block.
        return (int) checksum.getValue() ^ ~Long.hashCode(fileOffset);
    }

    private static CorruptDataException createCorruption(String path, long fileOffset) {
        return new CorruptDataException("file " + path + " has an invalid block at offset=" + fileOffset);
    }
}
