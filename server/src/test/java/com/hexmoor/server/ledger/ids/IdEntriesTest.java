package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdEntriesTest {
    private static final Comparator<Entry> KEY_AND_VALUE_ORDER =
            Comparator.comparingLong(Entry::key).thenComparingLong(Entry::value);

    private record Entry(long key, long value) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 100, 50_000})
    void sortsUniformKeysByKeyAndValue(int entryCount) {
        var random = new Random(entryCount);
        long fromKey = IdSource.KEY_LIMIT / 3;
        long toKey = fromKey + IdSource.KEY_LIMIT / 5;
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < entryCount; index++) {
            long key = index % 10 == 9 ? entries.get(random.nextInt(index)).key : random.nextLong(fromKey, toKey);
            entries.add(new Entry(key, random.nextLong(1L << 57)));
        }

        assertThat(sortEntries(entries, fromKey, toKey))
                .isEqualTo(entries.stream().sorted(KEY_AND_VALUE_ORDER).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8, 30})
    void sortsClusteredKeysAndKeepsEveryEntry(int keyBits) {
        var random = new Random(keyBits);
        List<Entry> entries = Stream.generate(
                        () -> new Entry(random.nextLong(1L << keyBits), random.nextLong(1L << 57)))
                .limit(20_000)
                .toList();

        List<Entry> sorted = sortEntries(entries, 0, IdSource.KEY_LIMIT);

        assertThat(sorted).isSortedAccordingTo(Comparator.comparingLong(Entry::key));
        assertThat(Set.copyOf(sorted)).hasSameSizeAs(sorted).isEqualTo(Set.copyOf(entries));
    }

    private static List<Entry> sortEntries(List<Entry> unsorted, long fromKey, long toKey) {
        var entries = new IdEntries();
        entries.ensureSpace(unsorted.size());
        for (Entry entry : unsorted) {
            entries.keys[entries.count] = entry.key;
            entries.values[entries.count++] = entry.value;
        }
        entries.sort(0, fromKey, toKey);
        return IntStream.range(0, entries.count)
                .mapToObj(index -> new Entry(entries.keys[index], entries.values[index]))
                .toList();
    }
}
