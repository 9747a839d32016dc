package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link ClaimDigests} from records that equal the archive's, normally before they leave the local disk. No sibling can
 * confirm the result, so each file is compared with a second derivation, and the receiver of a snapshot derives its own.
 */
final class DigestBuilder {

    /** Bounds the work that a failure wastes. */
    private static final int MAX_STEP_CLAIM_COUNT = 1 << 20;

    private static final long RETRY_INTERVAL_NANOS = 5_000_000_000L;

    private final NodeRuntime runtime;
    private final IdRecords records;
    private final IdDirectory directory;
    private final ArchivedIntervals intervals;
    private final ClaimDigests digests;

    private @Nullable BackgroundQueue queue;
    private @Nullable Step step;
    private long nextStartNanos;

    DigestBuilder(
            NodeRuntime runtime,
            IdRecords records,
            IdDirectory directory,
            ArchivedIntervals intervals,
            ClaimDigests digests) {
        this.runtime = runtime;
        this.records = records;
        this.directory = directory;
        this.intervals = intervals;
        this.digests = digests;
    }

    boolean isRunning() {
        return step != null;
    }

    /**
     * Starts a step if one is due. A history that has deleted nothing needs no digests; afterwards they are built ahead of deletions.
     *
     * @param view must be current
     * @param flushedPosition the position through which all claims are in runs
     */
    void startStepIfDue(long nowNanos, IdView view, long flushedPosition) {
        long deletionPosition = records.getDeletionPosition();
        long endPosition = Math.max(deletionPosition, Math.min(records.getArchivedPosition(), flushedPosition));
        if (step != null
                || deletionPosition == 0
                || endPosition <= digests.getPosition()
                || nowNanos < nextStartNanos
                || directory.getSpareBytes() < 0) {
            return;
        }
        var started = new Step(digests.getPosition());
        step = started;
        intervals.findOrderedIds(view, started.afterPosition, endPosition, started::startScan);
    }

    void close() {
        if (step != null) {
            step.discardFile();
        }
    }

    private BackgroundQueue getQueue() {
        if (queue == null) {
            queue = runtime.createBackgroundQueue("id-digest");
        }
        return queue;
    }

    private final class Step {
        final long afterPosition;
        private final DigestWriter writer = new DigestWriter(directory, 0);
        private long endPosition;
        private long entryHash;
        private boolean isComplete;
        private @Nullable DigestFile file;

        Step(long afterPosition) {
            this.afterPosition = afterPosition;
        }

        void startScan(ArchivedIntervals.OrderedIds orderedIds) {
            endPosition = orderedIds.endPosition();
            if (!orderedIds.hasUnorderedIds()) {
                isComplete = true;
                finishStep();
            } else {
                records.scan(
                        endPosition,
                        getQueue(),
                        matcher -> writeFile(matcher, orderedIds.intervals()),
                        this::finishStep);
            }
        }

        void discardFile() {
            getQueue().execute(writer::discardFile, () -> {});
        }

        private void writeFile(IdRecords.Matcher matcher, IdIntervals orderedIds) {
            endPosition = deriveDigests(matcher, orderedIds, writer::addDigest);
            if (!writer.isEmpty()) {
                deriveDigests(matcher, orderedIds, digest -> entryHash += digest.hashEntry());
                file = writer.finishFile(entryHash);
            }
            isComplete = true;
        }

        /** Returns the position that it has reached. */
        private long deriveDigests(IdRecords.Matcher matcher, IdIntervals orderedIds, Consumer<ClaimDigest> consumer) {
            SipHash hasher = directory.hasher;
            var digest = new ClaimDigest();
            return matcher.visitClaims(afterPosition, endPosition, MAX_STEP_CLAIM_COUNT, claim -> {
                long space = claim.getSpace();
                long high = claim.getHigh();
                long low = claim.getLow();
                if (!orderedIds.contains(IdKey.getDomain(space, high, low), high, low)) {
                    digest.position = claim.getPosition();
                    digest.timeMillis = claim.getTimeMillis();
                    digest.outcome = claim.getOutcome();
                    digest.idHash = ClaimDigest.hashId(hasher, space, high, low);
                    digest.contentHash = claim.hashContent(hasher);
                    consumer.accept(digest);
                }
            });
        }

        private void finishStep() {
            if (directory.isClosed()) {
                return;
            }
            step = null;
            if (isComplete) {
                digests.advanceTo(endPosition, file);
            } else {
                nextStartNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
                discardFile();
            }
        }
    }
}
