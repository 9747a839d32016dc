package com.hexmoor.server.sequencer.state;

import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads single batches of the committed log on queue. */
public record CommittedBatches(Raft raft, SegmentLog log, SequencerState committedState, BackgroundQueue queue)
        implements LogCutoffs.Log {
    @Override
    public long getEndPosition() {
        return committedState.getPosition();
    }

    @Override
    public long getLastPosition(int ledger) {
        return committedState.getSummary().getLastPosition(ledger);
    }

    @Override
    public void readBatchAfter(long position, Consumer<Optional<Batch>> onRead) {
        // The search continues after a gap, because a segment's first entry is found only if the segments before it are
        // dropped.
        Segment afterGap = log.getSegments().get(log.findIndexAfter(position));
        if (position >= getEndPosition()) {
            onRead.accept(Optional.empty());
        } else if (afterGap != null && afterGap.getStartPosition() > position) {
            readBatchAfter(afterGap.getStartPosition(), onRead);
        } else {
            log.readAfterPosition(
                    queue,
                    position,
                    raft.getCommitIndex(),
                    1,
                    entries -> entries.stream()
                            .filter(entry -> entry.getType() == SequencerState.BATCH_ENTRY)
                            .map(entry -> BatchEntry.decode(entry).batch())
                            .filter(batch -> batch.end().position() > position)
                            .findFirst(),
                    result -> onRead.accept(result.flatMap(batch -> batch)));
        }
    }
}
