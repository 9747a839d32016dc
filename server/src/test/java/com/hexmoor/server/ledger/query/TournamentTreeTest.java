package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PrimitiveIterator;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TournamentTreeTest {
    private static final long[] KEYS = {0, 1, 2, 1L << 62, Long.MAX_VALUE - 1, Long.MAX_VALUE};

    private record Element(long key, int inputIndex) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 8, 9, 85})
    void mergeIsAStableSort(int inputCount) {
        var random = new Random(inputCount);
        var expected = new ArrayList<Element>();
        var inputs = new ArrayList<PrimitiveIterator.OfLong>();
        for (int index = 0; index < inputCount; index++) {
            long[] keys = random.ints(random.nextInt(1, 9), 0, KEYS.length)
                    .mapToLong(keyIndex -> KEYS[keyIndex])
                    .sorted()
                    .toArray();
            for (long key : keys) {
                expected.add(new Element(key, index));
            }
            inputs.add(Arrays.stream(keys).iterator());
        }
        expected.sort(Comparator.comparingLong(Element::key));

        var tree = new TournamentTree(
                inputs.stream().mapToLong(PrimitiveIterator.OfLong::nextLong).toArray());
        var merged = new ArrayList<Element>();
        while (tree.getMinKey() != TournamentTree.EXHAUSTED) {
            merged.add(new Element(tree.getMinKey(), tree.getMinIndex()));
            PrimitiveIterator.OfLong input = inputs.get(tree.getMinIndex());
            tree.replaceMinKey(input.hasNext() ? input.nextLong() : TournamentTree.EXHAUSTED);
        }

        assertThat(merged).isEqualTo(expected);
    }
}
