package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.retry.RetryScore;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of one client's link. */
public final class ClientConnection {
    /** The stage of a connection's life. */
    enum State {
        AWAITING_HELLO,
        AUTHENTICATING,
        OPEN,
        /** The gateway has sent GOODBYE or the link has closed, so input is ignored and output dropped. */
        ENDED
    }

    final Link link;
    State state = State.AWAITING_HELLO;

    /** The highest mark that the client has sent or been sent. It is null unless the client tracks the history. */
    @Nullable
    HistoryMark historyMark;

    /** The highest position among the unsent results and replies. */
    long highestUnsentPosition;

    boolean awaitsHistoryCheck;

    /** The answer to every call once the client has sent a mark that the log lacks. */
    Reply.@Nullable Failure historyLoss;

    /** Frames that arrived while the state was AUTHENTICATING, or during awaitsHistoryCheck. */
    final List<ByteReader> deferredFrames = new ArrayList<>();

    long deferredBytes;

    /** Results that wait for the next tick. */
    ResultFrame results = new ResultFrame();

    int unsentOutcomeCount;
    long firstOutcomeNanos;

    /** Replies to balance reads that wait for the next tick, each a frame with its length. */
    final ByteWriter replies = new ByteWriter(0);

    // Used only by FlushScheduler.
    boolean isFlushScheduled;
    long flushScheduledNanos;

    // Used only by SubmissionQueues.
    public final ArrayDeque<QueuedFrame> queuedFrames = new ArrayDeque<>(1);
    public long queuedOperationCount;
    public boolean isSubmissionScheduled;

    /** Created at the first SUBMIT, and reused for each turn. */
    public FairQueue.@Nullable Entry<PrincipalUsage, ClientConnection> submissionEntry;

    /** When admissions last used up a heap allowance without overload, in admission control's service time. */
    public long creditExhaustedServiceNanos;

    /** The total service time for which queuedFrames has waited for lookups, without the current wait. */
    public long lookupWaitNanos;

    /** The service time at which the current wait for a lookup started, or Long.MAX_VALUE if there is none. */
    public long lookupWaitStartServiceNanos = Long.MAX_VALUE;

    public int operationsInFlight;
    public final RetryScore retryScore = new RetryScore();

    /** Null unless the client has asked for fences. */
    public @Nullable RefusalFences fences;

    /** Set when the token is revoked; no later frame is handled. */
    public boolean isRevoked;

    /** The permits held of each {@link PermitKind}. */
    public final long[] readPermits = new long[PermitKind.values().length];

    private @Nullable Token token;
    private @Nullable PrincipalUsage usage;

    ClientConnection(Link link) {
        this.link = link;
    }

    public boolean isOpen() {
        return state == State.OPEN;
    }

    boolean awaitsAnswers() {
        return operationsInFlight > 0 || readPermits[PermitKind.BALANCE_ITEMS.getIndex()] > 0;
    }

    void markAuthenticated(Token validToken, PrincipalUsage principalUsage) {
        usage = principalUsage;
        token = validToken;
        state = State.OPEN;
    }

    /** Returns the token of a connection that has been authenticated. */
    public Token getToken() {
        return Objects.requireNonNull(token, "connection is not authenticated");
    }

    /** Returns the usage of the principal of a connection that has been authenticated. */
    public PrincipalUsage getUsage() {
        return Objects.requireNonNull(usage, "connection is not authenticated");
    }
}
