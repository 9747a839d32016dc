package com.hexmoor.cli.io;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;

/** System.out with errors reported, so that an export stops at a closed pipe or a full disk. Closing it does nothing. */
public final class StandardOutput extends OutputStream {
    private final PrintStream target = System.out;

    /** Makes everything written so far durable, if standard output is a regular file. A pipe or a terminal has no such operation. */
    public static void syncFile() throws IOException {
        if (Files.isRegularFile(Path.of("/dev/stdout"))) {
            try {
                FileDescriptor.out.sync();
            } catch (SyncFailedException e) {
                throw new IOException("cannot sync standard output to its disk", e);
            }
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        target.write(bytes, offset, length);
        // checkError also flushes.
        if (target.checkError()) {
            throw new IOException("cannot write to standard output");
        }
    }
}
