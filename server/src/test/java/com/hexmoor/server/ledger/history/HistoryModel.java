package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/** A history on a simulated disk, with a list of what it should hold. */
final class HistoryModel {
    static final String DIRECTORY = "USD/history";

    /** An expected record. durableOutcome is what a completed sync has covered. */
    static final class Entry {
        long position;
        long timeMillis;
        AccountTerms previousTerms = AccountTerms.DEFAULT;
        byte[] payload;
        int outcome;
        int durableOutcome;
        Entry original;
    }

    final ComponentHarness harness;
    final Random random;
    final List<Entry> entries = new ArrayList<>();
    History history;
    long position;
    long durablePosition;

    private final List<Entry> undecided = new ArrayList<>();

    HistoryModel(long seed) {
        random = new Random(seed);
        harness = new ComponentHarness(
                seed,
                Map.of(
                        "history_segment_bytes", Integer.toString(4096 << random.nextInt(5)),
                        "history_page_bytes", Integer.toString(4096 << random.nextInt(3))));
        open(0);
    }

    void open(long checkpointPosition) {
        history = new History(harness.getRuntime(), DIRECTORY, checkpointPosition);
        harness.setWork(nowNanos -> history.doWork(nowNanos, getDecidedPosition()));
    }

    long getDecidedPosition() {
        return undecided.isEmpty() ? history.getEndPosition() : undecided.getFirst().position - 1;
    }

    void decideAll() {
        undecided.forEach(this::decide);
        undecided.clear();
    }

    /** Appends recordCount records and a mark, leaving some undecided. */
    void appendSlice(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            var entry = new Entry();
            entry.position = position += 1 + random.nextInt(3);
            entry.timeMillis = 1_800_000_000_000L + position / 7;
            entry.payload = new byte[random.nextInt(20) == 0 ? random.nextInt(1, 2570) : random.nextInt(1, 60)];
            random.nextBytes(entry.payload);
            history.write(history.reserve(entry.position, entry.timeMillis, entry.payload.length), entry.payload, 0);
            if (!entries.isEmpty() && random.nextInt(10) == 0) {
                entry.original = entries.get(random.nextInt(entries.size()));
            } else if (random.nextInt(10) == 0) {
                long bits = random.nextLong();
                entry.previousTerms = new AccountTerms(bits >>> 1, (int) bits & AccountRecord.MAX_STATE);
                history.setPreviousTermsAt(entry.position, entry.previousTerms);
            }
            entries.add(entry);
            if (random.nextInt(4) == 0) {
                undecided.add(entry);
            } else {
                decide(entry);
            }
        }
        position += recordCount == 0 ? 1 : random.nextInt(2);
        history.appendMark(new LogCursor(position, ~position));
    }

    void runRandomSteps(int stepCount) {
        for (int step = 0; step < stepCount && harness.getMachine().isActive(); step++) {
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> appendSlice(random.nextInt(4) == 0 ? 0 : random.nextInt(60));
                case 3, 4 -> {
                    for (int count = random.nextInt(20); count > 0 && !undecided.isEmpty(); count--) {
                        decide(undecided.remove(random.nextInt(undecided.size())));
                    }
                }
                case 5 -> startSync(() -> {});
                default -> harness.runFor(random.nextLong(1L << random.nextInt(10, 29)));
            }
        }
    }

    void startSync(Runnable onDurable) {
        long endPosition = history.getEndPosition();
        List<Entry> decided = entries.stream()
                .filter(entry -> entry.outcome != entry.durableOutcome)
                .toList();
        history.sync(() -> {
            durablePosition = endPosition;
            decided.forEach(entry -> entry.durableOutcome = entry.outcome);
            onDurable.run();
        });
    }

    void sync() {
        this.<Boolean>await(onResult -> startSync(() -> onResult.accept(true)));
    }

    /** Opens the history after a restart, checks that only unsynced data is lost, and forgets that data. */
    void recover() {
        open(durablePosition);
        assertThat(history.getEndPosition()).isGreaterThanOrEqualTo(durablePosition);
        entries.removeIf(entry -> entry.position > history.getEndPosition());
        undecided.clear();
        var record = new HistoryRecord();
        for (Entry entry : entries) {
            history.read(entry.position, record);
            assertThat(record.outcome).isIn(entry.outcome, entry.durableOutcome);
            entry.outcome = record.outcome;
            if (entry.outcome == Outcome.UNDECIDED) {
                undecided.add(entry);
            }
        }
    }

    <T> T await(Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        harness.runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    /** Checks that bytes hold the entries from firstIndex on and end with a mark, and returns the next index. */
    int checkRecords(byte[] bytes, int firstIndex) {
        var record = new HistoryRecord();
        int index = firstIndex;
        for (int offset = 0; offset < bytes.length; ) {
            offset = record.parse(bytes, offset);
            if (record.isMark()) {
                assertThat(record.getCursor().checksum()).isEqualTo(~record.position);
            } else {
                checkRecord(record, entries.get(index++));
            }
        }
        assertThat(bytes.length == 0 || record.isMark()).isTrue();
        return index;
    }

    static void checkRecord(HistoryRecord record, Entry expected) {
        assertThat(new long[] {record.position, record.timeMillis, record.outcome})
                .isEqualTo(new long[] {expected.position, expected.timeMillis, expected.outcome});
        assertThat(Arrays.copyOfRange(record.bytes, record.payloadOffset, record.payloadOffset + record.payloadLength))
                .isEqualTo(expected.payload);
    }

    private void decide(Entry entry) {
        int outcome = entry.position % 3 == 0
                ? Outcome.encodeLegFailure(
                        2 + (int) entry.position % (Outcome.MAX_CODE - 1),
                        (int) entry.position * 37 % (Outcome.MAX_INDEX + 1))
                : Outcome.COMMITTED;
        entry.outcome = entry.original == null ? outcome : Outcome.markDuplicate(outcome);
        if (entry.original != null) {
            history.setOriginalAt(entry.position, entry.original.position, entry.original.timeMillis);
        }
        history.setOutcomeAt(entry.position, entry.outcome);
    }
}
