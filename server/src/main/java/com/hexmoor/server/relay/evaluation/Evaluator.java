package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.gateways.OutcomeRouter;
import com.hexmoor.server.scheduling.Bounds;
import com.hexmoor.server.scheduling.LegRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;

/**
 * A root's exchange. It decides operations from the reads and chains of all ledgers. Its results are its zone's vote: they rest on
 * the zone's own replicas, and on what two other computations agree on.
 */
public final class Evaluator extends Exchange implements Proposals.Listener {
    private static final long RESCAN_INTERVAL_NANOS = 10_000_000;

    /** Long stalled chains are rescanned less often, which limits the rescans to a few percent of the thread. */
    private static final long RESCAN_INTERVAL_NANOS_PER_LINK = 1000;

    /** A proposal takes about 256 bytes, so they add at most a quarter to the table's budget. */
    private static final int TABLE_BYTES_PER_PROPOSAL = 1024;

    private static final long CLEANUP_INTERVAL_NANOS = 250_000_000;

    public final Proposals proposals;

    /** The multi-ledger outcomes that this root has confirmed, for the other roots. */
    public final ResultStream sharedOutcomes = new ResultStream();

    /** What the replicas of the leaves need. It stays empty unless hasLeaves is set. */
    public final ResultStream leafResults = new ResultStream();

    public boolean hasLeaves;
    public long receivedLinkCount;

    private final LongSupplier getNanoTime;

    private final long maxLinkCount;
    private final ArrayDeque<Chain> scheduledChains = new ArrayDeque<>();

    /** The chains that have been blocked since the last rescan. */
    private final List<Chain> watchedChains = new ArrayList<>();

    private final ChainLinks links = new ChainLinks(operations);
    private final Chain.ReadListener onRead = this::addChainRead;
    private final CopyComparison comparison = new CopyComparison(table, this::updateOperation);
    private final RecordPrefetcher prefetcher = new RecordPrefetcher(table, this);
    private final Bounds rescanBounds = new Bounds();
    private final ByteReader reader = new ByteReader();
    private boolean hasIncompleteChains;
    private boolean isIsolated;
    private long nextRescanNanos;
    private long nextCleanupNanos;

    // The origin of the results that are being applied.
    private boolean isFromLeaf;
    private ChainSet chains = new ChainSet();

    public Evaluator(
            OperationTable table,
            OutcomeForwarder feeds,
            OutcomeRouter router,
            long maxLinkCount,
            LongSupplier getNanoTime) {
        super(table, feeds, router);
        this.maxLinkCount = maxLinkCount;
        this.getNanoTime = getNanoTime;
        proposals = new Proposals((int) (table.getMaxBytes() / TABLE_BYTES_PER_PROPOSAL), this);
    }

    public void applyPublication(Publication publication, ChainSet publisherChains, boolean isFromLeaf) {
        if (isIsolated && publication.origin() == null) {
            // A leaf sent it before it learned of the isolation, or it ends a publication.
            discardChains(publisherChains);
            return;
        }
        if (publication.chainMode() != Publication.ChainMode.CONTINUE) {
            discardChains(publisherChains);
            publisherChains.maxPosition = publication.chainMode() == Publication.ChainMode.RESTART ? Long.MAX_VALUE : 0;
        }
        publisherChains.origin = publication.origin();
        chains = publisherChains;
        this.isFromLeaf = isFromLeaf;
        prefetcher.decodeRecords(publication.results());
        advanceChains();
        table.evictIfFull();
    }

    public boolean isIsolated() {
        return isIsolated;
    }

    /**
     * An isolated root gets no other root's votes. It takes no verdict from one copy, not even from its zone's, so each of its
     * results is confirmed. It first forgets what it has computed otherwise, and the caller must have discarded all chains.
     */
    public void setIsolated(boolean newIsIsolated) {
        if (newIsIsolated) {
            removeDiscardedLinks();
            proposals.dropAllProposals();
            table.evictUnconfirmed();
        }
        isIsolated = newIsIsolated;
        router.setConfirmed(newIsIsolated);
    }

    /** Applies the outcomes that another root has confirmed. */
    public void applySharedOutcomes(ByteReader results) {
        ResultStream.decode(results, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                if (table.findConfirmedOutcome(position) == Outcome.UNDECIDED) {
                    applySharedOutcome(position, outcome);
                }
            }
        });
        advanceChains();
    }

    private void applySharedOutcome(long position, int outcome) {
        int ownOutcome = table.findOutcome(position);
        if (ownOutcome != outcome) {
            // The chains have continued with any other outcome.
            hasIncompleteChains |= isFinal(position);
            router.routeOutcome(position, outcome, 0, 0);
        }
        int operation = table.findOperation(position);
        if (operation != NONE) {
            feeds.forwardOutcome(operations, operation, outcome);
        }
        recordOutcome(position, operation, outcome);
        table.setConfirmedOutcome(position, outcome);
        if (!proposals.confirmOutcome(position, outcome) && hasLeaves) {
            leafResults.addOutcome(position, outcome, 0, 0);
        }
    }

    public void discardChains(ChainSet discarded) {
        discarded.byAccount.values().forEach(Chain::discard);
        discarded.byAccount.clear();
        discarded.maxPosition = 0;
    }

    /** Returns true once, if chains lack links or outcomes and the replicas should now publish them again. */
    public boolean pollRestartRequest() {
        boolean isDue = hasIncompleteChains && links.getRecordCount() <= maxLinkCount / 4;
        hasIncompleteChains &= !isDue;
        return isDue;
    }

    @Override
    public long doWork(long nowNanos) {
        if (nowNanos >= nextRescanNanos) {
            long visitedCount = 0;
            for (Chain chain : watchedChains) {
                chain.isWatched = chain.isBlocked();
                visitedCount += chain.isWatched ? chain.rescan(rescanBounds, onRead) : 0;
            }
            watchedChains.removeIf(chain -> !chain.isWatched);
            advanceChains();
            nextRescanNanos = nowNanos + Math.max(RESCAN_INTERVAL_NANOS, visitedCount * RESCAN_INTERVAL_NANOS_PER_LINK);
        }
        if (nowNanos >= nextCleanupNanos) {
            nextCleanupNanos = nowNanos + CLEANUP_INTERVAL_NANOS;
            comparison.removeStalePositions();
        }
        return Math.min(
                Math.min(super.doWork(nowNanos), proposals.resendVotes(nowNanos)),
                watchedChains.isEmpty() ? Long.MAX_VALUE : nextRescanNanos);
    }

    @Override
    void evictExpired() {
        removeDiscardedLinks();
        super.evictExpired();
        // A link may have arrived after its outcome was forgotten, and a leaf does not return the outcomes that it
        // knows.
        hasIncompleteChains |=
                table.listExpiredOperations().stream().anyMatch(operation -> !operations.hasShape(operation));
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (chains.origin != null) {
            compareOutcome(chains.origin, position, outcome, originalPosition, originalTimeMillis);
        } else if (!isFinal(position)) {
            if (!isFromLeaf) {
                router.routeOutcome(position, outcome, originalPosition, originalTimeMillis);
            }
            acceptOutcome(position, table.findOperation(position), outcome, LegRead.UNSETTLED);
        }
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        if (chains.origin != null) {
            compareOutcome(chains.origin, position, Outcome.REPEAT, originalPosition, originalTimeMillis);
        } else {
            super.onRepeat(position, originalPosition, originalTimeMillis);
        }
    }

    @Override
    public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
        if (chains.origin != null) {
            comparison.addCommittedRange(
                    chains.origin,
                    firstPosition,
                    lastPosition,
                    (first, last) -> router.routeCommittedRange(ledger, first, last));
        } else {
            super.onCommittedRange(ledger, firstPosition, lastPosition);
        }
    }

    private void compareOutcome(
            Publication.Origin origin, long position, int outcome, long originalPosition, long originalTimeMillis) {
        int operation = table.getOrCreateOperation(position);
        if (operation == NONE) {
            return;
        }
        // The publisher's later links presuppose its outcome, and a second copy's may never arrive.
        links.removeLinks(
                operation,
                chain -> chain.publisherChains == chains,
                link -> finishLink(link, outcome == Outcome.COMMITTED));
        if (!Outcome.isDuplicate(outcome)) {
            comparison.addOutcome(origin, operation, outcome);
            return;
        }
        CopyVotes.Repeat agreed = table.getOrCreateVotes(operation)
                .addRepeat(origin.computation(), new CopyVotes.Repeat(outcome, originalPosition, originalTimeMillis));
        if (agreed == null) {
            return;
        }
        if (agreed.outcome() == Outcome.REPEAT) {
            super.onRepeat(position, agreed.originalPosition(), agreed.originalTimeMillis());
        } else {
            router.routeOutcome(position, agreed.outcome(), agreed.originalPosition(), agreed.originalTimeMillis());
            recordOutcome(position, operation, agreed.outcome());
        }
    }

    @Override
    public void onMerged(long position, int pendingParticipants, long tightestRead) {
        int operation = table.findOperation(position);
        if (operation == NONE) {
            return;
        }
        if (chains.origin != null) {
            // A copy publishes only its own participant.
            comparison.addPassed(chains.origin, operation, Integer.numberOfTrailingZeros(~pendingParticipants));
            return;
        }
        int added = operations.addPassedParticipants(operation, ~pendingParticipants, tightestRead);
        if (added == 0) {
            return;
        }
        if (operations.getPendingParticipants(operation) == 0) {
            decideOperation(operation, Outcome.COMMITTED, operations.getTightestRead(operation));
        } else {
            if (!isFromLeaf) {
                scheduleMerge(operation);
            }
            operations.addPassedReads(operation, added);
            updateOperation(operation);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        onMerged(position, ~(1 << participantIndex), tightestRead);
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        int operation = table.getOrCreateOperation(position);
        if (operation == NONE) {
            return;
        }
        operations.addLedger(operation, ledger);
        reader.wrap(bytes, offset, length);
        if (chains.origin != null) {
            comparison.addReads(chains.origin, operation, reader);
            return;
        }
        while (reader.hasRemaining()) {
            operations.addRead(operation, reader.readByte(), reader.readSignedVarint());
        }
        updateOperation(operation);
    }

    @Override
    public void onChainLink(
            long position, long account, long delta, long amount, int rank, int code, long minimum, long maximum) {
        if (position <= chains.maxPosition && links.getRecordCount() >= maxLinkCount) {
            reclaimLinks();
        }
        if (position > chains.maxPosition) {
            return;
        }
        receivedLinkCount++;
        Chain chain = chains.byAccount.get(account);
        if (chain == null) {
            chain = new Chain(links, chains);
            chains.byAccount.put(account, chain);
        }
        int operation = table.getOrCreateOperation(position);
        if (operation == NONE) {
            chain.appendCommitted(table.findOutcome(position) == Outcome.COMMITTED ? delta + amount : delta);
            return;
        }
        chain.appendCommitted(delta);
        if (chain.appendLink(links.createLink(chain, operation, amount, rank, code, minimum, maximum))) {
            scheduleChain(chain);
        }
    }

    @Override
    public void onChainEnd(long account) {
        Chain chain = chains.byAccount.remove(account);
        if (chain != null) {
            chain.discard();
        }
    }

    private void addChainRead(ChainSet publisherChains, int operation, int rank, long read) {
        if (publisherChains.origin != null) {
            comparison.addRead(publisherChains.origin, operation, rank, read);
        } else {
            operations.addRead(operation, rank, read);
            updateOperation(operation);
        }
    }

    private void updateOperation(int operation) {
        int outcome = operations.computeOutcome(operation);
        if (outcome != Outcome.UNDECIDED) {
            decideOperation(operation, outcome, LegRead.UNSETTLED);
        } else if (operations.hasFailure(operation)) {
            for (int link = operations.getFirstLink(operation); link != NONE; link = links.getNextOfOperation(link)) {
                resolveLink(link, false);
            }
        }
    }

    /** Applies an outcome that follows from the reads. */
    private void decideOperation(int operation, int outcome, long mergedRead) {
        long position = operations.getPosition(operation);
        router.routeOutcome(position, outcome, 0, 0);
        acceptOutcome(position, operation, outcome, mergedRead);
    }

    /** Makes outcome this zone's, and ends the validity of the handle operation. Chains continue with it before it is confirmed. */
    private void acceptOutcome(long position, int operation, int outcome, long mergedRead) {
        if (!needsConfirmation(operation, outcome)) {
            recordOutcome(position, operation, outcome);
        } else if (isIsolated || proposals.hasQuorum(position, outcome)) {
            proposals.unsentVotes.addOutcome(position, outcome, 0, 0);
            releaseOutcome(operations, operation, outcome, mergedRead);
            recordOutcome(position, operation, outcome);
            table.setConfirmedOutcome(position, outcome);
        } else {
            proposals.addProposal(operations, operation, outcome, mergedRead, getNanoTime.getAsLong());
            recordOutcome(position, operation, outcome);
        }
    }

    @Override
    public void onDropped(long position) {
        table.evictOutcome(position);
    }

    @Override
    public void onConfirmed(PendingOperations pool, int operation, int outcome, long mergedRead) {
        releaseOutcome(pool, operation, outcome, mergedRead);
        table.setConfirmedOutcome(pool.getPosition(operation), outcome);
    }

    /** Sends a confirmed outcome to the replicas, the leaves and the other roots. */
    private void releaseOutcome(PendingOperations pool, int operation, int outcome, long mergedRead) {
        long position = pool.getPosition(operation);
        if (mergedRead == LegRead.UNSETTLED) {
            feeds.forwardOutcome(pool, operation, outcome);
            if (hasLeaves) {
                leafResults.addOutcome(position, outcome, 0, 0);
            }
        } else {
            feeds.forwardMergedRead(pool, operation, mergedRead);
            if (hasLeaves) {
                leafResults.addPassed(position, ResultStream.ALL_PARTICIPANTS, mergedRead);
            }
        }
        sharedOutcomes.addOutcome(position, outcome, 0, 0);
    }

    @Override
    void recordOutcome(long position, int operation, int outcome) {
        boolean committed = outcome == Outcome.COMMITTED;
        for (int link = operation == NONE ? NONE : operations.getFirstLink(operation), next;
                link != NONE;
                link = next) {
            next = links.getNextOfOperation(link);
            operations.setFirstLink(operation, next);
            finishLink(link, committed);
        }
        super.recordOutcome(position, operation, outcome);
    }

    /** Applies an outcome to link, which has left the list of its operation. */
    private void finishLink(int link, boolean committed) {
        resolveLink(link, committed);
        if (links.getState(link) == ChainLinks.QUEUED) {
            links.setDecided(link, committed);
        } else {
            links.releaseRecord(link);
        }
    }

    private void resolveLink(int link, boolean committed) {
        Chain chain = links.getChain(link);
        if (chain.resolveLink(link, committed)) {
            scheduleChain(chain);
        }
    }

    private void scheduleChain(Chain chain) {
        if (!chain.isScheduled) {
            chain.isScheduled = true;
            scheduledChains.add(chain);
        }
    }

    private void advanceChains() {
        for (Chain chain = scheduledChains.poll(); chain != null; chain = scheduledChains.poll()) {
            chain.isScheduled = false;
            chain.advance(onRead);
            if (!chain.isWatched && chain.isBlocked()) {
                chain.isWatched = true;
                watchedChains.add(chain);
            }
        }
    }

    /** Frees a quarter of the links. It keeps the oldest of all publishers, because no later operation is decided without them. */
    private void reclaimLinks() {
        advanceChains();
        removeDiscardedLinks();
        IntArrayList listed = table.listOperations();
        int keptCount = listed.size();
        for (long excessCount = links.getRecordCount() - maxLinkCount * 3 / 4; excessCount > 0 && keptCount > 0; ) {
            excessCount -= links.countLinks(listed.getInt(--keptCount));
        }
        for (int index = keptCount; index < listed.size(); index++) {
            hasIncompleteChains = true;
            links.truncateChains(listed.getInt(index), operations.getPosition(listed.getInt(keptCount)) - 1);
        }
    }

    private void removeDiscardedLinks() {
        table.listOperations().forEachInt(links::removeDiscardedLinks);
    }
}
