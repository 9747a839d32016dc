package com.hexmoor.cli.command;

import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Status;
import java.io.PrintWriter;

/** Warns when a file's transfers were not sequenced in its order, as after the retry of a refused line. */
final class LineOrder {
    private final PrintWriter diagnostics;
    private long lastLineNumber;
    private long lastPosition;

    /** The first line since the last sequenced one that ended with a retryable refusal, or 0. */
    private long refusedLineNumber;

    LineOrder(PrintWriter diagnostics) {
        this.diagnostics = diagnostics;
    }

    /** Takes the results in line order. A duplicate reports its original's position, which says nothing about order. */
    void checkResult(long lineNumber, Result result) {
        if (refusedLineNumber == 0
                && result.status() == Status.REFUSED
                && result.code().isRetryable()) {
            refusedLineNumber = lineNumber;
        }
        if (!result.status().isFinal() || result.duplicate()) {
            return;
        }
        if (refusedLineNumber != 0) {
            printWarning(refusedLineNumber, "refused", lineNumber);
            refusedLineNumber = 0;
        }
        if (result.position() < lastPosition) {
            printWarning(lastLineNumber, "refused and retried", lineNumber);
        }
        lastLineNumber = lineNumber;
        lastPosition = result.position();
    }

    private void printWarning(long earlierLineNumber, String cause, long lineNumber) {
        diagnostics.println("warning: line " + earlierLineNumber + " was " + cause + ", so line " + lineNumber
                + " was sequenced before it");
        diagnostics.flush();
    }
}
