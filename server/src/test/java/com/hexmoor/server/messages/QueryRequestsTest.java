package com.hexmoor.server.messages;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryRequestsTest {
    @Test
    void everyKindOfQueryIsDecodedAsEncoded() {
        List<Query> queries = List.of(
                new Query.Lookup(1, 2, -3, 4),
                new Query.Statement(1, 2, Long.MIN_VALUE, 4, new StatementCursor(5, true, -6), 7, 8),
                new Query.Accounts(1, List.of(new ScopeRange(2, 3, 4)), 5, true),
                new Query.Totals(1, true),
                new Query.PositionAt(1, -2, 3),
                new Query.LogPositionAt(1, 2, 3, BitSet.valueOf(new long[] {5})),
                new Query.HoldRecords(2, List.of(1L, 2L), Extent.ONE_BLOCK),
                new Query.AccountHolds(1, 2, 3, 4),
                new Query.DueHolds(1, 2, 3, 4),
                new Query.Events(1, 2, List.of(new ScopeRange(3, 4, 5)), List.of(-7L), 6),
                new Query.Log(1, 2, 3));

        assertThat(queries).hasSameSizeAs(Query.class.getPermittedSubclasses());
        assertThat(queries.stream()
                        .map(query -> QueryRequests.toQuery(
                                QueryRequests.startRequest(query).build())))
                .containsExactlyElementsOf(queries);
    }
}
