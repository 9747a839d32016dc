package com.hexmoor.server.storage.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Uploads a file that every replica builds alike, and records in the archive that two of them agree on it. The first
 * node that finds the object equal to its own file names itself in KEY.verified, and the second in KEY.receipt.
 *
 * <p>Methods block, and throw {@link com.hexmoor.server.runtime.ArchiveException}.
 */
public final class ArchiveReceipts {
    private static final String VERIFIED_SUFFIX = ".verified";
    private static final String RECEIPT_SUFFIX = ".receipt";
    private static final int READ_BYTES = 256 << 10;

    private final Archive archive;
    private final byte[] nodeId;

    public ArchiveReceipts(Archive archive, String nodeId) {
        this.archive = archive;
        this.nodeId = nodeId.getBytes(StandardCharsets.UTF_8);
    }

    /** Uploads file if key is absent and mayUpload, and returns whether two nodes have found the object equal to their files. */
    public boolean archive(String key, DiskFile file, boolean mayUpload) {
        if (exists(key + RECEIPT_SUFFIX)) {
            return true;
        }
        if (!exists(key)) {
            if (!mayUpload) {
                return false;
            }
            archive.create(key, ArchiveContent.of(file));
        }
        String verifiedKey = key + VERIFIED_SUFFIX;
        if ((exists(verifiedKey) && namesThisNode(verifiedKey)) || !isEqual(key, file)) {
            return false;
        }
        if (archive.create(verifiedKey, ArchiveContent.of(nodeId)) || namesThisNode(verifiedKey)) {
            return false;
        }
        archive.create(key + RECEIPT_SUFFIX, ArchiveContent.of(nodeId));
        return true;
    }

    /**
     * Returns whether the object equals file, after replacing it if it is missing or differs. Call it just before deleting
     * file, whose integrity the caller must have checked.
     */
    public boolean verify(String key, DiskFile file) {
        if (isEqual(key, file)) {
            return true;
        }
        archive.replace(key, ArchiveContent.of(file));
        return isEqual(key, file);
    }

    private boolean exists(String key) {
        return archive.getSize(key) != Archive.ABSENT;
    }

    private boolean namesThisNode(String key) {
        return Arrays.equals(archive.readAll(key), nodeId);
    }

    private boolean isEqual(String key, DiskFile file) {
        long size = file.getSize();
        if (archive.getSize(key) != size) {
            return false;
        }
        byte[] local = new byte[(int) Math.min(size, READ_BYTES)];
        byte[] archived = new byte[local.length];
        for (long offset = 0; offset < size; offset += local.length) {
            int length = (int) Math.min(local.length, size - offset);
            ChecksummedBlock.readFully(file, key, offset, local, length);
            archive.read(key, offset, archived, 0, length);
            if (!Arrays.equals(local, 0, length, archived, 0, length)) {
                return false;
            }
        }
        return true;
    }
}
