package com.hexmoor.server.cluster.tokens;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The member_admin tokens through which a token was created. Each rotation adds one, so beyond MAX_COUNT the oldest revoked ones are dropped.
 * The root, which an admin created, and every valid one stay.
 *
 * @param encodedIds the ascending ids from the root to the creator, as varint differences; empty if an admin created the token itself
 * @param lastDroppedId the highest dropped id, or 0
 */
public record Ancestors(ByteString encodedIds, long lastDroppedId) {
    public static final Ancestors NONE = new Ancestors(ByteString.EMPTY, 0);

    /** It exceeds {@link TokenLimits#MAX_MEMBER_TOKEN_COUNT}, which bounds the valid ones. */
    public static final int MAX_COUNT = 128;

    private static final int FIXED_BYTES = 16;

    /** Returns the ancestors of a token that the member_admin token creator creates. isValid tests a token's id. */
    public static Ancestors createForChild(Token creator, LongPredicate isValid) {
        List<Long> ids = creator.ancestors().decodeIds();
        long lastDroppedId = creator.ancestors().lastDroppedId;
        for (int index = 1; index < ids.size() && ids.size() >= MAX_COUNT; index++) {
            if (!isValid.test(ids.get(index))) {
                lastDroppedId = Math.max(lastDroppedId, ids.remove(index));
            }
        }
        ids.add(creator.id());
        return create(ids, lastDroppedId);
    }

    static Ancestors create(List<Long> ids, long lastDroppedId) {
        var out = new ByteWriter();
        long previousId = 0;
        for (long id : ids) {
            out.writeVarint(id - previousId);
            previousId = id;
        }
        return new Ancestors(ByteString.copyFrom(out.toByteArray()), lastDroppedId);
    }

    public boolean containsId(long id) {
        return !isEmpty() && decodeIds().contains(id);
    }

    /** Returns whether the revoked token with id could be one of the dropped ancestors. */
    public boolean mayHaveDropped(long id) {
        return id <= lastDroppedId && id > getRootId() && !containsId(id);
    }

    /** Returns 0 if there are no ancestors. */
    public long getRootId() {
        return isEmpty() ? 0 : new ByteReader(encodedIds.toByteArray()).readVarint();
    }

    /** Returns what a revoked token keeps, whose bytes no limit counts. */
    public Ancestors retainRoot() {
        return isEmpty() ? NONE : create(List.of(getRootId()), 0);
    }

    boolean isEmpty() {
        return encodedIds.isEmpty();
    }

    int countBytes() {
        return isEmpty() ? 0 : FIXED_BYTES + encodedIds.size();
    }

    void encode(ByteWriter out) {
        out.writeSizedBytes(encodedIds.toByteArray());
        out.writeVarint(lastDroppedId);
    }

    static Ancestors decode(ByteReader in) {
        return new Ancestors(ByteString.copyFrom(in.readSizedBytes()), in.readVarint());
    }

    private List<Long> decodeIds() {
        var ids = new ArrayList<Long>();
        long id = 0;
        for (var in = new ByteReader(encodedIds.toByteArray()); in.hasRemaining(); ) {
            id += in.readVarint();
            ids.add(id);
        }
        return ids;
    }
}
