package com.hexmoor.server.ledger.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Positions at which every replica's state is captured. Replicas receive differently cut slices, so the engine splits its
 * input after each of them.
 */
final class Boundaries {
    private static final class Series {
        final long interval;
        final LongConsumer listener;
        long nextPosition;

        Series(long nextPosition, long interval, LongConsumer listener) {
            this.nextPosition = nextPosition;
            this.interval = interval;
            this.listener = listener;
        }
    }

    private record Single(long position, Runnable listener) {}

    private final List<Series> allSeries = new ArrayList<>();
    private final ArrayDeque<Single> singles = new ArrayDeque<>();
    private long limitPosition = Long.MAX_VALUE;

    /** Has listener called for firstPosition, and for every interval positions after it. */
    void addListener(long firstPosition, long interval, LongConsumer listener) {
        allSeries.add(new Series(firstPosition, interval, listener));
        limitPosition = Math.min(limitPosition, firstPosition + 1);
    }

    /** Has listener called once, for a position that precedes neither the executed input nor an earlier call's. */
    void addSingleListener(long position, Runnable listener) {
        singles.add(new Single(position, listener));
        limitPosition = Math.min(limitPosition, position + 1);
    }

    /** Returns the first position that must not be executed before {@link #notifyThrough}. */
    long getLimitPosition() {
        return limitPosition;
    }

    /** Calls each listener for the last of its boundaries through executedPosition, if that is new. */
    void notifyThrough(long executedPosition) {
        advanceThrough(executedPosition, true);
    }

    void skipThrough(long executedPosition) {
        advanceThrough(executedPosition, false);
    }

    private void advanceThrough(long executedPosition, boolean notifies) {
        while (!singles.isEmpty() && singles.element().position <= executedPosition) {
            singles.remove().listener.run();
        }
        limitPosition = singles.isEmpty() ? Long.MAX_VALUE : singles.element().position + 1;
        for (Series series : allSeries) {
            if (series.nextPosition <= executedPosition) {
                long boundary = executedPosition - (executedPosition - series.nextPosition) % series.interval;
                series.nextPosition = boundary + series.interval;
                if (notifies) {
                    series.listener.accept(boundary);
                }
            }
            limitPosition = Math.min(limitPosition, series.nextPosition + 1);
        }
    }
}
