package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one {@link DigestFile} on a background thread. It creates the file only if there is a digest. */
final class DigestWriter {

    /** Two 64-bit varints, one of 32 bits, and two hashes. */
    private static final int MAX_ENTRY_BYTES = 10 + 10 + 5 + 2 * Long.BYTES;

    private static final int WRITE_PAGE_COUNT = 64;
    /** One sync of a whole large file would delay the other syncs on its disk. */
    private static final int SYNC_PAGE_COUNT = 8 << 10;

    private final IdDirectory directory;
    private final long fileId;
    private final int level;
    private final ByteWriter output = new ByteWriter();
    /** The file that {@link #discardFile} deletes. */
    private @Nullable IdFile file;

    private long pageCount;
    private int pageStart;
    private int pageEntryCount;
    private long firstPosition;
    private long lastPosition;
    private long lastTimeMillis;

    /** Must be called on the node thread. */
    DigestWriter(IdDirectory directory, int level) {
        this.directory = directory;
        this.level = level;
        fileId = (long) directory.createFileId() << Integer.SIZE ^ directory.createFileId();
    }

    boolean isEmpty() {
        return firstPosition == 0;
    }

    /** Positions must ascend. */
    void addDigest(ClaimDigest digest) {
        if (pageEntryCount == 0) {
            pageStart = output.reserve(DigestFile.ENTRIES_OFFSET);
            Bytes.putLong(output.getArray(), pageStart + DigestFile.FIRST_POSITION_OFFSET, digest.position);
            firstPosition = isEmpty() ? digest.position : firstPosition;
            lastPosition = digest.position;
            lastTimeMillis = 0;
        }
        output.writeVarint(digest.position - lastPosition).writeSignedVarint(digest.timeMillis - lastTimeMillis);
        output.writeVarint(digest.outcome).writeLong(digest.idHash).writeLong(digest.contentHash);
        lastPosition = digest.position;
        lastTimeMillis = digest.timeMillis;
        pageEntryCount++;
        if (output.getLength() - pageStart > DigestFile.PAGE_BYTES - MAX_ENTRY_BYTES) {
            finishPage();
        }
    }

    /** Completes a file that is not empty, reads it back, and throws a CorruptDataException unless it has entryHash. */
    DigestFile finishFile(long entryHash) {
        if (pageEntryCount > 0) {
            finishPage();
        }
        writePages();
        var layout = new DigestFile.Layout(fileId, level, firstPosition, lastPosition, pageCount, entryHash);
        IdFile written = Objects.requireNonNull(file);
        new DigestFile(written, layout).visitDigests(_ -> {});
        directory.renameFile(written.name, layout.getName());
        IdFile renamed = directory.openFile(layout.getName());
        file = renamed;
        written.release();
        return new DigestFile(renamed, layout);
    }

    /** Closes the file and deletes it, unless the directory is closed. */
    void discardFile() {
        if (file != null) {
            file.release();
            directory.deleteFile(file.name);
            file = null;
        }
    }

    private void finishPage() {
        int paddingStart = output.reserve(pageStart + DigestFile.PAGE_BYTES - output.getLength());
        byte[] bytes = output.getArray();
        Arrays.fill(bytes, paddingStart, output.getLength(), (byte) 0);
        Bytes.putLong(bytes, pageStart + DigestFile.FILE_ID_OFFSET, fileId);
        Bytes.putLong(bytes, pageStart + DigestFile.LAST_POSITION_OFFSET, lastPosition);
        Bytes.putShort(bytes, pageStart + DigestFile.COUNT_OFFSET, pageEntryCount);
        ChecksummedBlock.seal(output, pageStart, pageCount++ * DigestFile.PAGE_BYTES);
        pageEntryCount = 0;
        if (pageCount % WRITE_PAGE_COUNT == 0) {
            writePages();
        }
    }

    private void writePages() {
        directory.requireOpen();
        if (file == null) {
            file = directory.createFile("%016x.partial".formatted(fileId));
        }
        long offset = pageCount * DigestFile.PAGE_BYTES - output.getLength();
        file.handle.write(offset, output.getArray(), 0, output.getLength());
        output.clear();
        if (pageCount % SYNC_PAGE_COUNT == 0) {
            file.handle.sync();
        }
    }
}
