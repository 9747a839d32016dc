package com.hexmoor.cli.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Latencies in microseconds, some of which may be infinite. */
final class LatencyDistribution {
    private final Histogram finite;
    private long infiniteCount;

    private LatencyDistribution(Histogram finite, long infiniteCount) {
        this.finite = finite;
        this.infiniteCount = infiniteCount;
        finite.setAutoResize(true);
    }

    /** Creates a distribution with an error of at most 0.1%. */
    static LatencyDistribution createPrecise() {
        return new LatencyDistribution(new Histogram(3), 0);
    }

    /** Creates a distribution of a few kilobytes, with an error of at most 1% or 64 microseconds. */
    static LatencyDistribution createCompact() {
        return new LatencyDistribution(new Histogram(64, 128, 2), 0);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static LatencyDistribution decodeBytes(byte[] bytes) throws DataFormatException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        long infiniteCount = buffer.getLong();
        return new LatencyDistribution(Histogram.decodeFromCompressedByteBuffer(buffer, 0), infiniteCount);
    }

    @JsonValue
    byte[] encodeBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + finite.getNeededByteBufferCapacity());
        int length = finite.encodeIntoCompressedByteBuffer(buffer.putLong(infiniteCount));
        return Arrays.copyOf(buffer.array(), Long.BYTES + length);
    }

    void addLatency(long nanos) {
        finite.recordValue(nanos / 1000);
    }

    void addInfiniteLatency() {
        infiniteCount++;
    }

    void addAll(LatencyDistribution other) {
        finite.add(other.finite);
        infiniteCount += other.infiniteCount;
    }

    long getFiniteCount() {
        return finite.getTotalCount();
    }

    long getInfiniteCount() {
        return infiniteCount;
    }

    /** Returns the lowest latency that perMille thousandths of all values do not exceed, or 0 if there are none. */
    double getPercentileMillis(int perMille) {
        long rank = Math.ceilDiv((getFiniteCount() + infiniteCount) * perMille, 1000);
        for (HistogramIterationValue value : finite.recordedValues()) {
            if (value.getTotalCountToThisValue() >= rank) {
                return value.getValueIteratedTo() / 1000.0;
            }
        }
        return infiniteCount == 0 ? 0 : Double.POSITIVE_INFINITY;
    }
}
