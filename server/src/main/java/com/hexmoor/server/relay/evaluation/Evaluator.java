package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.feed.Feeds;
import com.hexmoor.server.relay.peers.OutcomeRouter;
import com.hexmoor.server.scheduling.Bounds;
import com.hexmoor.server.scheduling.LegRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;

/** A root's exchange. It decides operations from the reads and chains of all ledgers of its zone. */
public final class Evaluator extends Exchange implements OutcomeQuorum.Listener {
    private static final long RESCAN_INTERVAL_NANOS = 10_000_000;

    /** Long stalled chains are rescanned less often, which limits the rescans to a few percent of the thread. */
    private static final long RESCAN_INTERVAL_NANOS_PER_LINK = 1000;

    /** A withheld outcome takes about 256 bytes, so they add at most a quarter to the table's budget. */
    private static final int TABLE_BYTES_PER_WITHHELD_RESULT = 1024;

    private enum Source {
        REPLICA,
        LEAF,
        OTHER_ZONE
    }

    /** Reads with a failure, whose operation had no outcome when they arrived. */
    private record WithheldReads(long position, int ledger, ByteWriter reads, long deadlineNanos) {}

    public final OutcomeQuorum quorum;

    /** The multi-ledger outcomes that this zone has released, for the other roots. */
    public final ResultStream sharedOutcomes = new ResultStream();

    /** What the replicas of the leaves need. It stays empty unless hasLeaves is set. */
    public final ResultStream leafResults = new ResultStream();

    public boolean hasLeaves;
    public long receivedLinkCount;

    public final boolean evaluates;

    private final LongSupplier getNanoTime;
    private final int maxWithheldCount;
    private final ArrayDeque<WithheldReads> withheldReads = new ArrayDeque<>();
    private final long maxLinkCount;
    private final ArrayDeque<Chain> scheduledChains = new ArrayDeque<>();

    /** The chains that have been blocked since the last rescan. */
    private final List<Chain> watchedChains = new ArrayList<>();

    private final ChainLinks links = new ChainLinks(operations);
    private final IntConsumer onRead = this::updateOperation;
    private final RecordPrefetcher prefetcher = new RecordPrefetcher(table, this);
    private final Bounds rescanBounds = new Bounds();
    private final ByteReader reader = new ByteReader();
    private final ByteWriter expandedReads = new ByteWriter();
    private boolean hasIncompleteChains;
    private long nextRescanNanos;

    // The origin of the results that are being applied.
    private Source source = Source.REPLICA;
    private ChainSet chains = new ChainSet();

    public Evaluator(
            OperationTable table,
            Feeds feeds,
            OutcomeRouter router,
            boolean evaluates,
            long maxLinkCount,
            LongSupplier getNanoTime) {
        super(table, feeds, router);
        this.evaluates = evaluates;
        this.maxLinkCount = maxLinkCount;
        this.getNanoTime = getNanoTime;
        maxWithheldCount = (int) (table.getMaxBytes() / TABLE_BYTES_PER_WITHHELD_RESULT);
        quorum = new OutcomeQuorum(maxWithheldCount, this);
    }

    public void applyPublication(Publication publication, ChainSet publisherChains, boolean isFromLeaf) {
        if (publication.chainMode() != Publication.ChainMode.CONTINUE) {
            discardChains(publisherChains);
            boolean acceptsLinks = evaluates && publication.chainMode() == Publication.ChainMode.RESTART;
            publisherChains.maxPosition = acceptsLinks ? Long.MAX_VALUE : 0;
        }
        applyResults(publication.results(), isFromLeaf ? Source.LEAF : Source.REPLICA, publisherChains);
    }

    public void applySharedOutcomes(ByteReader results) {
        applyResults(results, Source.OTHER_ZONE, new ChainSet());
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
        long timeoutNanos =
                Math.min(quorum.expireProposals(table.getHeadPosition(), nowNanos), expireWithheldReads(nowNanos));
        return Math.min(
                Math.min(super.doWork(nowNanos), timeoutNanos),
                watchedChains.isEmpty() ? Long.MAX_VALUE : nextRescanNanos);
    }

    @Override
    public int findReleasedOutcome(long position) {
        return quorum.isWithheld(position) ? Outcome.UNDECIDED : super.findReleasedOutcome(position);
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
        if (source != Source.OTHER_ZONE) {
            quorum.onPublishedOutcome(position, outcome);
        } else if (Outcome.isFirstUse(outcome)) {
            quorum.onSharedOutcome(position, outcome);
        }
        if (isFinal(position)) {
            return;
        }
        int operation = table.findOperation(position);
        if (operation == NONE) {
            table.setOutcome(position, outcome);
            table.clearOutcomeIfEvicted(position);
        } else if (source != Source.OTHER_ZONE
                && dependsOnOtherLedgers(operation, outcome)
                && operations.computeOutcome(operation) != outcome) {
            // The publisher's later links presuppose its outcome, and the missing reads may never arrive.
            links.removeLinks(
                    operation,
                    chain -> chain.publisherChains == chains,
                    link -> finishLink(link, outcome == Outcome.COMMITTED));
            answerRepeats(position, operation, outcome);
        } else {
            forwardOutcome(operations, operation, outcome);
            finishOperation(operation, outcome, originalPosition, originalTimeMillis);
            table.clearOutcomeIfEvicted(position);
        }
        if (source != Source.LEAF) {
            router.routeOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    @Override
    public void onMerged(long position, int pendingParticipants, long tightestRead) {
        int operation = table.findOperation(position);
        int added =
                operation == NONE ? 0 : operations.addPassedParticipants(operation, ~pendingParticipants, tightestRead);
        if (added == 0) {
            return;
        }
        if (!evaluates) {
            operations.addPassedReads(operation, added);
            forwardPassedReads(operation, added);
        } else if (operations.getPendingParticipants(operation) == 0) {
            decideOperation(operation, Outcome.COMMITTED, operations.getTightestRead(operation));
        } else {
            if (hasLeaves && source == Source.REPLICA) {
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
        boolean hasFailure = false;
        for (reader.wrap(bytes, offset, length); reader.hasRemaining(); ) {
            int rank = reader.readByte();
            long read = reader.readSignedVarint();
            hasFailure |= LegRead.isFailure(read);
            operations.addRead(operation, rank, read);
        }
        // The outcome follows, and only a failure is worth knowing sooner: it releases bounds.
        // A replica can also decide from it, so it waits for another zone like an outcome.
        boolean isWithheld = hasFailure
                && evaluates
                && withheldReads.size() < maxWithheldCount
                && quorum.expectsVote(operations, operation);
        if (!evaluates || (hasFailure && !isWithheld && !quorum.hasCommitVote(position))) {
            forwardReads(operation, ledger, bytes, offset, length);
        }
        if (evaluates) {
            updateOperation(operation);
        }
        if (isWithheld && table.findOperation(position) != NONE) {
            var reads = new ByteWriter(length);
            reads.writeBytes(bytes, offset, length);
            withheldReads.add(new WithheldReads(
                    position, ledger, reads, getNanoTime.getAsLong() + FeedProtocol.SECOND_ANSWER_TIMEOUT_NANOS));
        }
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

    private void applyResults(ByteReader results, Source resultSource, ChainSet resultChains) {
        source = resultSource;
        chains = resultChains;
        prefetcher.decodeRecords(results);
        // This zone shares what its own chains decide.
        source = Source.REPLICA;
        advanceChains();
        table.evictIfFull();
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

    /** Applies an outcome that follows from the reads. Chains continue with it at once, but replicas await the quorum. */
    private void decideOperation(int operation, int outcome, long mergedRead) {
        long position = operations.getPosition(operation);
        if (!dependsOnOtherLedgers(operation, outcome)) {
            router.routeOutcome(position, outcome, 0, 0);
            forwardOutcome(operations, operation, outcome);
            finishOperation(operation, outcome, 0, 0);
            return;
        }
        if (quorum.proposeOutcome(operations, operation, outcome, mergedRead, getNanoTime.getAsLong())) {
            router.routeOutcome(position, outcome, 0, 0);
        }
        recordOutcome(position, operation, outcome);
    }

    @Override
    public void onWithdrawn(long position, int newOutcome) {
        if (isFinal(position)) {
            table.setOutcome(position, newOutcome);
        }
        // The chains have continued with the invalid outcome.
        hasIncompleteChains = true;
    }

    @Override
    public void onReleased(PendingOperations released, OutcomeQuorum.Proposal proposal) {
        if (proposal.mergedRead == LegRead.UNSETTLED) {
            forwardOutcome(released, proposal.operation, proposal.outcome);
        } else {
            feeds.forwardMergedRead(released, proposal.operation, proposal.mergedRead);
            if (hasLeaves) {
                leafResults.addPassed(proposal.position, ResultStream.ALL_PARTICIPANTS, proposal.mergedRead);
            }
        }
        sharedOutcomes.addOutcome(proposal.position, proposal.outcome, 0, 0);
        // A gateway would have counted it as a second vote before now.
        if (!proposal.isOwnVote) {
            router.routeOutcome(proposal.position, proposal.outcome, 0, 0);
        }
    }

    /** Forwards the failures whose operations are still undecided after the timeout, and returns the next deadline. */
    private long expireWithheldReads(long nowNanos) {
        for (; !withheldReads.isEmpty(); withheldReads.remove()) {
            WithheldReads withheld = withheldReads.element();
            int operation = table.findOperation(withheld.position);
            if (operation != NONE && !quorum.hasCommitVote(withheld.position)) {
                if (nowNanos < withheld.deadlineNanos) {
                    return withheld.deadlineNanos;
                }
                forwardReads(operation, withheld.ledger, withheld.reads.getArray(), 0, withheld.reads.getLength());
            }
        }
        return Long.MAX_VALUE;
    }

    /** Ends the validity of the handle operation. */
    private void finishOperation(int operation, int outcome, long originalPosition, long originalTimeMillis) {
        long position = operations.getPosition(operation);
        if (source != Source.OTHER_ZONE && operations.getParticipantCount(operation) > 1) {
            sharedOutcomes.addOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
        recordOutcome(position, operation, outcome);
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

    private void forwardOutcome(PendingOperations pool, int operation, int outcome) {
        if (pool.getParticipantCount(operation) > 1) {
            feeds.forwardOutcome(pool, operation, outcome);
            if (hasLeaves && !Outcome.isDuplicate(outcome)) {
                leafResults.addOutcome(pool.getPosition(operation), outcome, 0, 0);
            }
        }
    }

    private void forwardReads(int operation, int ledger, byte[] bytes, int offset, int length) {
        feeds.forwardReads(operations, operation, ledger, bytes, offset, length);
        if (hasLeaves) {
            leafResults.addReads(operations.getPosition(operation), ledger, bytes, offset, length);
        }
    }

    private void forwardPassedReads(int operation, int participants) {
        for (int remaining = participants; remaining != 0; remaining &= remaining - 1) {
            int index = Integer.numberOfTrailingZeros(remaining);
            operations.writePassedReads(operation, index, expandedReads.clear());
            forwardReads(
                    operation,
                    operations.getLedger(operation, index),
                    expandedReads.getArray(),
                    0,
                    expandedReads.getLength());
        }
    }
}
