package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Separates the accounts with stalled operations from those whose undecided operations are only in flight. None of this affects an
 * outcome.
 */
public final class StalledAccounts {
    private static final long SAMPLE_INTERVAL_NANOS = 50_000_000;
    /** An operation that is undecided for this many samples is stalled. A pause of the node counts as one sample. */
    private static final int STALLED_SAMPLE_COUNT = 5;
    /** The samples between two scans of all operations. Until there are that many, every account may be stalled. */
    private static final int RECENT_SAMPLE_COUNT = 25;

    private final DependencyGraph graph;
    private final OperationLog log;
    /** Executed positions, oldest first. */
    private final LongArrayList samples = new LongArrayList();
    /** By tag in {@link PendingSums}. */
    private final BitSet stalledTags = new BitSet();

    private long nextSampleNanos;
    private int samplesUntilRescan;
    /** stalledTags includes the accounts of all undecided operations through this position. */
    private long scannedPosition;

    public StalledAccounts(DependencyGraph graph) {
        this.graph = graph;
        log = graph.log;
    }

    public void samplePosition(long executedPosition, long nowNanos) {
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            if (samples.size() == RECENT_SAMPLE_COUNT) {
                samples.removeAt(0);
            }
            samples.addLong(executedPosition);
            samplesUntilRescan = Math.max(0, samplesUntilRescan - 1);
        }
    }

    /** Must precede {@link #mayBeStalled}, with no change of the graph between them. */
    public void updateAccounts() {
        if (samples.size() < RECENT_SAMPLE_COUNT) {
            return;
        }
        int lastStalledIndex = findLastOperation(samples.getLong(RECENT_SAMPLE_COUNT - STALLED_SAMPLE_COUNT));
        long lastStalledPosition = log.getPosition(lastStalledIndex);
        if (samplesUntilRescan == 0) {
            stalledTags.clear();
            samplesUntilRescan = RECENT_SAMPLE_COUNT;
            scannedPosition = 0;
        }
        int scannedIndex = scannedPosition == 0 ? NONE : findLastOperation(scannedPosition);
        scannedPosition = lastStalledPosition;
        for (int index = log.findNewer(scannedIndex); index != NONE; index = log.findNewer(index)) {
            if (index <= lastStalledIndex || hasStalledCheck(index)) {
                markAccounts(index);
            }
        }
    }

    /** Returns whether an undecided operation of the account with tag may be stalled, or wait for one that is. */
    public boolean mayBeStalled(int tag) {
        return tag != NONE && (samples.size() < RECENT_SAMPLE_COUNT || stalledTags.get(tag));
    }

    /** Returns the index of the newest undecided operation through maxPosition, or NONE. */
    private int findLastOperation(long maxPosition) {
        int index = log.getLimitIndex() - 1;
        while (index != NONE && (log.getPosition(index) == 0 || log.getPosition(index) > maxPosition)) {
            index--;
        }
        return index;
    }

    private boolean hasStalledCheck(int index) {
        for (Entry entry = findFirstEntry(index); entry != null; entry = entry.nextInDecision) {
            if (entry.getCode() != Entry.SETTLED && stalledTags.get(entry.queue.tag)) {
                return true;
            }
        }
        return false;
    }

    private void markAccounts(int index) {
        for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
            int handle = log.getHandle(check);
            if (handle != NONE) {
                stalledTags.set(handle < 0 ? ~handle : graph.pool.getEntry(handle).queue.tag);
            }
        }
        for (Entry entry = findFirstEntry(index); entry != null; entry = entry.nextInDecision) {
            stalledTags.set(entry.queue.tag);
        }
    }

    /** Creates no decision for an operation that has none. */
    private @Nullable Entry findFirstEntry(int index) {
        return log.getDecisionId(index) == NONE
                ? null
                : requireNonNull(graph.findDecision(log.getPosition(index))).firstEntry;
    }
}
