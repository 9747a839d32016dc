package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.CompareState;
import com.hexmoor.server.schema.StateMatch;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Certifies a state once a sibling has the same hash as this engine, at that cursor or a later one. Execution is deterministic,
 * and a hash covers all earlier outcomes, so a replay from the certified state reaches a state on which two copies agree.
 * The state also has the checks and effects of its undecided operations, which no replay computes again. The sibling must therefore
 * have the same ones for those that are still undecided.
 */
public final class SiblingCertifier implements Certifier {
    private static final long MIN_POLL_INTERVAL_NANOS = 100_000_000;
    private static final long MAX_POLL_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final ReplicaClient siblings;
    private @Nullable Runnable onCertified;
    /** Also identifies the requests. */
    private long startNanos;

    /** The cursor of the state to certify. */
    private long statePosition;

    private long undecidedHash;
    private long earlierCaptureCount;
    private long nextPollNanos;

    public SiblingCertifier(NodeRuntime runtime, int ledger, LedgerEngine engine, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.siblings = siblings;
    }

    @Override
    public void certifyState(Runnable onCertified) {
        this.onCertified = onCertified;
        startNanos = runtime.getNanoTime();
        nextPollNanos = startNanos;
        statePosition = engine.getCursor().position();
        undecidedHash = engine.hashUndecided(statePosition);
        earlierCaptureCount = engine.getCommonHashes().getCaptureCount();
    }

    /** Returns for how long the present call of {@link #certifyState} has waited, or 0. */
    public long getWaitNanos() {
        return onCertified == null ? 0 : runtime.getNanoTime() - startNanos;
    }

    /** Must be called between inputs, and returns a deadline. */
    public long doWork(long nowNanos) {
        if (onCertified == null) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos
                    + Math.clamp((nowNanos - startNanos) / 2, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
            updateUndecidedHash();
            var request = CompareState.newBuilder()
                    .setRequestId(startNanos)
                    .setPosition(statePosition)
                    .setVerdictHash(undecidedHash)
                    .setInputHash(engine.getCursor().inputHash())
                    .setCursorHash(engine.computeDecidedHash());
            engine.getCommonHashes().streamHashesSince(earlierCaptureCount).forEach(request::addCommonHashes);
            siblings.sendToAll(siblings.listReplicas(ledger), SchemaMessages.encodeMessage(ledger, request.build()));
        }
        return nextPollNanos;
    }

    /** Handles COMPARE_STATE, after its ledger. The hashes at the cursors certify a ledger that has no further input. */
    public void onCompareState(Link link, ByteReader message) {
        CompareState request = SchemaMessages.parseBody(CompareState.parser(), message);
        boolean hasSameInput = request.getInputHash() == engine.getCursor().inputHash();
        long cursorHash = request.getCursorHash();
        Set<Long> commonHashes =
                engine.getCommonHashes().streamHashesSince(0).boxed().collect(Collectors.toSet());
        boolean isMatch = commonHashes.contains(cursorHash)
                || request.getCommonHashesList().stream().anyMatch(commonHashes::contains);
        if ((isMatch || (hasSameInput && cursorHash == engine.computeDecidedHash()))
                && request.getVerdictHash() == engine.hashUndecided(request.getPosition())) {
            link.send(SchemaMessages.encodeMessage(
                    ledger,
                    StateMatch.newBuilder().setRequestId(request.getRequestId()).build()));
        }
    }

    /** Handles STATE_MATCH, after its ledger. */
    public void onStateMatch(ByteReader reply) {
        Runnable callback = onCertified;
        if (callback != null
                && SchemaMessages.parseBody(StateMatch.parser(), reply).getRequestId() == startNanos) {
            onCertified = null;
            callback.run();
        }
    }

    /** An operation that has been decided leaves undecidedHash, so only the state hashes that have its outcome may match. */
    private void updateUndecidedHash() {
        long previousHash = undecidedHash;
        undecidedHash = engine.hashUndecided(statePosition);
        if (undecidedHash != previousHash) {
            earlierCaptureCount =
                    Math.max(earlierCaptureCount, engine.getCommonHashes().countUnfollowedCaptures());
        }
    }
}
