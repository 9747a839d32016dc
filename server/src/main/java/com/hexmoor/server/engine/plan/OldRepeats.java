package com.hexmoor.server.engine.plan;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.wire.LegRecords;
import java.util.ArrayList;
import java.util.List;

/** Reads, in the background, the outcomes of the originals that id shards name and that have left memory. */
public final class OldRepeats {
    private static final long READ_INTERVAL_NANOS = 4_000_000;

    private record Repeat(long position, LegRecords.Reuse reuse) {}

    private final History history;
    private final OutcomeRecorder recorder;
    private final BackgroundQueue queue;
    private List<Repeat> waiting = new ArrayList<>();
    private long maxOriginalPosition;
    private long nextReadNanos;

    public OldRepeats(History history, OutcomeRecorder recorder, BackgroundQueue queue) {
        this.history = history;
        this.recorder = recorder;
        this.queue = queue;
    }

    void addRepeat(long position, LegRecords.Reuse reuse) {
        waiting.add(new Repeat(position, reuse));
        maxOriginalPosition = Math.max(maxOriginalPosition, reuse.originalPosition());
    }

    /** Returns the time at which to call again at the latest. If a read fails, the gateways fetch the outcomes. */
    public long doWork(long nowNanos) {
        if (waiting.isEmpty() || nowNanos < nextReadNanos) {
            return waiting.isEmpty() ? Long.MAX_VALUE : nextReadNanos;
        }
        nextReadNanos = nowNanos + READ_INTERVAL_NANOS;
        List<Repeat> repeats = waiting;
        waiting = new ArrayList<>();
        history.scanThrough(
                maxOriginalPosition,
                queue,
                scanner -> repeats.stream()
                        .mapToInt(repeat -> scanner.readRecord(repeat.reuse.originalPosition()).outcome)
                        .toArray(),
                outcomes -> {
                    for (int index = 0; index < outcomes.length; index++) {
                        Repeat repeat = repeats.get(index);
                        recorder.publishRepeat(
                                repeat.position,
                                repeat.reuse.originalPosition(),
                                repeat.reuse.originalTimeMillis(),
                                outcomes[index]);
                    }
                },
                _ -> {});
        return Long.MAX_VALUE;
    }
}
