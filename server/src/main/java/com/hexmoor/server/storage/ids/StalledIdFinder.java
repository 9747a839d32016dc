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
    /** This many checks suffice if they are overdue, or if all principals together exceed the limit. */
    private static final int MIN_CHECK_COUNT = 16;
    /** Waiting checks also delay sealing and the backup. Ordered ids are refused early, because that spares the fresh ones. */
    private static final long MAX_DELAY_NANOS = 2_000_000_000;
    /** Spaces the scans of a long list, so that they take about 2% of the time. */
    private static final long NANOS_PER_CHECK = 1000;

    private static final class Tally {
        int checkCount;
        int overdueOrderedCount;
        long lastHigh;
        long lastLow;

        void extendTo(long high, long low) {
            if (IdInterval.compareIds(high, low, lastHigh, lastLow) > 0) {
                lastHigh = high;
                lastLow = low;
            }
        }
    }

    private final ColdChecks checks;
    private final int maxCheckCount;
    private List<StalledIds> ranges = List.of();
    private long nextScanNanos;

    /** One principal may have an eighth of maxCheckCount. */
    StalledIdFinder(ColdChecks checks, int maxCheckCount) {
        this.checks = checks;
        this.maxCheckCount = maxCheckCount;
    }

    /** slowCount is the number of searches and matches that wait for the archive or a retry. */
    List<StalledIds> findRanges(int slowCount, IdIntervals sealedIntervals, long nowNanos) {
        if (slowCount == 0) {
            ranges = List.of();
        } else if (nowNanos >= nextScanNanos) {
            ranges = scanChecks(sealedIntervals, nowNanos);
        }
        return ranges;
    }

    private List<StalledIds> scanChecks(IdIntervals sealedIntervals, long nowNanos) {
        Map<Long, Tally> tallies = new TreeMap<>();
        int totalCount = 0;
        nextScanNanos = nowNanos + NANOS_PER_CHECK * sealedIntervals.getCount();
        for (ColdCheck check = checks.getOldest(); check != null; check = check.newer) {
            nextScanNanos += NANOS_PER_CHECK;
            if (check.isSlow) {
                Tally tally = tallies.computeIfAbsent(check.key.space(), _ -> new Tally());
                tally.checkCount += 1 + check.followers.size();
                totalCount += 1 + check.followers.size();
                if (nowNanos - check.startNanos > MAX_DELAY_NANOS && check.isIn(sealedIntervals)) {
                    tally.overdueOrderedCount++;
                }
                tally.extendTo(check.key.high(), check.key.low());
            }
        }
        // The range covers all sealed ids, but not the fresh ordered ones above them.
        for (IdInterval interval : sealedIntervals.asList()) {
            Tally tally = tallies.get(IdKey.getSpace(interval.domain()));
            if (tally != null) {
                tally.extendTo(interval.lastHigh(), interval.lastLow());
            }
        }
        int minCount = totalCount >= maxCheckCount ? MIN_CHECK_COUNT : maxCheckCount / 8;
        return tallies.entrySet().stream()
                .filter(entry -> entry.getValue().checkCount >= minCount
                        || entry.getValue().overdueOrderedCount >= MIN_CHECK_COUNT)
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().checkCount))
                .limit(MAX_RANGE_COUNT)
                .map(entry -> new StalledIds(entry.getKey(), entry.getValue().lastHigh, entry.getValue().lastLow))
                .toList();
    }
}
