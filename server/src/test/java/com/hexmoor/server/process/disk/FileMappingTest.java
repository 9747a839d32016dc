package com.hexmoor.server.process.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.server.runtime.CorruptDataException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileMappingTest {
    @Test
    void mapsOnlyAnOftenReadFileUntilItIsClosed(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("run"), new byte[] {1, 2, 3, 4});
        var target = new byte[2];
        try (FileChannel channel = FileChannel.open(path)) {
            var mapping = new FileMapping(channel);
            for (int count = 0; count < FileMapping.MIN_READ_COUNT; count++) {
                assertThat(mapping.tryRead(0, target, 2)).isFalse();
            }

            assertThat(mapping.tryRead(2, target, 2)).isTrue();
            assertThat(target).containsExactly(3, 4);
            assertThat(mapping.tryRead(3, target, 2)).isFalse();

            mapping.close();
            assertThat(mapping.tryRead(0, target, 2)).isFalse();
        }
    }

    /** The many reads make the JVM compile the copy, whose fault it then reports asynchronously. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4096})
    @EnabledOnOs(OS.LINUX)
    void faultInCompiledCodeFallsBackToTheSystemCall(int readableBytes, @TempDir Path directory) throws Exception {
        var target = new byte[2048];
        for (int round = 0; round < 30; round++) {
            Path path = Files.write(directory.resolve("run"), new byte[8192]);
            try (FileChannel channel = FileChannel.open(path)) {
                var mapping = new FileMapping(channel);
                assertThat(countMappedReads(mapping, target, 500_000)).isPositive();
                Files.write(path, new byte[readableBytes]);
                assertThat(countMappedReads(mapping, target, 1)).isZero();
                Thread.sleep(1);
                mapping.close();
            }
        }
    }

    private static int countMappedReads(FileMapping mapping, byte[] target, int attemptCount) {
        int readCount = 0;
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            readCount += mapping.tryRead(3072, target, target.length) ? 1 : 0;
        }
        return readCount;
    }

    /** A page beyond a truncated file's end raises SIGBUS, as an unreadable sector does. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void unreadableMappedPageIsNotFatal(@TempDir Path directory) throws IOException {
        var page = new byte[4096];
        Path path = Files.write(directory.resolve("run"), page);
        try (FileChannel channel = FileChannel.open(path)) {
            var mapping = new FileMapping(channel);
            for (int count = 0; count < FileMapping.MIN_READ_COUNT; count++) {
                mapping.tryRead(0, page, page.length);
            }
            assertThat(mapping.tryRead(0, page, page.length)).isTrue();
            Files.write(path, new byte[0]);

            Throwable failure = catchThrowable(() -> {
                mapping.tryRead(0, page, page.length);
                // The JVM delivers the asynchronous error no later than the return from a blocking call.
                Thread.sleep(1);
            });
            mapping.close();
            if (failure != null) {
                assertThat(failure).isInstanceOf(CorruptDataException.class);
            }
        }
    }
}
