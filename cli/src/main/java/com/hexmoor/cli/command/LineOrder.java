package com.hexmoor.cli.command;

import com.hexmoor.protocol.model.Result;
import java.io.PrintWriter;

/** Warns when a file's transfers were not sequenced in its order, as after the retry of a refused line. */
final class LineOrder {
    private final PrintWriter diagnostics;
    private long lastLineNumber;
    private long lastPosition;

    LineOrder(PrintWriter diagnostics) {
        this.diagnostics = diagnostics;
    }

    /** Takes the results in line order. A duplicate reports its original's position, which says nothing about order. */
    void checkResult(long lineNumber, Result result) {
        if (!result.status().isFinal() || result.duplicate()) {
            return;
        }
        if (result.position() < lastPosition) {
            diagnostics.println("warning: line " + lastLineNumber + " was refused and retried, so line " + lineNumber
                    + " was sequenced before it");
            diagnostics.flush();
        }
        lastLineNumber = lineNumber;
        lastPosition = result.position();
    }
}
