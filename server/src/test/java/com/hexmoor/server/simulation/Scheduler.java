package com.hexmoor.server.simulation;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The simulated clock, its event queue, the seeded random source and the trace. One thread uses it. */
public final class Scheduler {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    private record Event(long timeNanos, long sequenceNumber, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int byTime = Long.compare(timeNanos, other.timeNanos);
            return byTime != 0 ? byTime : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long scheduledCount;
    private long maxEventCount = Long.MAX_VALUE;
    private long traceHash;
    private @Nullable Consumer<String> traceOutput;
    private @Nullable Scheduler predecessor;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getEventCount() {
        return scheduledCount - events.size();
    }

    /** Fails the run after maxEventCount events, which ends a node that spins or a storm of messages. */
    public void setMaxEventCount(long maxEventCount) {
        this.maxEventCount = maxEventCount;
    }

    /** Runs action after delayNanos. Events with equal times run in the order scheduled. */
    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduledCount++, action));
    }

    /** Returns an exponentially distributed delay; one in 64 is ten times longer, as a heavy tail. */
    public long drawDelay(long meanNanos) {
        return (long) (random.nextExponential() * meanNanos * (random.nextInt(64) == 0 ? 10 : 1));
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Runs events until condition holds, and returns false if timeoutNanos pass first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            if (getEventCount() >= maxEventCount) {
                throw new AssertionError(
                        "livelock: maxEventCount=" + maxEventCount + " reached at nowNanos=" + nowNanos);
            }
            events.remove();
            nowNanos = event.timeNanos;
            event.action.run();
        }
        return true;
    }

    /** Sends a line for every log event, fault and message to traceOutput. It does not change the run. */
    public void setTraceOutput(@Nullable Consumer<String> traceOutput) {
        this.traceOutput = traceOutput;
    }

    public boolean isTracing() {
        return traceOutput != null;
    }

    public void trace(Supplier<String> line) {
        if (traceOutput != null) {
            traceOutput.accept("%11.6f %s".formatted(nowNanos / 1e9, line.get()));
        }
    }

    /** Returns a hash of the time and content of every delivered message. Equal runs have equal hashes. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Makes this scheduler's messages part of the trace hash of predecessor too, whose run it continues. */
    public void setPredecessor(Scheduler predecessor) {
        this.predecessor = predecessor;
    }

    void addToTraceHash(long value) {
        if (predecessor != null) {
            predecessor.addToTraceHash(value);
        }
        traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29) + nowNanos;
    }
}
