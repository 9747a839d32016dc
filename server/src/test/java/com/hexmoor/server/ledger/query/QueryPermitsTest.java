package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.messages.Query;
import com.hexmoor.server.rpc.chunks.RecordingLink;
import org.junit.jupiter.api.Test;

class QueryPermitsTest {
    private final RecordingLink link = new RecordingLink(0);
    private final QueryPermits permits = new QueryPermits(1);

    /** A gateway cancels a hedged lookup, whose search of the id index ends later and then asks for a permit. */
    @Test
    void cancelledQueryTakesNoPermit() {
        PendingQuery cancelled = createLookup(1);
        cancelled.cancelIfMatching(link, 1);

        permits.tryAcquire(cancelled);

        assertThat(permits.tryAcquire(createLookup(2))).isTrue();
    }

    @Test
    void cancellationPassesThePermitToTheNextQuery() {
        PendingQuery first = createLookup(1);
        PendingQuery second = createLookup(2);
        assertThat(permits.tryAcquire(first)).isTrue();
        assertThat(permits.tryAcquire(second)).isFalse();

        first.cancelIfMatching(link, 1);

        assertThat(permits.tryAcquire(second)).isTrue();
    }

    private PendingQuery createLookup(long requestId) {
        return new PendingQuery(link, requestId, 1, new Query.Lookup(1, 1, 0, requestId), 0, Long.MAX_VALUE);
    }
}
