package com.hexmoor.server.messages;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.schema.QueryRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class QueryFuzzTest {
    static Stream<byte[]> listQueries() {
        var cursor = new StatementCursor(5, true, -7);
        return Stream.<Consumer<ByteWriter>>of(
                        createEncoder(new Query.Lookup(9, 1, 0, 1)),
                        createEncoder(new Query.Statement(9, 1, 0, Long.MAX_VALUE, cursor, 10)),
                        createEncoder(new Query.Accounts(9, List.of(new ScopeRange(0, 1, 2)), 10, true)),
                        out -> cursor.formatText(0, 1).chars().forEach(out::writeByte))
                .flatMap(Fuzzing::listVariants);
    }

    /** The input is tried both as a gateway's query and as the text of a client's statement cursor. */
    @MethodSource("listQueries")
    @FuzzTest(maxDuration = "1m")
    void queryIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> {
            StatementCursor.parseText(new String(in.getArray(), StandardCharsets.UTF_8), 0, 1);
            QueryRequests.toQuery(SchemaMessages.parseBody(QueryRequest.parser(), in));
        });
    }

    private static Consumer<ByteWriter> createEncoder(Query query) {
        return out ->
                SchemaMessages.appendBody(QueryRequests.startRequest(query).build(), out);
    }
}
