package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether the log still has the history that a client has seen. */
public final class HistoryChecks {
    private HistoryChecks() {}

    /**
     * Passes onVerdict null if the log includes mark, and otherwise the refusal, possibly before returning. Only a leader with a quorum can show a loss.
     */
    public static void checkMark(
            SequencerClient sequencer, HistoryMark mark, Consumer<Reply.@Nullable Failure> onVerdict) {
        KnownHistory history = sequencer.getHistory();
        if (history.includes(mark)) {
            onVerdict.accept(null);
            return;
        }
        sequencer.requestReadPosition(position -> {
            if (history.includes(mark)) {
                onVerdict.accept(null);
            } else if (position == SequencerClient.NO_POSITION) {
                onVerdict.accept(new Reply.Failure(
                        ErrorCode.SEQUENCER_UNAVAILABLE, "no sequencer leader confirms history mark=" + mark));
            } else {
                onVerdict.accept(new Reply.Failure(
                        ErrorCode.HISTORY_LOST,
                        "the cluster has lost operations through history mark=" + mark
                                + "; reconcile earlier results before submitting more"));
            }
        });
    }
}
