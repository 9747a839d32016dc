package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.common.TokenLease;
import com.hexmoor.server.gateway.sequencing.HistoryChecks;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.gateway.submission.OutcomeTracker;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Turns the position that a request names into a committed one, provided that its token is known to be valid. */
public final class ReadPositions {
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final OutcomeTracker tracker;
    private final TokenLease lease;

    public ReadPositions(SequencerClient sequencer, RelayViews relayViews, OutcomeTracker tracker, TokenLease lease) {
        this.lease = lease;
        this.sequencer = sequencer;
        this.relayViews = relayViews;
        this.tracker = tracker;
    }

    /** Returns the highest position that this gateway knows to be committed. */
    public long getKnownPosition() {
        return Math.max(
                sequencer.getCommittedPosition(),
                Math.max(relayViews.getHighestPosition(), tracker.getHighestPosition()));
    }

    /**
     * Passes onPosition the leader's confirmed commit position for {@link Request#LATEST}, or else requestedPosition
     * once it is known to be committed. Otherwise it fails call. Without a token lease every call needs the
     * leader, whose token table precedes its answer.
     */
    public void resolvePosition(PendingCall call, long requestedPosition, LongConsumer onPosition) {
        resolvePosition(call, requestedPosition, () -> "position=" + requestedPosition, onPosition);
    }

    /** describeParameter returns the name and value of the parameter that requestedPosition comes from, for an error. */
    public void resolvePosition(
            PendingCall call, long requestedPosition, Supplier<String> describeParameter, LongConsumer onPosition) {
        if (isServedLocally(requestedPosition)) {
            onPosition.accept(requestedPosition);
            return;
        }
        sequencer.requestReadPosition(confirmedPosition -> {
            if (call.isAnswered()) {
                return;
            }
            if (Objects.requireNonNull(sequencer.getTokenTable())
                            .findValidToken(call.getToken().hash())
                    == null) {
                call.sendFailure(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
            } else if (confirmedPosition == SequencerClient.NO_POSITION && !isServedLocally(requestedPosition)) {
                call.sendFailure(
                        ErrorCode.SEQUENCER_UNAVAILABLE,
                        isKnown(requestedPosition)
                                ? "no sequencer confirms that the token is still valid"
                                : "no sequencer leader confirms the read position");
            } else if (requestedPosition == Request.LATEST) {
                onPosition.accept(confirmedPosition);
            } else if (isKnown(requestedPosition)) {
                onPosition.accept(requestedPosition);
            } else {
                String message = describeParameter.get() + " is past the log's end at " + confirmedPosition;
                call.sendFailure(ErrorCode.INVALID_REQUEST, message);
            }
        });
    }

    /** Returns whether the branch of the position of reply is known. A chunk is sent only to a leader whose branches are known. */
    boolean canMarkReply(Reply reply) {
        return reply.position() <= tracker.getHighestPosition()
                || sequencer.getHistory().tryAssignBranch(reply.position());
    }

    /** Passes onReply reply once the leader has confirmed that its position is in the known branches, or else a failure. */
    void confirmBranch(Reply reply, Consumer<Reply> onReply) {
        HistoryMark mark = sequencer.getHistory().createMarkAt(reply.position());
        // Resolutions may have taken effect, so their failure must not be a refusal.
        ErrorCode code = reply instanceof Reply.Resolutions ? ErrorCode.TIMEOUT : ErrorCode.SEQUENCER_UNAVAILABLE;
        HistoryChecks.checkMark(
                sequencer,
                mark,
                refusal -> onReply.accept(
                        refusal == null
                                ? reply
                                : new Reply.Failure(
                                        code,
                                        "no sequencer confirms the log's branch at position=" + reply.position())));
    }

    /** Answers call with the position of mark if the log includes it, and otherwise fails it. */
    void checkHistory(PendingCall call, HistoryMark mark) {
        HistoryChecks.checkMark(
                sequencer,
                mark,
                refusal -> call.sendReply(refusal != null ? refusal : new Reply.Position(mark.position())));
    }

    private boolean isKnown(long requestedPosition) {
        return requestedPosition != Request.LATEST && requestedPosition <= getKnownPosition();
    }

    private boolean isServedLocally(long requestedPosition) {
        return isKnown(requestedPosition) && lease.isValid();
    }
}
