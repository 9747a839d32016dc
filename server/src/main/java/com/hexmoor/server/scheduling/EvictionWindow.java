package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * A second graph, in which one {@link EvictedBatch} at a time is decided. It gets no new checks, so an account's balance matters only while it has a
 * queue, and the window stores none.
 */
final class EvictionWindow implements QueuePool.Owner, PendingSums.Store, DependencyGraph.Listener {
    final DependencyGraph graph;
    final ChainPublisher publisher;

    private final PendingSums sums;
    private final DependencyGraph.Listener recorder;
    private final BiConsumer<EvictedSums.Leg, Boolean> onLegDecided;
    /** The undecided operations' legs as they were loaded. The graph may have released some since. */
    private final Map<Long, List<EvictedSums.Leg>> legsByPosition = new HashMap<>();

    /** onLegDecided gets each leg with whether it has committed, and must apply its amount. terms gets the other effects. */
    EvictionWindow(
            Scheduling scheduling,
            TermsStore terms,
            DependencyGraph.Listener recorder,
            BiConsumer<EvictedSums.Leg, Boolean> onLegDecided) {
        this.recorder = recorder;
        this.onLegDecided = onLegDecided;
        var pool = new QueuePool(scheduling, this);
        pool.setTermsStore(terms);
        sums = new PendingSums(pool, this);
        graph = new DependencyGraph(pool, this);
        publisher = new ChainPublisher(graph);
    }

    /** Loads an encoded graph into the empty window. findPreceding gives what precedes an account's entries, and has changed since their encoding. */
    void loadGraph(ByteReader in, LongFunction<EvictedAccount> findPreceding) {
        EvictedBatch.visitLegs(
                new ByteReader().wrap(in.getArray(), in.getOffset(), in.getRemaining()),
                (leg, entry, _) -> legsByPosition
                        .computeIfAbsent(entry.position, _ -> new ArrayList<>(2))
                        .add(leg));
        var preceding = new EvictedAccount[1];
        GraphCodec.decode(
                in,
                graph,
                account -> {
                    preceding[0] = findPreceding.apply(account);
                    AccountQueue queue = sums.getOrCreateQueue(sums.createTag(account), preceding[0].committedAmount);
                    queue.replaceEvicted(preceding[0].visited, 0, 0);
                    return queue;
                },
                () -> preceding[0].reservedIncrease);
        graph.pool.trackers.forEach(tracker -> tracker.queue.bindFirstEntries());
        publisher.restart();
    }

    /** Empties the window, and returns the legs of its operations as they were loaded. */
    List<EvictedSums.Leg> unloadGraph() {
        graph.removeAllOperations();
        List<EvictedSums.Leg> legs =
                legsByPosition.values().stream().flatMap(List::stream).toList();
        legsByPosition.clear();
        return legs;
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        recorder.onDecided(decision, outcome);
        List<EvictedSums.Leg> legs = legsByPosition.remove(decision.position);
        if (legs != null) {
            legs.forEach(leg -> onLegDecided.accept(leg, outcome == Outcome.COMMITTED));
        }
    }

    @Override
    public void onUpdateCommitted(long position, long account) {
        recorder.onUpdateCommitted(position, account);
    }

    @Override
    public void onChainEnd(long account) {
        recorder.onChainEnd(account);
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        sums.releaseQueue(queue);
    }

    @Override
    public long getBalance(long account) {
        return 0;
    }

    @Override
    public void findSlots(long[] accounts, long[] slots, int count) {}

    @Override
    public void addToBalance(long slot, long amount) {}
}
