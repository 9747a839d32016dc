package com.hexmoor.cli.io;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;

/** System.out with errors reported, so that an export stops at a closed pipe or a full disk. Closing it does nothing. */
public final class StandardOutput extends OutputStream {
    private final PrintStream target = System.out;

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
