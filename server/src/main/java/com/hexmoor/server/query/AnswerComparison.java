package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import java.util.zip.CRC32C;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The answers of different replicas to a query for which all correct ones send the same bytes. */
final class AnswerComparison {
    private final LongHashSet checksums = new LongHashSet();
    private @Nullable Reply onlyAnswer;

    /** Returns whether another replica has sent the same answer. */
    boolean addAnswer(Reply answer) {
        var encoded = new ByteWriter();
        answer.encode(encoded);
        var checksum = new CRC32C();
        checksum.update(encoded.getArray(), 0, encoded.getLength());
        onlyAnswer = checksums.isEmpty() ? answer : null;
        return !checksums.add(checksum.getValue());
    }

    /** Returns null unless exactly one replica has answered. */
    @Nullable
    Reply getOnlyAnswer() {
        return onlyAnswer;
    }

    boolean hasDifferentAnswers() {
        return checksums.size() > 1;
    }
}
