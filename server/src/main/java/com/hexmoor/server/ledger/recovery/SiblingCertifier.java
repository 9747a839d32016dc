package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.state.DecidedAccounts;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.StoredGraph;
import com.hexmoor.server.scheduling.StoredGraphCheck.RecordResult;
import com.hexmoor.server.scheduling.StoredGraphCheck.Result;
import com.hexmoor.server.scheduling.Verdicts;
import com.hexmoor.server.schema.CompareState;
import com.hexmoor.server.schema.StateMatch;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Certifies a state once a sibling has the same hash as this engine, at that cursor or a later one. A hash covers all earlier
 * outcomes, but an account could be wrong in the state and right again in the later hash. The history between the two must therefore lead from
 * the state's accounts to those that the sibling has confirmed.
 * The state also has the checks and effects of its undecided operations, which no replay computes again. The sibling must therefore
 * have the same ones for those that are still undecided, and the stored bytes must lead to them and to the outcomes of the others.
 *
 * <p>Evicted operations are only hashed, so a state is abandoned when they change, and at each eviction.
 */
public final class SiblingCertifier implements Certifier {
    private static final long MIN_POLL_INTERVAL_NANOS = 100_000_000;
    private static final long MAX_POLL_INTERVAL_NANOS = 1_000_000_000;

    /** The reply to the request before the last may be late. */
    private static final int MAX_OFFER_COUNT = 2;

    /** What the checkpoint stores. */
    private record State(DecidedAccounts accounts, StoredGraph graph, long evictedHash) {}

    /** The verdicts of a request, and the accounts behind each of its state hashes. */
    private record Offer(Verdicts verdicts, Map<Long, DecidedAccounts> accountsByHash) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final ReplicaClient siblings;
    private final BackgroundQueue queue;
    private @Nullable Consumer<Boolean> onFinished;
    /** Also identifies the requests. */
    private long startNanos;

    /** The state to certify; null while there is none, and while the history is read for it. */
    private @Nullable State state;

    /** The newest comes first. */
    private final ArrayDeque<Offer> offers = new ArrayDeque<>();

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
        engine.addEvictionListener(() -> reportResult(false));
    }

    @Override
    public void certifyState(byte[] engineState, Consumer<Boolean> onFinished) {
        this.onFinished = onFinished;
        startNanos = runtime.getNanoTime();
        nextPollNanos = startNanos;
        state = new State(
                engine.getHashes().captureAccounts(),
                engine.getCheckpoints().wrapStoredGraph(engineState),
                engine.getHashes().hashEvicted(Long.MAX_VALUE));
        offers.clear();
        undecidedHash = engine.getHashes().hashUndecided(state.accounts().getPosition());
        engine.getHashes().getCommonHashes().setKeepsAccounts(true);
        earlierCaptureCount = engine.getHashes().getCommonHashes().getCaptureCount();
    }

    /** Returns for how long the present call of {@link #certifyState} has waited, or 0. */
    public long getWaitNanos() {
        return onFinished == null ? 0 : runtime.getNanoTime() - startNanos;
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
            if (engine.getHashes().hashEvicted(Long.MAX_VALUE) != state.evictedHash()) {
                reportResult(false);
                return Long.MAX_VALUE;
            }
            nextPollNanos = nowNanos
                    + Math.clamp((nowNanos - startNanos) / 2, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
            Verdicts verdicts =
                    engine.getHashes().captureVerdicts(state.accounts().getPosition());
            updateUndecidedHash(verdicts.getHash() + state.evictedHash());
            DecidedAccounts present = engine.getHashes().captureAccounts();
            long cursorHash = engine.getHashes().computeHash(present);
            Map<Long, DecidedAccounts> offeredAccounts =
                    engine.getHashes().getCommonHashes().collectAccountsSince(earlierCaptureCount);
            var request = CompareState.newBuilder()
                    .setRequestId(startNanos)
                    .setPosition(state.accounts().getPosition())
                    .setVerdictHash(undecidedHash)
                    .setInputHash(engine.getCursor().inputHash())
                    .setCursorHash(cursorHash)
                    .addAllCommonHashes(offeredAccounts.keySet());
            offeredAccounts.put(cursorHash, present);
            if (offers.size() == MAX_OFFER_COUNT) {
                offers.removeLast();
            }
            offers.addFirst(new Offer(verdicts, offeredAccounts));
            siblings.sendToAll(siblings.listReplicas(ledger), SchemaMessages.encodeMessage(ledger, request.build()));
        }
        return nextPollNanos;
    }

    /** Handles COMPARE_STATE, after its ledger. The hashes at the cursors certify a ledger that has no further input. */
    public void onCompareState(Link link, ByteReader message) {
        CompareState request = SchemaMessages.parseBody(CompareState.parser(), message);
        boolean hasSameInput = request.getInputHash() == engine.getCursor().inputHash();
        long cursorHash = request.getCursorHash();
        Set<Long> commonHashes = engine.getHashes()
                .getCommonHashes()
                .streamHashesSince(0)
                .boxed()
                .collect(Collectors.toSet());
        Optional<Long> matchedHash = Stream.concat(request.getCommonHashesList().stream(), Stream.of(cursorHash))
                .filter(commonHashes::contains)
                .findFirst()
                .or(() -> Optional.of(cursorHash)
                        .filter(hash ->
                                hasSameInput && hash == engine.getHashes().computeDecidedHash()));
        if (matchedHash.isPresent()
                && request.getVerdictHash() == engine.getHashes().hashUndecided(request.getPosition())) {
            link.send(SchemaMessages.encodeMessage(
                    ledger,
                    StateMatch.newBuilder()
                            .setRequestId(request.getRequestId())
                            .setHash(matchedHash.get())
                            .setVerdictHash(request.getVerdictHash())
                            .build()));
        }
    }

    /** Handles STATE_MATCH, after its ledger. It must be called between inputs. */
    public void onStateMatch(ByteReader reply) {
        StateMatch match = SchemaMessages.parseBody(StateMatch.parser(), reply);
        State stored = state;
        if (stored == null) {
            return;
        }
        Offer offer = offers.stream()
                .filter(candidate -> candidate.verdicts().getHash() + stored.evictedHash() == match.getVerdictHash()
                        && candidate.accountsByHash().containsKey(match.getHash()))
                .findFirst()
                .orElse(null);
        DecidedAccounts confirmed =
                offer == null ? null : offer.accountsByHash().get(match.getHash());
        if (offer == null || confirmed == null || match.getRequestId() != startNanos) {
            return;
        }
        state = null;
        offers.clear();
        engine.markHistory()
                .scanThrough(
                        confirmed.getPosition(),
                        queue,
                        scanner -> verifyState(stored, confirmed, offer.verdicts(), scanner),
                        result -> finishCertification(match.getRequestId(), stored, result),
                        _ -> finishCertification(match.getRequestId(), stored, Result.INCONCLUSIVE));
    }

    /** It blocks. */
    private Result verifyState(State stored, DecidedAccounts confirmed, Verdicts verdicts, HistoryScanner scanner) {
        if (!stored.accounts().leadsTo(confirmed, scanner, ledger)) {
            return Result.INCONSISTENT;
        }
        return stored.graph()
                .verifyAgainst(
                        verdicts,
                        (position, operation) -> {
                            HistoryRecord record = scanner.readRecord(position);
                            record.decodeOperation(operation);
                            return new RecordResult(record.outcome, record.originalPosition != 0);
                        },
                        ledger);
    }

    private void finishCertification(long requestId, State checked, Result result) {

        if (result == Result.INCONSISTENT) {
            failure = new CorruptDataException("the accounts and undecided operations at position="
                    + checked.accounts().getPosition()
                    + " and the later history do not lead to the state that a sibling has confirmed");
        } else if (requestId == startNanos && onFinished != null) {
            // The bounds of evicted operations can become tighter than those that the state has.
            if (result == Result.INCONCLUSIVE && checked.evictedHash() == 0) {
                state = checked;
            } else {
                reportResult(result == Result.CONSISTENT);
            }
        }
    }

    private void reportResult(boolean isCertified) {
        Consumer<Boolean> callback = onFinished;
        if (callback != null) {
            onFinished = null;
            state = null;
            offers.clear();
            engine.getHashes().getCommonHashes().setKeepsAccounts(false);
            callback.accept(isCertified);
        }
    }

    /** An operation that has been decided leaves undecidedHash, so only the state hashes that have its outcome may match. */
    private void updateUndecidedHash(long newHash) {
        if (newHash != undecidedHash) {
            undecidedHash = newHash;
            earlierCaptureCount = Math.max(
                    earlierCaptureCount, engine.getHashes().getCommonHashes().countUnfollowedCaptures());
        }
    }
}
