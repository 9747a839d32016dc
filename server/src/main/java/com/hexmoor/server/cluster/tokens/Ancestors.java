package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The member_admin tokens through which a token was created. Each rotation adds one, so only the first and the latest are kept.
 *
 * @param ids ascending, from the token that an admin created to the creator; empty if an admin created the token itself
 */
public record Ancestors(List<Long> ids) {
    public static final Ancestors NONE = new Ancestors(List.of());

    private static final int MAX_COUNT = 8;
    private static final int ID_BYTES = 10;

    /** Returns the ancestors of a token that the member_admin token creator creates. */
    public static Ancestors createForChild(Token creator) {
        var ids = new ArrayList<>(creator.ancestors().ids);
        if (ids.size() == MAX_COUNT) {
            ids.remove(1);
        }
        ids.add(creator.id());
        return new Ancestors(List.copyOf(ids));
    }

    /** Returns whether the member_admin token is among these, or could be one that was dropped. */
    public boolean mayContain(Token token) {
        List<Long> otherIds = token.ancestors().ids;
        return ids.contains(token.id())
                || (ids.size() == MAX_COUNT
                        && token.id() < ids.get(1)
                        && !otherIds.isEmpty()
                        && otherIds.getFirst().equals(ids.getFirst()));
    }

    boolean isEmpty() {
        return ids.isEmpty();
    }

    int countBytes() {
        return ID_BYTES * ids.size();
    }

    void encode(ByteWriter out) {
        out.writeVarint(ids.size());
        ids.forEach(out::writeVarint);
    }

    static Ancestors decode(ByteReader in) {
        return new Ancestors(
                Stream.generate(in::readVarint).limit(in.readCount()).toList());
    }
}
