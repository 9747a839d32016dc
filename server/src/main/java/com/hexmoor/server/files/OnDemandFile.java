package com.hexmoor.server.files;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A read-only file that has a descriptor only during a call. Thread-safe. */
final class OnDemandFile implements DiskFile {
    private final Supplier<@Nullable DiskFile> opener;
    private final Runnable onClose;
    private long measuredSize;

    OnDemandFile(Supplier<@Nullable DiskFile> opener, Runnable onClose) {
        this.opener = opener;
        this.onClose = onClose;
    }

    @Override
    public synchronized long getSize() {
        measuredSize = useFile(DiskFile::getSize, () -> measuredSize);
        return measuredSize;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        return (int) useFile(file -> file.read(fileOffset, target, offset, length), () -> {
            int zeroCount = Math.clamp(measuredSize - fileOffset, 0, length);
            Arrays.fill(target, offset, offset + zeroCount, (byte) 0);
            return zeroCount;
        });
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("a snapshot's file is read-only");
    }

    @Override
    public void truncate(long size) {
        throw new UnsupportedOperationException("a snapshot's file is read-only");
    }

    @Override
    public void sync() {}

    @Override
    public synchronized void close() {
        onClose.run();
    }

    /** Calls onAbsent instead of action if the file is absent, and throws {@link CorruptDataException} if it is unavailable. */
    private synchronized long useFile(ToLongFunction<DiskFile> action, LongSupplier onAbsent) {
        try (DiskFile file = opener.get()) {
            return file == null ? onAbsent.getAsLong() : action.applyAsLong(file);
        } catch (ArchiveException failure) {
            throw new CorruptDataException("a snapshot cannot read an archived file: " + failure.getMessage());
        }
    }
}
