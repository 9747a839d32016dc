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

    /** Likewise for a line whose status is unknown. */
    private long unknownLineNumber;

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
        if (unknownLineNumber == 0 && result.status() == Status.UNKNOWN) {
            unknownLineNumber = lineNumber;
        }
        if (!result.status().isFinal() || result.duplicate()) {
            return;
        }
        if (refusedLineNumber != 0) {
            printWarning(refusedLineNumber, "was refused", lineNumber, "was");
            refusedLineNumber = 0;
        }
        if (unknownLineNumber != 0) {
            printWarning(unknownLineNumber, "has an unknown status", lineNumber, "may have been");
            unknownLineNumber = 0;
        }
        if (result.position() < lastPosition) {
            printWarning(lastLineNumber, "was refused and retried", lineNumber, "was");
        }
        lastLineNumber = lineNumber;
        lastPosition = result.position();
    }

    private void printWarning(long earlierLineNumber, String cause, long lineNumber, String verb) {
        diagnostics.println("warning: line " + earlierLineNumber + " " + cause + ", so line " + lineNumber + " " + verb
                + " sequenced before it");
        diagnostics.flush();
    }
}
