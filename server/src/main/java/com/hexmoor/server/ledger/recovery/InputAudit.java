package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.InputChecksum;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes checksums of the operations in a replica's history, in the background, and compares them with the relays'. It
 * runs only while copies of the ledger differ. One relay may itself have altered the input, so a result needs two zones.
 */
public final class InputAudit {
    private static final int REQUIRED_ZONE_COUNT = 2;
    private static final long RETRY_INTERVAL_NANOS = 5_000_000_000L;

    /** The operations in (afterPosition, endPosition]. */
    public record Range(long afterPosition, long endPosition) {
        Range(InputChecksum checksum) {
            this(checksum.afterPosition(), checksum.endPosition());
        }
    }

    /** Every operation in verified equals the relay's. mismatch is a range on local disk that differs. */
    private record ZoneResult(Range verified, @Nullable Range mismatch) {}

    /** The first earlierCount of checksums are from the relay's earlier runs, which may have followed another log. */
    private record RelayChecksums(int earlierCount, List<InputChecksum> checksums) {}

    private final NodeRuntime runtime;
    private final History history;
    private final BackgroundQueue queue;
    private final Map<Integer, RelayChecksums> uncheckedByZone = new TreeMap<>();
    private final Map<Integer, ZoneResult> resultsByZone = new TreeMap<>();

    /** By node index: the ranges of the last request of each relay and sibling, and of this node. */
    private final Map<Integer, List<Range>> rangesByRequester = new TreeMap<>();

    private final Map<Range, InputChecksum> ownChecksums = new HashMap<>();
    private final Set<Range> unreadRanges = new LinkedHashSet<>();

    /** When each range that the archive could not supply may be read again. */
    private final Map<Range, Long> retryNanosByRange = new HashMap<>();

    private boolean isReading;

    public InputAudit(NodeRuntime runtime, History history) {
        this.runtime = runtime;
        this.history = history;
        queue = runtime.createBackgroundQueue("input-audit");
    }

    /** Handles INPUT_CHECKSUMS. An unfinished comparison is not replaced, or a slow replica would complete none. */
    public void onRelayChecksums(int relay, ByteReader message) {
        int zone = runtime.getCluster().nodes().get(relay).zone();
        int earlierCount = message.readVarintAsInt();
        var expected = new ArrayList<InputChecksum>();
        while (message.hasRemaining()) {
            expected.add(InputChecksum.decode(message));
        }
        if (!expected.isEmpty()
                && uncheckedByZone.putIfAbsent(zone, new RelayChecksums(earlierCount, expected)) == null) {
            requestRanges(relay, expected.stream().map(Range::new).toList());
        }
    }

    /** Returns this history's checksum of range, or null while it is computed. requester is a node index. */
    public @Nullable InputChecksum pollChecksum(int requester, Range range) {
        requestRanges(requester, List.of(range));
        return ownChecksums.get(range);
    }

    /** Returns whether the relays of two zones have the same operations in range as this history. */
    boolean isVerified(Range range) {
        return resultsByZone.values().stream()
                        .filter(result -> result.verified.afterPosition <= range.afterPosition
                                && result.verified.endPosition >= range.endPosition)
                        .count()
                >= REQUIRED_ZONE_COUNT;
    }

    /** Throws {@link CorruptDataException} if the relays of two zones contradict the history. It needs no deadline. */
    public void doWork() {
        if (!isReading && !unreadRanges.isEmpty()) {
            unreadRanges.stream()
                    .filter(range -> range.endPosition <= history.getEndPosition())
                    .findFirst()
                    .ifPresent(this::readRange);
        }
        if (!isReading && !uncheckedByZone.isEmpty()) {
            uncheckedByZone.entrySet().removeIf(entry -> tryCompare(entry.getKey(), entry.getValue()));
        }
    }

    private void requestRanges(int requester, List<Range> ranges) {
        rangesByRequester.put(requester, ranges);
        unreadRanges.clear();
        rangesByRequester.values().forEach(unreadRanges::addAll);
        ownChecksums.keySet().retainAll(unreadRanges);
        retryNanosByRange.values().removeIf(retryNanos -> runtime.getNanoTime() >= retryNanos);
        unreadRanges.removeIf(range -> ownChecksums.containsKey(range) || retryNanosByRange.containsKey(range));
    }

    private void readRange(Range range) {
        isReading = true;
        Runnable finish = () -> {
            isReading = false;
            unreadRanges.remove(range);
        };
        history.scan(
                queue,
                scanner -> computeChecksum(scanner, range),
                checksum -> {
                    ownChecksums.put(range, checksum);
                    finish.run();
                },
                _ -> {
                    retryNanosByRange.put(range, runtime.getNanoTime() + RETRY_INTERVAL_NANOS);
                    finish.run();
                });
    }

    private static InputChecksum computeChecksum(HistoryScanner scanner, Range range) {
        var builder = new InputChecksum.Builder(range.afterPosition);
        HistoryRecord record = scanner.record;
        boolean isFound = scanner.seekPosition(range.afterPosition + 1);
        for (; isFound && record.position <= range.endPosition; isFound = scanner.next()) {
            builder.addPayload(
                    record.position, record.timeMillis, record.bytes, record.payloadOffset, record.payloadLength);
        }
        return builder.buildChecksum(range.endPosition);
    }

    /** Returns false if a range of received is still unread. */
    private boolean tryCompare(int zone, RelayChecksums received) {
        List<InputChecksum> expected = received.checksums;
        if (expected.reversed().stream().map(Range::new).anyMatch(unreadRanges::contains)) {
            return false;
        }
        long verifiedAfterPosition = expected.getFirst().afterPosition();
        Range mismatch = null;
        for (int index = 0; index < expected.size(); index++) {
            InputChecksum checksum = expected.get(index);
            var range = new Range(checksum);
            if (index > 0 && range.afterPosition > expected.get(index - 1).endPosition()) {
                verifiedAfterPosition = range.afterPosition;
            }
            InputChecksum own = ownChecksums.get(range);
            if (!checksum.equals(own)) {
                verifiedAfterPosition = Math.max(verifiedAfterPosition, range.endPosition);
                boolean isSameLog =
                        own != null && (index >= received.earlierCount || own.hasSameLastOperation(checksum));
                // A rebuild would not correct a record that only the archive has.
                mismatch = isSameLog && range.afterPosition >= history.getLocalPosition() ? range : mismatch;
            }
        }
        resultsByZone.put(
                zone,
                new ZoneResult(
                        new Range(verifiedAfterPosition, expected.getLast().endPosition()), mismatch));
        if (mismatch != null
                && resultsByZone.values().stream()
                                .filter(result -> result.mismatch != null)
                                .count()
                        >= REQUIRED_ZONE_COUNT) {
            throw new CorruptDataException(
                    "its operations in afterPosition=%d to endPosition=%d differ from those that the relays have received"
                            .formatted(mismatch.afterPosition, mismatch.endPosition));
        }
        return true;
    }
}
