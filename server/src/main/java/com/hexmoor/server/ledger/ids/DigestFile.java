package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An immutable file of {@link ClaimDigest}s in the order of their positions. Any thread may read it. docs/ids.md gives the bytes. */
record DigestFile(IdFile file, Layout layout) implements VerifiableFile {

    static final String SUFFIX = ".claims";
    static final int PAGE_BYTES = 1024;

    static final int FILE_ID_OFFSET = ChecksummedBlock.HEADER_BYTES;
    static final int LAST_POSITION_OFFSET = FILE_ID_OFFSET + Long.BYTES;
    static final int COUNT_OFFSET = LAST_POSITION_OFFSET + Long.BYTES;
    static final int FIRST_POSITION_OFFSET = COUNT_OFFSET + Short.BYTES;
    static final int ENTRIES_OFFSET = FIRST_POSITION_OFFSET + Long.BYTES;

    private static final Pattern NAME = Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{16})\\.claims$");
    private static final int READ_PAGE_COUNT = 64;
    /** Later steps bisect, which bounds the reads if the density of positions varies. */
    private static final int INTERPOLATION_STEP_COUNT = 6;

    /**
     * @param fileId a random number that every page contains
     * @param level the number of merges that have led to the file
     * @param entryHash the sum of {@link ClaimDigest#hashEntry}
     */
    record Layout(long fileId, int level, long firstPosition, long lastPosition, long pageCount, long entryHash) {

        static Layout decode(ByteReader in) {
            return new Layout(
                    in.readLong(),
                    in.readVarintAsInt(),
                    in.readVarint(),
                    in.readVarint(),
                    in.readVarint(),
                    in.readLong());
        }

        void encode(ByteWriter out) {
            out.writeLong(fileId).writeVarint(level).writeVarint(firstPosition).writeVarint(lastPosition);
            out.writeVarint(pageCount).writeLong(entryHash);
        }

        String getName() {
            return "%016x-%016x%s".formatted(fileId, entryHash, SUFFIX);
        }

        long getByteCount() {
            return pageCount * PAGE_BYTES;
        }
    }

    /** Reads all of file, and throws {@link CorruptDataException} unless it has the entries that its name identifies. */
    static void verifyByName(IdFile file) {
        Matcher name = NAME.matcher(file.name);
        long size = file.handle.getSize();
        if (!name.find() || size % PAGE_BYTES != 0) {
            throw new CorruptDataException("file " + file.name + " of size=" + size + " is not a file of digests");
        }
        long fileId = Long.parseUnsignedLong(name.group(1), 16);
        long entryHash = Long.parseUnsignedLong(name.group(2), 16);
        new DigestFile(file, new Layout(fileId, 0, 1, Long.MAX_VALUE, size / PAGE_BYTES, entryHash))
                .visitDigests(_ -> {});
    }

    /** Checks the file's size and first page. */
    void checkFile() {
        long size = file.handle.getSize();
        if (size != layout.getByteCount()) {
            throw new CorruptDataException(
                    "file %s has size=%d, expected=%d".formatted(file.name, size, layout.getByteCount()));
        }
        var bytes = new byte[PAGE_BYTES];
        file.read(0, bytes, PAGE_BYTES);
        verifyPage(bytes, 0, 0);
    }

    /** Returns null if the file has no digest of position. */
    @Nullable
    ClaimDigest findDigest(long position) {
        var bytes = new byte[PAGE_BYTES];
        long lowPage = 0;
        long highPage = layout.pageCount;
        long lowPosition = layout.firstPosition;
        long highPosition = layout.lastPosition;
        for (int step = 0; lowPage < highPage && lowPosition <= position && position <= highPosition; step++) {
            double fraction = step < INTERPOLATION_STEP_COUNT
                    ? (double) (position - lowPosition) / (double) (highPosition - lowPosition + 1)
                    : 0.5;
            long page = Math.min(highPage - 1, lowPage + (long) (fraction * (double) (highPage - lowPage)));
            file.read(page * PAGE_BYTES, bytes, PAGE_BYTES);
            verifyPage(bytes, 0, page);
            if (position < Bytes.getLong(bytes, FIRST_POSITION_OFFSET)) {
                highPage = page;
                highPosition = Bytes.getLong(bytes, FIRST_POSITION_OFFSET) - 1;
            } else if (position > Bytes.getLong(bytes, LAST_POSITION_OFFSET)) {
                lowPage = page + 1;
                lowPosition = Bytes.getLong(bytes, LAST_POSITION_OFFSET) + 1;
            } else {
                var cursor = new PageCursor(bytes, 0);
                ClaimDigest digest = cursor.readDigest();
                while (digest != null && digest.position < position) {
                    digest = cursor.readDigest();
                }
                return digest != null && digest.position == position ? digest : null;
            }
        }
        return null;
    }

    /** Passes every digest to visitor, and then throws {@link CorruptDataException} if they differ from the layout's hash. */
    void visitDigests(Consumer<ClaimDigest> visitor) {
        new Scan(this, visitor).verifyPages(layout.pageCount);
    }

    @Override
    public Verifier createVerifier() {
        return new Scan(this, _ -> {});
    }

    private void verifyPage(byte[] bytes, int start, long page) {
        ChecksummedBlock.verify(bytes, start, PAGE_BYTES, file.name, page * PAGE_BYTES);
        if (Bytes.getLong(bytes, start + FILE_ID_OFFSET) != layout.fileId) {
            throw new CorruptDataException("page=" + page + " of file " + file.name + " belongs to another file");
        }
    }

    /** Decodes the entries of a verified page. */
    private static final class PageCursor {
        private final ByteReader in;
        private int remainingCount;
        private final ClaimDigest digest = new ClaimDigest();

        PageCursor(byte[] bytes, int start) {
            in = new ByteReader().wrap(bytes, start + ENTRIES_OFFSET, PAGE_BYTES - ENTRIES_OFFSET);
            remainingCount = Bytes.getUnsignedShort(bytes, start + COUNT_OFFSET);
            digest.position = Bytes.getLong(bytes, start + FIRST_POSITION_OFFSET);
        }

        /** Returns the same instance each time, and null after the last entry. */
        @Nullable
        ClaimDigest readDigest() {
            if (remainingCount == 0) {
                return null;
            }
            remainingCount--;
            digest.position += in.readVarint();
            digest.timeMillis += in.readSignedVarint();
            digest.outcome = in.readVarintAsInt();
            digest.idHash = in.readLong();
            digest.contentHash = in.readLong();
            return digest;
        }
    }

    private static final class Scan implements Verifier {
        private final DigestFile source;
        private final Consumer<ClaimDigest> visitor;
        private long nextPage;
        private long entryHash;

        Scan(DigestFile source, Consumer<ClaimDigest> visitor) {
            this.source = source;
            this.visitor = visitor;
        }

        @Override
        public boolean isComplete() {
            return nextPage == source.layout.pageCount;
        }

        @Override
        public void verifyPages(long maxPageCount) {
            long endPage = Math.min(source.layout.pageCount, nextPage + maxPageCount);
            var bytes = new byte[(int) Math.min(READ_PAGE_COUNT, endPage - nextPage) * PAGE_BYTES];
            while (nextPage < endPage) {
                int length = (int) Math.min(READ_PAGE_COUNT, endPage - nextPage) * PAGE_BYTES;
                source.file.read(nextPage * PAGE_BYTES, bytes, length);
                for (int start = 0; start < length; start += PAGE_BYTES) {
                    source.verifyPage(bytes, start, nextPage++);
                    var cursor = new PageCursor(bytes, start);
                    for (ClaimDigest digest = cursor.readDigest(); digest != null; digest = cursor.readDigest()) {
                        entryHash += digest.hashEntry();
                        visitor.accept(digest);
                    }
                }
            }
            if (isComplete() && entryHash != source.layout.entryHash) {
                throw new CorruptDataException("file %s has entryHash=%x, expected=%x"
                        .formatted(source.file.name, entryHash, source.layout.entryHash));
            }
        }
    }
}
