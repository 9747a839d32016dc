package com.hexmoor.server.runtime;

/** An open file with positional, thread-safe access. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /**
     * Returns the number of bytes read, which is below length only at the end of the file.
     *
     * @throws CorruptDataException if the range has an unreadable sector
     */
    int read(long fileOffset, byte[] target, int offset, int length);

    /**
     * Reads up to 16 KiB that no longer change if they are in the page cache, and otherwise returns false. While nearly all of a
     * file is cached, only some reads of up to 1 KiB check that, so another may wait for the disk.
     */
    default boolean tryReadCached(long fileOffset, byte[] target, int length) {
        return false;
    }

    /** Hints that a read of these bytes follows, so that the disk can serve many at once. It never waits for data. */
    default void prefetch(long fileOffset, int length) {}

    /** Hints that these synced bytes are not read again soon, so that their memory can be reused for new writes. */
    default void evict(long fileOffset, long length) {}

    /** The disk may receive the bytes at once, so that a later {@link #sync} is no burst. */
    void write(long fileOffset, byte[] source, int offset, int length);

    /** Leaves the bytes in the page cache. This suits a file that is synced next, or that may be deleted before any sync. */
    default void writeWithoutWriteback(long fileOffset, byte[] source, int offset, int length) {
        write(fileOffset, source, offset, length);
    }

    void truncate(long size);

    /** Makes the content and size durable. A failure must stop the process, because a retry can succeed falsely. */
    void sync();

    @Override
    void close();
}
