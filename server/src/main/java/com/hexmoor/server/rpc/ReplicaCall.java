package com.hexmoor.server.rpc;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One request to the computations of a ledger. The call keeps as many attempts active as it lacks answers. An attempt stops being
 * active when it ends, its link closes, it is silent for its timeout, or it exceeds its hedge delay. The next route
 * then replaces it, and a late reply still counts. After the listed routes, a live peer that was unreachable is asked through its relay.
 */
public abstract class ReplicaCall {
    public static final long SILENCE_TIMEOUT_NANOS = 100_000_000;

    /** How soon a call notices a closed link, a new route or its cancellation. */
    private static final long POLL_INTERVAL_NANOS = 10_000_000;

    /** A longer time between two polls is this node's own pause, during which replies wait in their sockets. */
    private static final long MAX_TURN_NANOS = 100_000_000;

    /** The request on one route. */
    public static final class Attempt {
        final ReplicaCall call;
        private final long requestId;
        private final int index;
        private final Route route;
        private final Link link;
        private final long startNanos;
        private long silenceDeadlineNanos;
        private boolean hasReply;

        private Attempt(ReplicaCall call, long requestId, int index, Route route, Link link, long startNanos) {
            this.call = call;
            this.requestId = requestId;
            this.index = index;
            this.route = route;
            this.link = link;
            this.startNanos = startNanos;
            silenceDeadlineNanos = startNanos + call.getSilenceTimeoutNanos();
        }

        public long getRequestId() {
            return requestId;
        }

        /** Returns the number of routes that the call tried before this one. */
        public int getIndex() {
            return index;
        }

        public Route getRoute() {
            return route;
        }

        public long getStartNanos() {
            return startNanos;
        }

        public boolean hasReply() {
            return hasReply;
        }

        public boolean isSilent(long nowNanos) {
            return nowNanos >= silenceDeadlineNanos;
        }

        public boolean isLinkOpen() {
            return link.isOpen();
        }

        /** Sends a further request on the link of the first one. */
        public void sendMessage(ByteWriter message) {
            link.send(message);
        }
    }

    protected final ReplicaClient client;
    protected final int ledger;
    long nextCheckNanos;

    private final List<Attempt> pendingAttempts = new ArrayList<>(Quorum.REQUIRED_COUNT);
    private final List<Route> triedRoutes = new ArrayList<>(Quorum.REQUIRED_COUNT);

    /** The peers whose direct link was closed, congested or silent. */
    private final Set<Integer> unreachablePeers = new LinkedHashSet<>();

    private boolean hasEnded;
    private long lastTurnNanos;

    protected ReplicaCall(ReplicaClient client, int ledger) {
        this.client = client;
        this.ledger = ledger;
    }

    /** Returns the routes that the call may use now, best first. */
    protected abstract List<Route> listRoutes();

    /** Returns the fewest further answers that could complete the call. At 0 the call ends. */
    protected abstract int countMissingAnswers();

    /** Returns the request, each reply to which must start with the request id of attempt. */
    protected abstract ByteWriter encodeRequest(Attempt attempt, long nowNanos);

    /** Returns the message that withdraws the request with requestId, or null if the protocol has none. */
    protected @Nullable ByteWriter encodeCancellation(long requestId) {
        return null;
    }

    /** Returns how long attempt stays active while its peer reports progress. */
    protected long getHedgeDelayNanos(Attempt attempt) {
        return Long.MAX_VALUE;
    }

    /** Returns how long an attempt stays active without a reply. */
    protected long getSilenceTimeoutNanos() {
        return SILENCE_TIMEOUT_NANOS;
    }

    /** Returns whether the silence of attempt can mean that its link has failed. */
    protected boolean isSilenceUnexpected(Attempt attempt) {
        return true;
    }

    /** Handles a reply after its request id, and calls {@link #endAttempt} if it is the last one. */
    protected abstract void onReply(Attempt attempt, ByteReader reply, long nowNanos);

    /** Runs before each choice of routes, at least every POLL_INTERVAL_NANOS. A call with a deadline ends itself here. */
    protected void onPoll(long nowNanos) {}

    /** Runs at each poll while the call lacks an active attempt and has no untried route. */
    protected abstract void onRoutesExhausted(long nowNanos);

    /** Returns the attempts that may still get a reply. The caller must not change the list. */
    public final List<Attempt> getPendingAttempts() {
        return pendingAttempts;
    }

    /** Returns whether an attempt is pending and not silent. */
    public final boolean isAwaitingReply(long nowNanos) {
        return pendingAttempts.stream().anyMatch(attempt -> !attempt.isSilent(nowNanos));
    }

    public final boolean hasEnded() {
        return hasEnded;
    }

    protected final void endAttempt(Attempt attempt) {
        pendingAttempts.remove(attempt);
        client.removeAttempt(attempt);
    }

    /** Cancels the pending attempts. No callback follows. */
    public final void endCall() {
        hasEnded = true;
        nextCheckNanos = Long.MAX_VALUE;
        client.removeCall(this);
        while (!pendingAttempts.isEmpty()) {
            Attempt attempt = pendingAttempts.getFirst();
            endAttempt(attempt);
            ByteWriter cancellation = encodeCancellation(attempt.requestId);
            if (cancellation != null) {
                attempt.link.send(cancellation);
            }
        }
    }

    final void handleReply(Attempt attempt, ByteReader reply, long nowNanos) {
        skipOwnPause(nowNanos);
        attempt.hasReply = true;
        attempt.silenceDeadlineNanos = nowNanos + getSilenceTimeoutNanos();
        onReply(attempt, reply, nowNanos);
    }

    /** Starts the attempts that are due, and sets nextCheckNanos. */
    final void advance(long nowNanos) {
        skipOwnPause(nowNanos);
        if (!hasEnded) {
            onPoll(nowNanos);
        }
        int missingCount = hasEnded ? 0 : countMissingAnswers();
        if (missingCount == 0) {
            endCall();
            return;
        }
        nextCheckNanos = nowNanos + POLL_INTERVAL_NANOS;
        detectFailedLinks(nowNanos);
        while (countActiveAttempts(nowNanos) < missingCount) {
            Route route = findUntriedRoute();
            if (route == null) {
                onRoutesExhausted(nowNanos);
                return;
            }
            startAttempt(route, nowNanos);
        }
        for (Attempt attempt : pendingAttempts) {
            long inactiveNanos = getInactiveNanos(attempt);
            if (inactiveNanos > nowNanos) {
                nextCheckNanos = Math.min(nextCheckNanos, inactiveNanos);
            }
        }
    }

    private void skipOwnPause(long nowNanos) {
        long pauseNanos = nowNanos - lastTurnNanos - MAX_TURN_NANOS;
        if (pauseNanos > 0) {
            for (Attempt attempt : pendingAttempts) {
                attempt.silenceDeadlineNanos += attempt.isSilent(lastTurnNanos) ? 0 : pauseNanos;
            }
        }
        lastTurnNanos = nowNanos;
    }

    private void detectFailedLinks(long nowNanos) {
        for (Attempt attempt : List.copyOf(pendingAttempts)) {
            int peer = attempt.route.peer();
            // A forwarded attempt also ends when its peer is not live, because the link to a relay stays open when the
            // peer behind it fails.
            boolean isClosed = !attempt.link.isOpen() || (attempt.route.isForwarded() && !client.isLive(ledger, peer));
            if (isClosed || (attempt.isSilent(nowNanos) && isSilenceUnexpected(attempt))) {
                unreachablePeers.add(peer);
            }
            if (isClosed) {
                endAttempt(attempt);
            }
        }
    }

    private int countActiveAttempts(long nowNanos) {
        int activeCount = 0;
        for (Attempt attempt : pendingAttempts) {
            activeCount += nowNanos < getInactiveNanos(attempt) ? 1 : 0;
        }
        return activeCount;
    }

    /** Returns when attempt stops being active, unless its peer replies first. */
    private long getInactiveNanos(Attempt attempt) {
        return attempt.startNanos
                + Math.min(attempt.silenceDeadlineNanos - attempt.startNanos, getHedgeDelayNanos(attempt));
    }

    private @Nullable Route findUntriedRoute() {
        for (Route route : listRoutes()) {
            if (!triedRoutes.contains(route)) {
                return route;
            }
        }
        for (int peer : unreachablePeers) {
            var route = new Route(peer, true);
            if (client.isLive(ledger, peer) && !triedRoutes.contains(route)) {
                return route;
            }
        }
        return null;
    }

    private void startAttempt(Route route, long nowNanos) {
        int index = triedRoutes.size();
        triedRoutes.add(route);
        Link link = client.findLink(ledger, route);
        if (link == null) {
            unreachablePeers.add(route.peer());
            return;
        }
        var attempt = new Attempt(this, client.createRequestId(), index, route, link, nowNanos);
        pendingAttempts.add(attempt);
        client.addAttempt(attempt);
        MessageFragments.sendMessage(link, encodeRequest(attempt, nowNanos));
    }
}
