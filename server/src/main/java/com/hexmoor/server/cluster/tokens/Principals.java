package com.hexmoor.server.cluster.tokens;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An immutable directory of every principal that has ever had a token. A name keeps its number forever: records store the number, and
 * a returning principal's retries must find their originals.
 *
 * @param encodedNames in the order of their numbers
 */
record Principals(
        CopyOnWriteMap<Long, String> namesByNumber,
        CopyOnWriteMap<String, Long> numbersByName,
        int count,
        ByteString encodedNames) {
    static Principals copyOf(List<String> names) {
        Map<Long, String> namesByNumber = new HashMap<>();
        Map<String, Long> numbersByName = new HashMap<>();
        for (int number = 0; number < names.size(); number++) {
            namesByNumber.put((long) number, names.get(number));
            numbersByName.put(names.get(number), (long) number);
        }
        return new Principals(
                CopyOnWriteMap.copyOf(namesByNumber),
                CopyOnWriteMap.copyOf(numbersByName),
                names.size(),
                encodeNames(names));
    }

    long findNumber(String name) {
        return Objects.requireNonNullElse(numbersByName.get(name), TokenTable.UNKNOWN_PRINCIPAL);
    }

    Principals addIfAbsent(String name) {
        return numbersByName.get(name) != null
                ? this
                : new Principals(
                        namesByNumber.withValue((long) count, name),
                        numbersByName.withValue(name, (long) count),
                        count + 1,
                        encodedNames.concat(encodeNames(List.of(name))));
    }

    private static ByteString encodeNames(List<String> names) {
        var out = new ByteWriter();
        names.forEach(out::writeString);
        return ByteString.copyFrom(out.getArray(), 0, out.getLength());
    }
}
