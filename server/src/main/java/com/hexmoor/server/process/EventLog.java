package com.hexmoor.server.process;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes one JSON object for each event. A background thread writes, so that a stalled disk cannot block a node. */
public final class EventLog {
    private static final int QUEUE_CAPACITY = 4096;

    private final String nodeId;
    private final Level minLevel;
    private final PrintStream output;
    private final ExecutorService writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            new DefaultThreadFactory("log", true),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    public EventLog(String nodeId, Level minLevel, PrintStream output) {
        this.nodeId = nodeId;
        this.minLevel = minLevel;
        this.output = output;
    }

    public void log(Level level, String event, @Nullable Object... fields) {
        if (level.getSeverity() < minLevel.getSeverity()) {
            return;
        }
        StringBuilder line = new StringBuilder("{");
        appendFields(line, "time", Instant.now(), "level", level.getName(), "node", nodeId, "event", event);
        appendFields(line, fields);
        line.setCharAt(line.length() - 1, '}');
        writeLine(line.toString());
    }

    /** Queues a line of plain text. */
    public void writeLine(String line) {
        writer.execute(() -> output.println(line));
    }

    /** Writes the queued events, waiting for a second at most, and discards later ones. */
    public void close() {
        writer.shutdown();
        try {
            writer.awaitTermination(1, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void appendFields(StringBuilder line, @Nullable Object... fields) {
        for (int index = 0; index + 1 < fields.length; index += 2) {
            appendString(line, fields[index]);
            line.append(':');
            Object value = fields[index + 1];
            if (value instanceof Integer || value instanceof Long || value instanceof Boolean) {
                line.append(value);
            } else {
                appendString(line, value);
            }
            line.append(',');
        }
    }

    private static void appendString(StringBuilder line, @Nullable Object value) {
        line.append('"');
        JsonStringEncoder.getInstance().quoteAsString(String.valueOf(value), line);
        line.append('"');
    }
}
