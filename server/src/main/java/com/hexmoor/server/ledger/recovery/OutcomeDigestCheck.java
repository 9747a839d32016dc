package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.input.OutcomeCheck;
import com.hexmoor.server.ledger.input.OutcomeVerdict;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchOutcomeDigest;
import com.hexmoor.server.schema.OutcomeDigest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Accepts the outcomes in a piece of history once two siblings have the same digest of them. Otherwise the replica computes
 * them itself, so a timeout only makes it slower.
 */
public final class OutcomeDigestCheck implements OutcomeCheck {
    private static final long SILENCE_TIMEOUT_NANOS = 200_000_000;

    private record Range(long afterPosition, long endPosition) {}

    private record PendingCheck(long digest, Set<Integer> awaitedPeers, Quorum<Long> votes, OutcomeVerdict verdict) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaClient siblings;
    private final Map<Range, PendingCheck> pendingChecks = new LinkedHashMap<>();
    /** They are still asked, but no check waits for them before their next reply. */
    private final Set<Integer> silentPeers = new HashSet<>();

    private long deadlineNanos;

    public OutcomeDigestCheck(NodeRuntime runtime, int ledger, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.siblings = siblings;
    }

    @Override
    public OutcomeVerdict startCheck(long afterPosition, long endPosition, ByteReader records) {
        long digest = computeDigest(afterPosition, records);
        var verdict = new OutcomeVerdict();
        // A shadow runs because only one sibling answers, so it waits for no second digest.
        if (digest == 0 || NodeConfig.isShadow(runtime.getSelf().index())) {
            verdict.resolve(false);
            return verdict;
        }
        ByteWriter request = SchemaMessages.encodeMessage(
                ledger,
                FetchOutcomeDigest.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setEndPosition(endPosition)
                        .build());
        var askedPeers = new HashSet<Integer>();
        for (int peer : siblings.listReplicas(ledger)) {
            if (siblings.trySend(peer, request)) {
                askedPeers.add(peer);
            }
        }
        if (pendingChecks.isEmpty()) {
            deadlineNanos = runtime.getNanoTime() + SILENCE_TIMEOUT_NANOS;
        }
        pendingChecks.put(
                new Range(afterPosition, endPosition), new PendingCheck(digest, askedPeers, new Quorum<>(), verdict));
        pendingChecks.values().removeIf(this::tryResolve);
        return verdict;
    }

    /** Handles OUTCOME_DIGEST, after its ledger. */
    public void onDigest(int peer, ByteReader message, long nowNanos) {
        OutcomeDigest reply = SchemaMessages.parseBody(OutcomeDigest.parser(), message);
        silentPeers.remove(peer);
        PendingCheck check = pendingChecks.get(new Range(reply.getAfterPosition(), reply.getEndPosition()));
        if (check != null && check.awaitedPeers.remove(peer)) {
            deadlineNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
            if (reply.hasDigest()) {
                check.votes.addVote(peer, reply.getDigest());
            }
            pendingChecks.values().removeIf(this::tryResolve);
        }
    }

    /** Returns a deadline. */
    public long doWork(long nowNanos) {
        if (!pendingChecks.isEmpty() && nowNanos >= deadlineNanos) {
            pendingChecks.values().forEach(check -> silentPeers.addAll(check.awaitedPeers));
            pendingChecks.values().removeIf(this::tryResolve);
        }
        return pendingChecks.isEmpty() ? Long.MAX_VALUE : deadlineNanos;
    }

    private boolean tryResolve(PendingCheck check) {
        int missingCount =
                Quorum.REQUIRED_COUNT - check.votes.findSupporters(check.digest).size();
        if (missingCount > 0
                && check.awaitedPeers.stream()
                                .filter(peer -> !silentPeers.contains(peer))
                                .count()
                        >= missingCount) {
            return false;
        }
        check.verdict.resolve(missingCount <= 0);
        return true;
    }

    private static long computeDigest(long afterPosition, ByteReader records) {
        long digest = 0;
        var record = new HistoryRecord();
        int limit = records.getOffset() + records.getRemaining();
        for (int offset = records.getOffset(); offset < limit; ) {
            offset = record.parse(records.getArray(), offset);
            if (!record.isMark() && record.position > afterPosition) {
                digest += OutcomeDigestServer.hashOutcome(record);
            }
        }
        return digest;
    }
}
