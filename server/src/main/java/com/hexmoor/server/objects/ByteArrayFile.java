package com.hexmoor.server.objects;

/** A read-only file over an array, which it does not copy. */
public final class ByteArrayFile implements ReadOnlyFile {
    private final byte[] content;

    public ByteArrayFile(byte[] content) {
        this.content = content;
    }

    @Override
    public long getSize() {
        return content.length;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        int count = Math.clamp(content.length - fileOffset, 0, length);
        if (count > 0) {
            System.arraycopy(content, (int) fileOffset, target, offset, count);
        }
        return count;
    }
}
