package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.Link;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query that a replica has received, and the way back to its gateway. */
final class PendingQuery {
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    final Query query;
    final long principal;
    final long receivedNanos;
    final long deadlineNanos;
    /** Whether the replica has reached the query's position and is computing the answer. */
    boolean isStarted;

    /** Returns the permit, or withdraws the request for it. It is null unless the query has requested one. */
    @Nullable
    Runnable permitRelease;

    boolean hasSentProgress;

    /** Fixed once the query has requested a permit. */
    boolean readsArchive;

    /** The operation that a lookup has found, if it waits for the outcome or for a permit, or the one that a statement or an account page waits for; otherwise 0. */
    long awaitedPosition;

    private final Link link;
    private final long requestId;
    /** Volatile so that a queued background task can skip an abandoned query. */
    private volatile boolean isFinished;

    PendingQuery(Link link, long requestId, long principal, Query query, long receivedNanos, long deadlineNanos) {
        this.link = link;
        this.requestId = requestId;
        this.principal = principal;
        this.query = query;
        this.receivedNanos = receivedNanos;
        this.deadlineNanos = deadlineNanos;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Finishes the query without a reply, if it is the one that sender numbered cancelledId. */
    void cancelIfMatching(Link sender, long cancelledId) {
        if (requestId == cancelledId && link.equals(sender)) {
            markFinished();
        }
    }

    boolean hasRequestedPermit() {
        return permitRelease != null;
    }

    /** The query may then request a permit again. */
    void releasePermit() {
        if (permitRelease != null) {
            permitRelease.run();
            permitRelease = null;
        }
    }

    boolean isLinkOpen() {
        return link.isOpen();
    }

    /** Returns the message with the answer, which is not computed if the query has finished. Any thread may call it. */
    ByteWriter encodeAnswer(Supplier<Reply> answer) {
        ByteWriter message = createMessage();
        if (!isFinished) {
            answer.get().encode(message);
        }
        return message;
    }

    /** Sends message unless the query has already finished. */
    void finish(ByteWriter message) {
        if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            fail(ErrorCode.OVERLOADED, "the gateway has not read queuedBytes=" + link.getQueuedBytes());
        } else if (!isFinished) {
            markFinished();
            MessageFragments.sendMessage(link, message);
        }
    }

    void fail(ErrorCode code, String text) {
        if (!isFinished) {
            link.send(encodeAnswer(() -> new Reply.Failure(code, text)));
            markFinished();
        }
    }

    void sendProgress() {
        hasSentProgress = true;
        link.send(createMessage());
    }

    private void markFinished() {
        isFinished = true;
        releasePermit();
    }

    private ByteWriter createMessage() {
        return MessageType.QUERY_REPLY.startMessage().writeVarint(requestId);
    }
}
