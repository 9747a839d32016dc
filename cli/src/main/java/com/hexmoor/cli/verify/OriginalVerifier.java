package com.hexmoor.cli.verify;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Compares duplicates with the originals that they name before the start of a replay, by reading the published order. */
final class OriginalVerifier {
    private static final int MAX_UNCHECKED_REPEATS = 100_000;
    /** Reading this many positions costs less than another request. */
    private static final int MAX_SKIPPED_POSITIONS = 2000;

    private record Repeat(long position, long originalPosition, long identity, int outcome) {}

    private final HexmoorClient client;
    private final Mismatches mismatches;
    private final List<Repeat> uncheckedRepeats = new ArrayList<>();

    OriginalVerifier(HexmoorClient client, Mismatches mismatches) {
        this.client = client;
        this.mismatches = mismatches;
    }

    void addDuplicate(LogRecord record) {
        uncheckedRepeats.add(
                new Repeat(record.position, record.originalPosition, hashIdentity(record), record.outcome));
        if (uncheckedRepeats.size() == MAX_UNCHECKED_REPEATS) {
            checkRepeats();
        }
    }

    /** Compares the duplicates so far with their originals. */
    void checkRepeats() {
        uncheckedRepeats.sort(Comparator.comparingLong(Repeat::originalPosition));
        int start = 0;
        for (int end = 1; end <= uncheckedRepeats.size(); end++) {
            if (end == uncheckedRepeats.size()
                    || uncheckedRepeats.get(end).originalPosition - uncheckedRepeats.get(end - 1).originalPosition
                            > MAX_SKIPPED_POSITIONS) {
                compareOriginals(uncheckedRepeats.subList(start, end));
                start = end;
            }
        }
        uncheckedRepeats.clear();
    }

    /** Another principal may repeat an opening or a resolution. */
    private static long hashIdentity(LogRecord record) {
        long owner = record.operation.type == OperationKind.OPEN_ACCOUNT || record.operation.resolvesHold()
                ? -1
                : record.principal;
        return Fingerprints.appendValue(Fingerprints.hashContent(record.operation), owner);
    }

    private void compareOriginals(List<Repeat> repeats) {
        LogReader log = client.openLogReader(repeats.getFirst().originalPosition, repeats.getLast().originalPosition);
        var original = new LogRecord();
        for (Repeat repeat : repeats) {
            while (original.position < repeat.originalPosition && log.readNext()) {
                if (log.getRecord().getPosition() >= repeat.originalPosition) {
                    original.copyFrom(log.getRecord());
                }
            }
            if (original.position != repeat.originalPosition
                    || hashIdentity(original) != repeat.identity
                    || !Outcome.isFirstUse(original.outcome)
                    || Outcome.markDuplicate(original.outcome) != repeat.outcome) {
                mismatches.addMismatch("position " + repeat.position + ": it is published as a duplicate of position "
                        + repeat.originalPosition + ", which has another content or outcome");
            }
        }
    }
}
