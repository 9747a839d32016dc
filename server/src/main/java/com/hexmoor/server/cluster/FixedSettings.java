package com.hexmoor.server.cluster;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The effective values of the settings that shape stored data. They are the same on every node, and never change. */
public record FixedSettings(long segmentBytes, long idPartitionPositions, int hashRangeBits) {
    private static final List<String> NAMES =
            List.of("history_segment_bytes", "id_partition_positions", "hash_range_bits");

    public static FixedSettings of(Settings settings) {
        return new FixedSettings(
                Long.highestOneBit(Math.clamp(settings.get(SettingKeys.HISTORY_SEGMENT_BYTES), 4096, 1 << 30)),
                settings.get(SettingKeys.ID_PARTITION_POSITIONS),
                settings.get(SettingKeys.HASH_RANGE_BITS));
    }

    /** Returns target with source's values of these settings, and of those that a restore writes. */
    public static Settings copyValues(Settings source, Settings target) {
        var values = new TreeMap<>(target.values());
        Stream.concat(NAMES.stream(), Stream.of("hash_secret", "restored_position"))
                .forEach(name -> values.compute(name, (_, _) -> source.values().get(name)));
        return new Settings(values);
    }

    /** Describes the first value that differs from expected, or returns null. */
    public @Nullable String findDifference(FixedSettings expected) {
        List<Long> actualValues = listValues();
        List<Long> expectedValues = expected.listValues();
        return IntStream.range(0, NAMES.size())
                .filter(index -> !actualValues.get(index).equals(expectedValues.get(index)))
                .mapToObj(index -> "%s=%d instead of %d"
                        .formatted(NAMES.get(index), actualValues.get(index), expectedValues.get(index)))
                .findFirst()
                .orElse(null);
    }

    public ByteWriter encode(ByteWriter out) {
        listValues().forEach(out::writeVarint);
        return out;
    }

    public static FixedSettings decode(ByteReader in) {
        return new FixedSettings(in.readVarint(), in.readVarint(), in.readVarintAsInt());
    }

    private List<Long> listValues() {
        return List.of(segmentBytes, idPartitionPositions, (long) hashRangeBits);
    }
}
