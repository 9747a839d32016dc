package com.hexmoor.server.messages;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the fuzz tests of the decoders share. */
public final class Fuzzing {
    private Fuzzing() {}

    /** Runs decoder on input. It may reject input only with a {@link MalformedDataException} that names the cause. */
    public static void checkDecoder(byte[] input, Consumer<ByteReader> decoder) {
        try {
            decoder.accept(new ByteReader(input == null ? new byte[0] : input));
        } catch (MalformedDataException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    /** Returns what encoder writes, and its truncations and one-byte changes, as the inputs that CI replays. */
    public static Stream<byte[]> listVariants(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        byte[] valid = out.toByteArray();
        var random = new SplittableRandom(1);
        var variants = new ArrayList<>(List.of(valid));
        for (int round = 0; round < 4; round++) {
            byte[] changed = valid.clone();
            changed[random.nextInt(valid.length)] = (byte) random.nextInt();
            variants.add(changed);
            variants.add(Arrays.copyOf(valid, random.nextInt(valid.length)));
        }
        return variants.stream();
    }
}
