package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.ResolverKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** What a gateway caches for a token that has recently read events: its scope by ledger, and where that last matched. */
final class Subscription {
    private static final int OBJECT_BYTES = 640;
    private static final int BYTES_PER_LEDGER = 16;
    private static final int BYTES_PER_RANGE = 160;

    final Token token;
    final AccountRanges[] accountsByLedger;

    final List<Long> resolverKeys;

    /** A hash of the principal and the scope, which select the events. It is never {@link EventCursor#NO_FILTER_HASH}. */
    final int filterHash;

    /** For each ledger, a position after which its feed has had no record for this token. */
    final long[] lastMatchPositions;

    final List<EventRead> reads = new ArrayList<>(1);
    long lastUseNanos;

    /** The earliest time for the page of a new read that waits for events. */
    long nextPageNanos = Long.MIN_VALUE;

    Subscription(Token token, int ledgerCount) {
        this.token = token;
        accountsByLedger = new AccountRanges[ledgerCount];
        Arrays.setAll(
                accountsByLedger,
                ledger -> AccountRanges.fromScope(token.scope().ranges(), ledger));
        resolverKeys = ResolverKeys.listKeys(token.principal(), token.principalNumber());
        lastMatchPositions = new long[ledgerCount];
        filterHash = computeFilterHash(token);
    }

    /** The order of the ranges does not matter. */
    private static int computeFilterHash(Token token) {
        var out = new ByteWriter().writeString(token.principal());
        ScopeRange.encodeList(
                token.scope().ranges().stream()
                        .sorted(Comparator.comparingInt(ScopeRange::ledger)
                                .thenComparingLong(ScopeRange::firstAccount)
                                .thenComparingLong(ScopeRange::lastAccount))
                        .toList(),
                out);
        return EventCursor.computeChecksum(out.getArray(), out.getLength()) | 1;
    }

    /** Returns an upper bound on the memory of a subscription of token, with its entries in the feeds' indexes. */
    static long estimateHeapBytes(Token token, int ledgerCount) {
        long rangeCount = token.scope().isUnrestricted()
                ? ledgerCount
                : token.scope().ranges().stream()
                        .mapToLong(range -> range.ledger() == ScopeRange.EVERY_LEDGER ? ledgerCount : 1)
                        .sum();
        return OBJECT_BYTES + (long) BYTES_PER_LEDGER * ledgerCount + BYTES_PER_RANGE * rangeCount;
    }

    /** Notes that chunk, the newest of ledger, has a record for this token. */
    void onMatch(int ledger, EventChunk chunk) {
        long previousPosition = lastMatchPositions[ledger];
        if (previousPosition < chunk.lastPosition) {
            lastMatchPositions[ledger] = chunk.lastPosition;
            for (int index = 0; index < reads.size(); index++) {
                reads.get(index).onMatch(ledger, previousPosition, chunk.afterPosition);
            }
        }
    }
}
