package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.model.TransferId;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws a run's way of choosing ids, and id index limits so small that it seals, evicts and archives. */
final class IdGenerator {
    private static final long SALT = 53L << 40;

    private enum Scheme {
        /** Counters and random ids in equal shares. */
        MIXED,
        COUNTER,
        PREFIXED,
        UUID7,
        /** UUIDv7, of which a third are UUIDv4 instead. */
        UUID7_AND_UUID4
    }

    /** A separate source, so that a seed's other draws do not depend on the ids. */
    private final RandomChoices random;

    private final Scheme scheme;
    private final int prefixCount;
    private final double lateRate;
    private final double outlierRate;
    private long idCount;

    IdGenerator(long seed) {
        random = new RandomChoices(new SplittableRandom(seed ^ SALT).split());
        scheme = Scheme.values()[random.drawInt(0, Scheme.values().length - 1)];
        prefixCount = random.drawInt(2, 8);
        lateRate = random.drawRate(0.1);
        outlierRate = random.drawRate(0.05);
    }

    static void drawSettings(long seed, Map<String, String> settings) {
        var random = new RandomChoices(new SplittableRandom(~seed ^ SALT).split());
        settings.put("id_partition_positions", Long.toString(random.drawLogUniform(32, 512)));
        settings.put("id_interval_limit", Long.toString(random.drawLogUniform(8, 256)));
        if (random.drawChance(0.4)) {
            settings.put("id_memory_percent", "1");
        }
        if (random.drawChance(0.5)) {
            settings.put("gateway_lookup_retries", Integer.toString(random.drawInt(0, 2)));
        }
    }

    /** Returns an id that is almost certainly new. */
    TransferId createId(TransferId mixedId) {
        // Odd numbers are skipped, and left for late arrivals.
        long number = random.drawChance(lateRate) ? 2 * random.source().nextLong(idCount + 1) + 1 : 2 * idCount++;
        long firstBits = random.source().nextLong();
        long secondBits = random.source().nextLong();
        if (random.drawChance(outlierRate)) {
            return new TransferId(firstBits, secondBits);
        }
        // The low bits keep two late arrivals of one number distinct.
        long counter = number << 32 | firstBits >>> 32;
        return switch (scheme) {
            case MIXED -> mixedId;
            case COUNTER -> new TransferId(0, counter);
            case PREFIXED -> new TransferId((long) random.drawInt(1, prefixCount) << 61, counter);
            case UUID7 -> TransferId.ofTime(number / 4, firstBits, secondBits);
            case UUID7_AND_UUID4 ->
                random.drawChance(1 / 3.0)
                        ? new TransferId((firstBits & ~0xF000L) | 0x4000, Long.MIN_VALUE | secondBits >>> 2)
                        : TransferId.ofTime(number, firstBits, secondBits);
        };
    }
}
