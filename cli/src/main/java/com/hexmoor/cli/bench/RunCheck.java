package com.hexmoor.cli.bench;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the verification of one or more instances established.
 *
 * @param resultsCompared whether every instance compared its results with the published order
 * @param highestPosition the highest position in any result or read
 * @param replayedPosition the position through which some instance replayed the order, or 0
 */
record RunCheck(
        boolean resultsCompared,
        long highestPosition,
        long replayedPosition,
        long mismatchCount,
        List<String> mismatches) {
    boolean provesRun() {
        return resultsCompared && mismatchCount == 0 && replayedPosition > 0 && replayedPosition >= highestPosition;
    }

    RunCheck mergeWith(RunCheck other) {
        return new RunCheck(
                resultsCompared && other.resultsCompared,
                Math.max(highestPosition, other.highestPosition),
                Math.max(replayedPosition, other.replayedPosition),
                mismatchCount + other.mismatchCount,
                Stream.concat(mismatches.stream(), other.mismatches.stream()).toList());
    }
}
