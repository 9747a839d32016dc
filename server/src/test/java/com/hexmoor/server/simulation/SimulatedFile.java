package com.hexmoor.server.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An inode: its content in the page cache, its content on the medium, and the unsynced changes between them. */
final class SimulatedFile {
    private static final int SECTOR_BYTES = 512;

    /** A write of bytes at offset or, without bytes, a change of the size to offset. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Change(int offset, byte @Nullable [] bytes) {}

    private static final class Content {
        byte[] bytes = new byte[0];
        int size;

        void resize(int newSize) {
            if (newSize > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
            } else if (newSize < size) {
                Arrays.fill(bytes, newSize, size, (byte) 0);
            }
            size = newSize;
        }

        void write(int fileOffset, byte[] source, int offset, int length) {
            resize(Math.max(size, fileOffset + length));
            System.arraycopy(source, offset, bytes, fileOffset, length);
        }

        void apply(Change change) {
            if (change.bytes == null) {
                resize(change.offset);
            } else {
                write(change.offset, change.bytes, 0, change.bytes.length);
            }
        }

        void copyFrom(Content source) {
            bytes = Arrays.copyOf(source.bytes, source.size);
            size = source.size;
        }
    }

    private final Content cached = new Content();
    private final Content durable = new Content();
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final BitSet unreadableSectors = new BitSet();

    /** Whether a read without waiting fails for good, because the node has evicted pages of this file. */
    boolean isEvicted;

    void makeSectorUnreadable(int fileOffset) {
        unreadableSectors.set(fileOffset / SECTOR_BYTES);
    }

    boolean hasUnreadableSector(long fileOffset, int length) {
        long endOffset = Math.min(cached.size, fileOffset + length);
        int sector = fileOffset < endOffset ? unreadableSectors.nextSetBit((int) fileOffset / SECTOR_BYTES) : -1;
        return sector >= 0 && (long) sector * SECTOR_BYTES < endOffset;
    }

    boolean endsInUnreadableSector(long endOffset) {
        return endOffset % SECTOR_BYTES != 0 && unreadableSectors.get((int) (endOffset / SECTOR_BYTES));
    }

    int getSize() {
        return cached.size;
    }

    int read(long fileOffset, byte[] target, int offset, int length) {
        int byteCount = Math.clamp(cached.size - fileOffset, 0, length);
        if (byteCount > 0) {
            System.arraycopy(cached.bytes, (int) fileOffset, target, offset, byteCount);
        }
        return byteCount;
    }

    void write(long fileOffset, byte[] source, int offset, int length) {
        if (length > 0) {
            addChange(new Change(Math.toIntExact(fileOffset), Arrays.copyOfRange(source, offset, offset + length)));
        }
    }

    void truncate(long size) {
        // As with FileChannel.truncate, a larger size changes nothing.
        if (size < cached.size) {
            addChange(new Change((int) size, null));
        }
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    /** Keeps each sector of each unsynced change with survivalProbability, independently of the others. */
    void losePower(RandomGenerator random, double survivalProbability) {
        for (Change change : unsyncedChanges) {
            if (change.bytes != null) {
                applyTornWrite(change.offset, change.bytes, random, survivalProbability);
            } else if (random.nextDouble() < survivalProbability) {
                durable.apply(change);
            }
        }
        unsyncedChanges.clear();
        cached.copyFrom(durable);
    }

    /** Marks the unsynced changes as written without writing them. */
    void forgetUnsyncedChanges() {
        unsyncedChanges.clear();
    }

    void flipBit(int fileOffset, int bitIndex) {
        cached.bytes[fileOffset] ^= (byte) (1 << bitIndex);
        if (fileOffset < durable.size) {
            durable.bytes[fileOffset] ^= (byte) (1 << bitIndex);
        }
    }

    /** Returns an independent file in the same state. */
    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.cached.copyFrom(cached);
        copy.durable.copyFrom(durable);
        copy.unsyncedChanges.addAll(unsyncedChanges);
        copy.unreadableSectors.or(unreadableSectors);
        return copy;
    }

    private void addChange(Change change) {
        cached.apply(change);
        unsyncedChanges.add(change);
        int firstSector = Math.ceilDiv(change.offset, SECTOR_BYTES);
        int endOffset = change.offset + (change.bytes == null ? 0 : change.bytes.length);
        int endSector = endOffset == cached.size ? unreadableSectors.length() : endOffset / SECTOR_BYTES;
        unreadableSectors.clear(firstSector, Math.max(firstSector, endSector));
    }

    private void applyTornWrite(int fileOffset, byte[] bytes, RandomGenerator random, double survivalProbability) {
        int start = 0;
        while (start < bytes.length) {
            int length = Math.min(bytes.length - start, SECTOR_BYTES - (fileOffset + start) % SECTOR_BYTES);
            if (random.nextDouble() < survivalProbability) {
                durable.write(fileOffset + start, bytes, start, length);
            } else if (fileOffset + start >= durable.size && random.nextDouble() < survivalProbability) {
                // An append can also end at any byte, or leave zeros because only the size reached the medium.
                if (random.nextBoolean()) {
                    durable.write(fileOffset + start, bytes, start, random.nextInt(length));
                } else {
                    durable.resize(fileOffset + start + length);
                }
            }
            start += length;
        }
    }
}
