package com.hexmoor.server.ledger.shadow;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.lifecycle.Replica;
import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.FetchOutcomes;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds a difference between a last copy and its shadow. No third computation can say which one is wrong, so both execute
 * again from their certified checkpoints. Only progress depends on this: the receivers compare the answers themselves.
 */
final class ShadowComparison {
    private static final int MAX_COMPARED_OUTCOME_COUNT = 1024;

    private final ReplicaHost primary;
    private final ReplicaHost shadow;

    /** The primary's executed position at the previous comparison of hashes. */
    private long previousPosition = Long.MAX_VALUE;

    private @Nullable String difference;
    private boolean isOutcomeComparisonDue;

    ShadowComparison(ReplicaHost primary, ReplicaHost shadow) {
        this.primary = primary;
        this.shadow = shadow;
    }

    /** Must be called periodically. */
    void compareHashes() {
        if (ReplicaReport.hasContradiction(Stream.of(primary, shadow)
                .flatMap(host -> host.createReport(true).hashes().stream())
                .toList())) {
            difference = "a state hash";
        }
        // A primary that finds a wrong outcome in its files rebuilds from the shadow, which must have the input by
        // then.
        if (difference != null && shadow.getExecutedPosition() >= previousPosition) {
            String cause = "the last copy and its shadow differ in " + difference;
            primary.recompute(cause);
            shadow.recompute(cause);
            difference = null;
        }
        previousPosition = primary.getExecutedPosition();
        isOutcomeComparisonDue = true;
    }

    /**
     * Compares the outcomes that a peer waits for. A disputed one can leave later operations undecided, and the two
     * computations then have no hash at a common position.
     *
     * @param request FETCH_OUTCOMES after its ledger
     */
    void compareRequestedOutcomes(ByteReader request) {
        Replica first = primary.findReplica().orElse(null);
        Replica second = shadow.findReplica().orElse(null);
        if (!isOutcomeComparisonDue || first == null || second == null) {
            return;
        }

        var positions = new LongArrayList();
        for (long position : OutcomeRequests.listPositions(SchemaMessages.parseBody(FetchOutcomes.parser(), request))) {
            if (positions.size() < MAX_COMPARED_OUTCOME_COUNT
                    && isDecided(first, position)
                    && isDecided(second, position)) {
                positions.addLong(position);
            }
        }
        if (!positions.isEmpty()) {
            isOutcomeComparisonDue = false;
            var results = new HashMap<Long, Long>();
            readOutcomes(first, positions, results);
            readOutcomes(second, positions, results);
        }
    }

    private static boolean isDecided(Replica replica, long position) {
        return position <= replica.getExecutedPosition() && !replica.isUndecided(position);
    }

    /** resultsByPosition has the outcome of a first use, and the negated position of a repeat's original. */
    private void readOutcomes(Replica replica, LongArrayList positions, Map<Long, Long> resultsByPosition) {
        var handler = new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                long result = originalPosition == 0 ? outcome : -originalPosition;
                if (resultsByPosition.computeIfAbsent(position, _ -> result) != result) {
                    difference = "the outcome at position=" + position;
                }
            }

            @Override
            public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
                onOutcome(position, 0, originalPosition, originalTimeMillis);
            }
        };
        var results = new ResultStream();
        replica.getHistory().findOutcomes(positions.toLongArray(), results, _ -> {
            var encoded = new ByteWriter();
            results.drainTo(encoded);
            ResultStream.decode(new ByteReader(encoded.toByteArray()), handler);
        });
    }
}
