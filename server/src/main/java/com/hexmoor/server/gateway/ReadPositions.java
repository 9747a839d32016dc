package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.sequencer.SequencerClient;
import java.util.function.LongConsumer;

/** Turns the position that a request names into a committed one. */
final class ReadPositions {
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final OutcomeTracker tracker;

    ReadPositions(SequencerClient sequencer, RelayViews relayViews, OutcomeTracker tracker) {
        this.sequencer = sequencer;
        this.relayViews = relayViews;
        this.tracker = tracker;
    }

    /** Returns the highest position that this gateway knows to be committed. */
    long getKnownPosition() {
        return Math.max(
                sequencer.getCommittedPosition(),
                Math.max(relayViews.getHighestPosition(), tracker.getHighestPosition()));
    }

    /**
     * Passes onPosition the leader's confirmed commit position for {@link Request#LATEST}, or else requestedPosition
     * once it is known to be committed. Otherwise it fails call.
     */
    void resolvePosition(PendingCall call, long requestedPosition, LongConsumer onPosition) {
        boolean isLatest = requestedPosition == Request.LATEST;
        if (!isLatest && requestedPosition <= getKnownPosition()) {
            onPosition.accept(requestedPosition);
            return;
        }
        sequencer.requestReadPosition(confirmedPosition -> {
            if (call.isAnswered()) {
                return;
            }
            if (!isLatest && requestedPosition <= getKnownPosition()) {
                onPosition.accept(requestedPosition);
            } else if (confirmedPosition == SequencerClient.NO_POSITION) {
                call.sendFailure(ErrorCode.SEQUENCER_UNAVAILABLE, "no sequencer leader confirms the read position");
            } else if (isLatest) {
                onPosition.accept(confirmedPosition);
            } else {
                String message = "position=" + requestedPosition + " is past the log's end at " + confirmedPosition;
                call.sendFailure(ErrorCode.INVALID_REQUEST, message);
            }
        });
    }
}
