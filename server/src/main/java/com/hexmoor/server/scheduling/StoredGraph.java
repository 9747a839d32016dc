package com.hexmoor.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.HashMap;
import java.util.Map;

/** The bytes in which a checkpoint stores its undecided operations. Immutable. */
public final class StoredGraph {
    private final ByteReader encoded;

    /** The terms of each account that has an undecided update, before that update. */
    private final Map<Long, AccountTerms> termsByAccount = new HashMap<>();

    /** What precedes the entries of each account that also has evicted ones. */
    private final Map<Long, EvictedSums> evictedByAccount = new HashMap<>();

    /** encoded must be at the output of {@link GraphCodec#encode} for the present state of graph. */
    public StoredGraph(ByteReader encoded, DependencyGraph graph) {
        this.encoded = encoded;
        TermsStore terms = requireNonNull(graph.pool.terms);
        for (QueueTracker tracker : graph.pool.trackers) {
            if (tracker.queue.evicted != null) {
                evictedByAccount.put(tracker.queue.account, tracker.queue.evicted);
            }
            if (tracker.updateCount > 0) {
                long account = tracker.queue.account;
                termsByAccount.put(
                        account, new AccountTerms(terms.getOverdraftLimit(account), terms.getState(account)));
            }
        }
    }

    /** Returns whether a replica that loads these bytes reaches confirmed, and the outcomes and effects in records. No evicted operation may have changed since. It blocks. */
    public StoredGraphCheck.Result verifyAgainst(
            Verdicts confirmed, StoredGraphCheck.RecordSource records, int ledger) {
        var in = new ByteReader().wrap(encoded.getArray(), encoded.getOffset(), encoded.getRemaining());
        return new StoredGraphCheck(confirmed, termsByAccount, evictedByAccount, ledger).verifyGraph(in, records);
    }
}
