package com.hexmoor.server.objects;

/** A read-only file over an array, which it does not copy. */
public final class ByteArrayFile implements ReadOnlyFile {
    private final byte[] content;
    private final int size;

    public ByteArrayFile(byte[] content) {
        this(content, content.length);
    }

    /** The file is the first size bytes of content. */
    public ByteArrayFile(byte[] content, int size) {
        this.content = content;
        this.size = size;
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        int count = Math.clamp(size - fileOffset, 0, length);
        if (count > 0) {
            System.arraycopy(content, (int) fileOffset, target, offset, count);
        }
        return count;
    }
}
