package com.hexmoor.cli.command;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.cli.io.TransferLines;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.json.ParsedOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "submit",
        description = "Submit JSON Lines of transfers and print one result a line, in order."
                + " Fails if any is refused or unknown; a rejection is not a failure.")
public final class SubmitCommand extends ClientCommand {
    /** Below gateway_min_operations_in_flight, so that the file's own load causes no refusal, whose retry would reorder it. */
    private static final int MAX_PENDING_TRANSFERS = 8000;

    private static final long END_OF_INPUT = -1;

    /** At the end of the input, lineNumber is END_OF_INPUT, and result has failed if reading did. */
    private record PendingLine(long lineNumber, CompletableFuture<Result> result) {}

    @Parameters(paramLabel = "FILE", description = "The transfers, or - for standard input.")
    Path file = Path.of("-");

    private final BlockingQueue<PendingLine> pendingLines = new ArrayBlockingQueue<>(MAX_PENDING_TRANSFERS);

    public SubmitCommand() {
        super(DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
        // Reading has its own thread, so that a result is printed while the next line is still awaited.
        Thread reader = Thread.ofPlatform().daemon().name("submit-reader").start(() -> submitLines(client));
        try (JsonOutput out = openJsonOutput()) {
            printResults(out);
        } finally {
            reader.interrupt();
        }
    }

    private void submitLines(HexmoorClient client) {
        var unfinishedLines = new UnfinishedLines(client::submit);
        CompletableFuture<Result> end = new CompletableFuture<>();
        try {
            try (TransferLines lines = new TransferLines(TextFiles.openReader(file), false)) {
                for (ParsedOperation line = lines.readTransfer(); line != null; line = lines.readTransfer()) {
                    CompletableFuture<Result> result = switch (line) {
                        case ParsedOperation.Valid valid ->
                            unfinishedLines.submitLine(lines.getLineNumber(), valid.operation());
                        case ParsedOperation.Refused refused -> CompletableFuture.completedFuture(refused.result());
                    };
                    pendingLines.put(new PendingLine(lines.getLineNumber(), result));
                }
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                end.completeExceptionally(e);
            }
            pendingLines.put(new PendingLine(END_OF_INPUT, end));
        } catch (InterruptedException _) {
            // Printing has failed, and the command is already ending with that error.
        }
    }

    private void printResults(JsonOutput out) throws IOException, InterruptedException {
        Progress progress = new Progress(getDiagnostics(), "results", 0);
        long finalCount = 0;
        long refusedCount = 0;
        long unknownCount = 0;
        String firstProblem = null;
        var order = new LineOrder(getDiagnostics());
        PendingLine line = takeLine(out);
        for (; line.lineNumber() != END_OF_INPUT; line = takeLine(out)) {
            Result result = line.result().join();
            out.writeResult(result);
            out.writeNewline();
            progress.addCount(1);
            order.checkResult(line.lineNumber(), result);
            finalCount += result.status().isFinal() ? 1 : 0;
            refusedCount += result.status() == Status.REFUSED ? 1 : 0;
            unknownCount += result.status() == Status.UNKNOWN ? 1 : 0;
            if (firstProblem == null && !result.status().isFinal()) {
                firstProblem = describeProblem(line.lineNumber(), result);
            }
        }
        if (line.result().isCompletedExceptionally()) {
            if (line.result().exceptionNow() instanceof OutOfMemoryError error) {
                throw error;
            }
            line.result().join();
        }
        if (firstProblem != null) {
            throw new IllegalStateException(firstProblem + " (" + finalCount + " final, " + refusedCount + " refused, "
                    + unknownCount + " unknown; submitting the file again is safe)");
        }
    }

    /** Flushes before any wait. */
    private PendingLine takeLine(JsonOutput out) throws IOException, InterruptedException {
        PendingLine next = pendingLines.peek();
        if (next == null || !next.result().isDone()) {
            out.flush();
        }
        return pendingLines.take();
    }

    private static String describeProblem(long lineNumber, Result result) {
        String prefix = "line " + lineNumber + ": ";
        String message = String.valueOf(result.message());
        return prefix + result.code() + ": "
                + (message.startsWith(prefix) ? message.substring(prefix.length()) : message);
    }
}
