package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Encodes a list as a varint count and then its elements. */
final class Lists {
    private Lists() {}

    static <T> void encode(List<T> elements, ByteWriter out, Consumer<T> encodeElement) {
        out.writeVarint(elements.size());
        elements.forEach(encodeElement);
    }

    static <T> List<T> decode(ByteReader in, Supplier<T> decodeElement) {
        return decode(in, Integer.MAX_VALUE, decodeElement);
    }

    static <T> List<T> decode(ByteReader in, int maxCount, Supplier<T> decodeElement) {
        int count = in.readCount();
        if (count > maxCount) {
            throw new MalformedDataException("list has count=" + count + " elements, above the limit of " + maxCount);
        }
        var elements = new ArrayList<T>(count);
        for (int index = 0; index < count; index++) {
            elements.add(decodeElement.get());
        }
        return Collections.unmodifiableList(elements);
    }
}
