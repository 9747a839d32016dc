package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The archived files that some replica of a ledger keeps on local disk: the segments and id files that end after
 * afterPosition, and the id files in olderIdNames.
 */
public record BackfillRange(long afterPosition, List<String> olderIdNames) {
    public static final BackfillRange EMPTY = new BackfillRange(Long.MAX_VALUE, List.of());

    public BackfillRange addRange(BackfillRange other) {
        return new BackfillRange(
                Math.min(afterPosition, other.afterPosition),
                Stream.concat(olderIdNames.stream(), other.olderIdNames.stream())
                        .distinct()
                        .toList());
    }

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(afterPosition).writeVarint(olderIdNames.size());
        olderIdNames.forEach(out::writeString);
        return out;
    }

    public static BackfillRange decode(ByteReader in) {
        long afterPosition = in.readVarint();
        int nameCount = in.readCount();
        return new BackfillRange(
                afterPosition, Stream.generate(in::readString).limit(nameCount).toList());
    }
}
