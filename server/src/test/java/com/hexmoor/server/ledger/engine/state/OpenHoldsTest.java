package com.hexmoor.server.ledger.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.HoldChange;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenHoldsTest {
    private record Part(long account, HoldChange change) {}

    /** Some resolutions precede their holds, and positions arrive out of order. The larger ranges give accounts equal tags. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 300, 30_000})
    void tableEqualsAListOfTheUnresolvedChanges(int accountCount) {
        var random = new SplittableRandom(accountCount);
        var holds = new OpenHolds();
        var expected = new ArrayList<Part>();
        for (int step = 1; step <= 20_000; step++) {
            if (expected.isEmpty() || random.nextInt(100) < (step < 15_000 ? 70 : 10)) {
                var change = new HoldChange(
                        1 + (step ^ 21), 1 + random.nextLong(100_000), step, random.nextInt(10) > 0, step % 3);
                expected.add(new Part(random.nextLong(accountCount), change));
                holds.applyChange(expected.getLast().account, change);
            } else {
                Part part = expected.remove(random.nextInt(expected.size()));
                HoldChange change = part.change;
                holds.applyChange(
                        part.account,
                        new HoldChange(
                                change.holdPosition(), change.untilMicros(), change.netAmount(), !change.opens(), 7));
            }
            if (step % 200 == 0) {
                checkReads(
                        holds,
                        expected.stream().filter(part -> part.change.opens()).toList(),
                        random);
            }
            if (step % 7000 == 0) {
                var bytes = new ByteWriter();
                holds.encode(bytes);
                holds = new OpenHolds();
                holds.decode(new ByteReader(bytes.toByteArray()));
            }
        }
        assertThat(holds.getHash())
                .isEqualTo(expected.stream()
                        .mapToLong(part -> part.change.computeHash(part.account))
                        .sum());
    }

    @Test
    void alteredPartIsNotEncoded() throws ReflectiveOperationException {
        var holds = new OpenHolds();
        holds.applyChange(1, new HoldChange(5, 1000, 100, true, 0));
        Field field = OpenHolds.class.getDeclaredField("parts");
        field.setAccessible(true);
        var parts = (HoldParts) field.get(holds);
        parts.removePart(parts.findPart(1, 5));
        parts.addPart(1, new HoldChange(5, 1000, 101, true, 0));

        assertThatThrownBy(() -> holds.encode(new ByteWriter())).isInstanceOf(CorruptDataException.class);
    }

    private static void checkReads(OpenHolds holds, List<Part> open, SplittableRandom random) {
        Part sample = open.get(random.nextInt(open.size()));
        long afterPosition = random.nextLong(sample.change.holdPosition() + 1);
        assertThat(holds.listAccountHolds(sample.account, afterPosition, 20))
                .isEqualTo(open.stream()
                        .filter(part -> part.account == sample.account && part.change.holdPosition() > afterPosition)
                        .map(Part::change)
                        .sorted(Comparator.comparingLong(HoldChange::holdPosition))
                        .limit(20)
                        .toList());
        assertThat(holds.createStatus(1 << 30).firstDeadlineMicros())
                .isEqualTo(open.stream()
                        .mapToLong(part -> part.change.untilMicros())
                        .min()
                        .orElseThrow());
        assertThat(holds.estimateBytes(1))
                .isEqualTo(128
                        * open.stream()
                                .filter(part -> part.change.principal() == 1)
                                .count());

        long timeMicros = random.nextLong(2000);
        var due = new ArrayList<HoldChange>();
        int cursor = 0;
        do {
            OpenHolds.DuePage page = holds.listDueParts(Long.MIN_VALUE, timeMicros, cursor, 7);
            due.addAll(page.parts());
            cursor = page.nextCursor();
        } while (cursor != 0);
        assertThat(due)
                .containsExactlyInAnyOrderElementsOf(open.stream()
                        .map(Part::change)
                        .filter(change -> change.untilMicros() <= timeMicros)
                        .toList());
    }
}
