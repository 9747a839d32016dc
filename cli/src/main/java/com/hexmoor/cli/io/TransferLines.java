package com.hexmoor.cli.io;

import com.hexmoor.protocol.json.OperationJson;
import com.hexmoor.protocol.json.ParsedOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads transfers from JSON Lines. Blank lines are skipped, and a bad line becomes a refusal that names it. */
public final class TransferLines implements Closeable {
    /** Fits a wide transfer whose accounts and amounts all have 19 digits. */
    static final int MAX_LINE_CHARACTERS = 1 << 17;

    private final Reader reader;
    private final boolean isPaced;
    private final char[] buffer = new char[1 << 16];
    private final StringBuilder line = new StringBuilder();
    private int offset;
    private int limit;
    private long lineNumber;
    private boolean followsCarriageReturn;

    /** If isPaced, a line may have an at_us field. */
    public TransferLines(Reader reader, boolean isPaced) {
        this.reader = reader;
        this.isPaced = isPaced;
    }

    /** Returns the next transfer or refusal, or null at the end of the input. */
    public @Nullable ParsedOperation readTransfer() throws IOException {
        while (readLine()) {
            lineNumber++;
            if (line.length() > MAX_LINE_CHARACTERS) {
                return createRefusal(null, "exceeds " + MAX_LINE_CHARACTERS + " characters");
            }
            String text = line.toString();
            if (!text.isBlank()) {
                return parseLine(text);
            }
        }
        return null;
    }

    /** Returns the number, from 1, of the line that was read last. */
    public long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private ParsedOperation parseLine(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        ParsedOperation parsed = OperationJson.parseTransferLine(bytes, 0, bytes.length, isPaced);
        TransferId id = switch (parsed) {
            case ParsedOperation.Valid valid -> valid.operation().id();
            case ParsedOperation.Refused refused -> refused.result().id();
        };
        if (TextFiles.hasMalformedBytes(text)) {
            return createRefusal(id, "contains bytes that are not UTF-8; save the file as UTF-8");
        }
        if (text.stripLeading().startsWith("[")) {
            return createRefusal(null, "expected JSON Lines, one transfer object a line, but found an array");
        }
        if (parsed instanceof ParsedOperation.Refused(Result result)) {
            return createRefusal(id, String.valueOf(result.message()).replace(" at line 1, column", " at column"));
        }
        return parsed;
    }

    private ParsedOperation createRefusal(@Nullable TransferId id, String problem) {
        String message = "line " + lineNumber + ": " + problem;
        return new ParsedOperation.Refused(Result.fromFailure(id, ResultCode.INVALID_TRANSFER, message));
    }

    /** Unlike BufferedReader.readLine, keeps only a bounded prefix of a long line. */
    private boolean readLine() throws IOException {
        line.setLength(0);
        while (offset < limit || fillBuffer()) {
            if (followsCarriageReturn && buffer[offset] == '\n') {
                offset++;
            }
            followsCarriageReturn = false;
            int start = offset;
            while (offset < limit && buffer[offset] != '\n' && buffer[offset] != '\r') {
                offset++;
            }
            if (line.length() <= MAX_LINE_CHARACTERS) {
                line.append(buffer, start, offset - start);
            }
            if (offset < limit) {
                followsCarriageReturn = buffer[offset++] == '\r';
                return true;
            }
        }
        return !line.isEmpty();
    }

    private boolean fillBuffer() throws IOException {
        offset = 0;
        limit = Math.max(0, reader.read(buffer));
        return limit > 0;
    }
}
