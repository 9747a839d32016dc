package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.state.DecidedAccounts;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.CompareState;
import com.hexmoor.server.schema.StateMatch;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Certifies a state once a sibling has the same hash as this engine, at that cursor or a later one. A hash covers all earlier
 * outcomes, but an account could be wrong in the state and right again in the later hash. The history between the two must therefore lead from
 * the state's accounts to those that the sibling has confirmed.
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
    private final BackgroundQueue queue;
    private @Nullable Runnable onCertified;
    /** Also identifies the requests. */
    private long startNanos;

    /** The state to certify; null while there is none, and while the history is read for it. */
    private @Nullable DecidedAccounts state;

    /** The accounts behind each hash of the last request, and of the one before, whose reply may be late. */
    private Map<Long, DecidedAccounts> offeredAccounts = Map.of();

    private Map<Long, DecidedAccounts> previousOfferedAccounts = Map.of();
    private @Nullable CorruptDataException failure;

    private long undecidedHash;
    private long earlierCaptureCount;
    private long nextPollNanos;

    public SiblingCertifier(NodeRuntime runtime, int ledger, LedgerEngine engine, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.siblings = siblings;
        queue = runtime.createBackgroundQueue("certify");
    }

    @Override
    public void certifyState(Runnable onCertified) {
        this.onCertified = onCertified;
        startNanos = runtime.getNanoTime();
        nextPollNanos = startNanos;
        state = engine.captureAccounts();
        undecidedHash = engine.hashUndecided(state.getPosition());
        engine.getCommonHashes().setKeepsAccounts(true);
        earlierCaptureCount = engine.getCommonHashes().getCaptureCount();
    }

    /** Returns for how long the present call of {@link #certifyState} has waited, or 0. */
    public long getWaitNanos() {
        return onCertified == null ? 0 : runtime.getNanoTime() - startNanos;
    }

    /** Must be called between inputs, and returns a deadline. Throws {@link CorruptDataException} if the state was wrong. */
    public long doWork(long nowNanos) {
        if (failure != null) {
            throw failure;
        }
        if (state == null) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos
                    + Math.clamp((nowNanos - startNanos) / 2, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
            updateUndecidedHash(state.getPosition());
            DecidedAccounts present = engine.captureAccounts();
            long cursorHash = engine.computeHash(present);
            previousOfferedAccounts = offeredAccounts;
            offeredAccounts = engine.getCommonHashes().collectAccountsSince(earlierCaptureCount);
            var request = CompareState.newBuilder()
                    .setRequestId(startNanos)
                    .setPosition(state.getPosition())
                    .setVerdictHash(undecidedHash)
                    .setInputHash(engine.getCursor().inputHash())
                    .setCursorHash(cursorHash)
                    .addAllCommonHashes(offeredAccounts.keySet());
            offeredAccounts.put(cursorHash, present);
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
        Optional<Long> matchedHash = Stream.concat(request.getCommonHashesList().stream(), Stream.of(cursorHash))
                .filter(commonHashes::contains)
                .findFirst()
                .or(() -> Optional.of(cursorHash).filter(hash -> hasSameInput && hash == engine.computeDecidedHash()));
        if (matchedHash.isPresent() && request.getVerdictHash() == engine.hashUndecided(request.getPosition())) {
            link.send(SchemaMessages.encodeMessage(
                    ledger,
                    StateMatch.newBuilder()
                            .setRequestId(request.getRequestId())
                            .setHash(matchedHash.get())
                            .build()));
        }
    }

    /** Handles STATE_MATCH, after its ledger. It must be called between inputs. */
    public void onStateMatch(ByteReader reply) {
        StateMatch match = SchemaMessages.parseBody(StateMatch.parser(), reply);
        DecidedAccounts earlier = state;
        DecidedAccounts confirmed =
                offeredAccounts.getOrDefault(match.getHash(), previousOfferedAccounts.get(match.getHash()));
        if (earlier == null || confirmed == null || match.getRequestId() != startNanos) {
            return;
        }
        state = null;
        offeredAccounts = Map.of();
        previousOfferedAccounts = Map.of();
        engine.markHistory()
                .scanThrough(
                        confirmed.getPosition(),
                        queue,
                        scanner -> earlier.leadsTo(confirmed, scanner, ledger),
                        isConsistent -> finishCertification(match.getRequestId(), earlier, isConsistent),
                        _ -> state = match.getRequestId() == startNanos ? earlier : state);
    }

    private void finishCertification(long requestId, DecidedAccounts checked, boolean isConsistent) {
        Runnable callback = onCertified;
        if (!isConsistent) {
            failure = new CorruptDataException("the accounts at position=" + checked.getPosition()
                    + " and the later history do not lead to the accounts that a sibling has confirmed");
        } else if (callback != null && requestId == startNanos) {
            onCertified = null;
            engine.getCommonHashes().setKeepsAccounts(false);
            callback.run();
        }
    }

    /** An operation that has been decided leaves undecidedHash, so only the state hashes that have its outcome may match. */
    private void updateUndecidedHash(long statePosition) {
        long previousHash = undecidedHash;
        undecidedHash = engine.hashUndecided(statePosition);
        if (undecidedHash != previousHash) {
            earlierCaptureCount =
                    Math.max(earlierCaptureCount, engine.getCommonHashes().countUnfollowedCaptures());
        }
    }
}
