package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Replaces this process with another program. It keeps its id and standard streams, so no supervisor is needed. */
public final class ProcessImage {
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int LAST_STANDARD_DESCRIPTOR = 2;

    private ProcessImage() {}

    /** Never returns, unless it throws IllegalStateException. command starts with the program's path. */
    public static void replaceImage(List<String> command, Map<String, String> environment) {
        MethodHandle fcntl = NativeFunctions.linkFunction(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        MethodHandle execve =
                NativeFunctions.linkFunction("execve", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(command.getFirst());
            MemorySegment arguments = allocateStrings(arena, command);
            MemorySegment variables = allocateStrings(
                    arena,
                    environment.entrySet().stream()
                            .map(entry -> entry.getKey() + "=" + entry.getValue())
                            .toList());
            // The JVM opens files and sockets without FD_CLOEXEC.
            for (String name : Objects.requireNonNull(new File("/dev/fd").list(), "/dev/fd is not readable")) {
                if (Integer.parseInt(name) > LAST_STANDARD_DESCRIPTOR) {
                    int _ = (int) fcntl.invokeExact(Integer.parseInt(name), F_SETFD, FD_CLOEXEC);
                }
            }
            int _ = (int) execve.invokeExact(path, arguments, variables);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot execute " + command.getFirst() + ": " + e, e);
        }
        throw new IllegalStateException("execve of " + command.getFirst() + " failed");
    }

    /** Returns a null-terminated array of C strings. */
    private static MemorySegment allocateStrings(Arena arena, List<String> values) {
        MemorySegment pointers = arena.allocate(ADDRESS, values.size() + 1L);
        for (int index = 0; index < values.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(values.get(index)));
        }
        return pointers;
    }
}
