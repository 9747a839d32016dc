package com.hexmoor.server.messages;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class QueryFuzzTest {
    static Stream<byte[]> listQueries() {
        var cursor = new StatementCursor(5, true, -7);
        return Stream.<Consumer<ByteWriter>>of(
                        new Query.Lookup(9, 1, 0, 1)::encode,
                        new Query.Statement(9, 1, 0, Long.MAX_VALUE, cursor, 10)::encode,
                        new Query.Accounts(9, List.of(new ScopeRange(0, 1, 2)), 10, true)::encode,
                        out -> cursor.formatText(0, 1).chars().forEach(out::writeByte))
                .flatMap(Fuzzing::listVariants);
    }

    /** The input is tried both as a gateway's query and as the text of a client's statement cursor. */
    @MethodSource("listQueries")
    @FuzzTest(maxDuration = "1m")
    void queryIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> {
            StatementCursor.parseText(new String(in.getArray(), StandardCharsets.UTF_8), 0, 1);
            Query.decode(in);
        });
    }
}
