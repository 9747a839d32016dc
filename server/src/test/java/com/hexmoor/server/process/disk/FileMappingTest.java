package com.hexmoor.server.process.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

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

    /** A page beyond a truncated file's end raises SIGBUS, as an unreadable sector does. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @ExpectedFailure("java.lang.InternalError")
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
