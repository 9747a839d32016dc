package com.hexmoor.server.storage.ids;

import com.hexmoor.server.wire.StalledIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the principals whose cold checks pile up behind the archive. Each such check holds an undecided operation, so
 * without refusals they would fill the replica and stop fresh transfers too.
 */
final class StalledIdFinder {
    private static final int MAX_RANGE_COUNT = 64;
    /** This many checks suffice if they are overdue. */
    private static final int MIN_CHECK_COUNT = 16;
    /** Waiting checks also delay sealing and the backup. Ordered ids are refused early, because that spares the fresh ones. */
    private static final long MAX_DELAY_NANOS = 2_000_000_000;
    /** Spaces the scans of a long list, so that they take about 2% of the time. */
    private static final long NANOS_PER_CHECK = 1000;

    /** The waiting checks of one domain. */
    private static final class Tally {
        int checkCount;
        int sealedCount;
        int overdueSealedCount;
        StalledIds range;

        Tally(long domain) {
            range = new StalledIds(domain, 0, 0);
        }

        void extendTo(long high, long low) {
            if (!range.contains(range.domain(), high, low)) {
                range = new StalledIds(range.domain(), high, low);
            }
        }
    }

    private final ColdChecks checks;
    private final int maxSealedCount;
    private List<StalledIds> ranges = List.of();
    private long nextScanNanos;

    /** @param maxSealedCount the limit for a domain's checks within the sealed intervals */
    StalledIdFinder(ColdChecks checks, int maxSealedCount) {
        this.checks = checks;
        this.maxSealedCount = maxSealedCount;
    }

    /**
     * @param slowCount the number of searches and matches that wait for the archive or a retry
     * @param maxCount the waiting checks that the replica can hold. Unordered ids are refused only then, because their
     *     range includes the fresh ones.
     */
    List<StalledIds> findRanges(int slowCount, int maxCount, IdIntervals sealedIntervals, long nowNanos) {
        if (slowCount == 0) {
            ranges = List.of();
        } else if (nowNanos >= nextScanNanos) {
            ranges = scanChecks(maxCount, sealedIntervals, nowNanos);
        }
        return ranges;
    }

    private List<StalledIds> scanChecks(int maxCount, IdIntervals sealedIntervals, long nowNanos) {
        Map<Long, Tally> tallies = new TreeMap<>();
        int totalCount = 0;
        nextScanNanos = nowNanos + NANOS_PER_CHECK * sealedIntervals.getCount();
        for (ColdCheck check = checks.getOldest(); check != null; check = check.newer) {
            nextScanNanos += NANOS_PER_CHECK;
            if (check.isSlow) {
                IdKey key = check.key;
                Tally tally = tallies.computeIfAbsent(IdKey.getDomain(key.space(), key.high(), key.low()), Tally::new);
                int count = 1 + check.followers.size();
                tally.checkCount += count;
                totalCount += count;
                if (check.isIn(sealedIntervals)) {
                    tally.sealedCount += count;
                    tally.overdueSealedCount += nowNanos - check.startNanos > MAX_DELAY_NANOS ? 1 : 0;
                }
                tally.extendTo(key.high(), key.low());
            }
        }
        // The range covers all sealed ids, but not the fresh ordered ones above them.
        for (IdInterval interval : sealedIntervals.asList()) {
            Tally tally = tallies.get(interval.domain());
            // Outliers would extend it over the fresh ids.
            if (tally != null && interval.idCount() >= MIN_CHECK_COUNT) {
                tally.extendTo(interval.lastHigh(), interval.lastLow());
            }
        }
        boolean isFull = totalCount >= maxCount;
        return tallies.values().stream()
                .filter(tally -> tally.sealedCount >= maxSealedCount
                        || tally.overdueSealedCount >= MIN_CHECK_COUNT
                        || (isFull && tally.checkCount >= Math.max(1, maxCount / MAX_RANGE_COUNT)))
                .sorted(Comparator.comparingInt(tally -> -tally.checkCount))
                .limit(MAX_RANGE_COUNT)
                .map(tally -> tally.range)
                .toList();
    }
}
