package com.hexmoor.server.cluster.tokens;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * An immutable directory of every principal that has ever had a token. A name keeps its number forever: records store the number, and
 * a returning principal's retries must find their originals.
 *
 * @param byteCount the encoded size of the names
 */
record Principals(
        CopyOnWriteMap<Long, String> namesByNumber,
        CopyOnWriteMap<String, Long> numbersByName,
        int count,
        long byteCount) {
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
                names.stream().mapToLong(name -> name.length() + 1).sum());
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
                        byteCount + name.length() + 1);
    }

    List<String> listNames() {
        return LongStream.range(0, count)
                .mapToObj(number -> Objects.requireNonNull(namesByNumber.get(number)))
                .toList();
    }
}
