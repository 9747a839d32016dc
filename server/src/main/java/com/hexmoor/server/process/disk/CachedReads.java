package com.hexmoor.server.process.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.hexmoor.server.process.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Reads a descriptor on Linux without waiting for the disk. Thread-safe. */
final class CachedReads {
    private static final int MAX_READ_BYTES = 16 << 10;
    private static final int IOVEC_BYTES = 2 * Long.BYTES;
    private static final int RWF_NOWAIT = 8;
    private static final long TMPFS_MAGIC = 0x0102_1994;

    /** musl has this function only since 1.2.5. */
    private static final @Nullable MethodHandle PREADV2 =
            Linker.nativeLinker().defaultLookup().find("preadv2").isEmpty()
                    ? null
                    : NativeFunctions.linkFunction(
                            "preadv2",
                            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    private static final MethodHandle FSTATFS =
            NativeFunctions.linkFunction("fstatfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

    /** An iovec, and the bytes that it points to. */
    private static final ThreadLocal<MemorySegment> BUFFER =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

    private final int descriptor;
    private final int flags;

    CachedReads(int descriptor) {
        this.descriptor = descriptor;
        MemorySegment statistics = BUFFER.get();
        try {
            // tmpfs has no disk, and refuses RWF_NOWAIT.
            boolean isInMemory = (int) FSTATFS.invokeExact(descriptor, statistics) == 0
                    && statistics.get(JAVA_LONG, 0) == TMPFS_MAGIC;
            flags = isInMemory ? 0 : RWF_NOWAIT;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call fstatfs for descriptor=" + descriptor, failure);
        }
    }

    /** Returns false for any failure, which a plain read then reports. */
    boolean tryRead(long fileOffset, byte[] target, int length) {
        if (PREADV2 == null || length > MAX_READ_BYTES) {
            return false;
        }
        MemorySegment buffer = BUFFER.get();
        buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
        buffer.set(JAVA_LONG, Long.BYTES, length);
        try {
            if ((long) PREADV2.invokeExact(descriptor, buffer, 1, fileOffset, flags) != length) {
                return false;
            }
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call preadv2 for descriptor=" + descriptor, failure);
        }
        MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, target, 0, length);
        return true;
    }
}
