package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ScopeRange;
import java.util.BitSet;
import java.util.List;

/**
 * What a gateway asks of one replica. Answers use the client protocol's encoding.
 *
 * <pre>
 * QUERY:       varint ledger, varint request id, varint timeout in milliseconds, varint principal, kind byte, the
 *              fields in order; or nothing after the request id, which cancels that query
 * QUERY_REPLY: varint request id, then a Reply; or no Reply, which says that the replica is computing the answer
 * </pre>
 */
public sealed interface Query {
    /** The position that the replica must reach before it answers. */
    long position();

    /** Whether the client has named the replica's node. */
    default boolean namesNode() {
        return false;
    }

    void encode(ByteWriter out);

    static Query decode(ByteReader in) {
        int kind = in.readByte();
        long position = in.readVarint();
        return switch (kind) {
            case Lookup.KIND -> new Lookup(position, in.readVarint(), in.readLong(), in.readLong());
            case Statement.KIND ->
                new Statement(
                        position,
                        in.readVarint(),
                        in.readSignedVarint(),
                        in.readSignedVarint(),
                        StatementCursor.decode(in),
                        in.readVarintAsInt(),
                        in.readVarint());
            case Accounts.KIND ->
                new Accounts(position, ScopeRange.decodeList(in), in.readVarintAsInt(), in.readBoolean());
            case Totals.KIND -> new Totals(position, in.readBoolean());
            case PositionAt.KIND -> new PositionAt(position, in.readSignedVarint(), in.readVarint());
            case LogPositionAt.KIND ->
                new LogPositionAt(
                        position, in.readSignedVarint(), in.readVarint(), BitSet.valueOf(in.readSizedBytes()));
            case Log.KIND -> new Log(position, in.readVarint(), in.readVarintAsInt());
            default -> throw new MalformedDataException("unknown query kind=" + kind);
        };
    }

    /** The operation that claimed an id, as of position or later. */
    record Lookup(long position, long principal, long idHigh, long idLow) implements Query {
        private static final int KIND = 1;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position).writeVarint(principal);
            out.writeLong(idHigh).writeLong(idLow);
        }
    }

    /**
     * An account's entries after cursor with times in [fromTimeMillis, toTimeMillis), as of position or later. Unless endPosition is 0,
     * the page ends with a cursor at that position or before.
     */
    record Statement(
            long position,
            long account,
            long fromTimeMillis,
            long toTimeMillis,
            StatementCursor cursor,
            int limit,
            long endPosition)
            implements Query {
        private static final int KIND = 2;

        public Statement(
                long position,
                long account,
                long fromTimeMillis,
                long toTimeMillis,
                StatementCursor cursor,
                int limit) {
            this(position, account, fromTimeMillis, toTimeMillis, cursor, limit, 0);
        }

        /** Returns the lower of otherPosition and the position at which the page must end. */
        public long clampPosition(long otherPosition) {
            return endPosition == 0 ? otherPosition : Math.min(otherPosition, endPosition);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position).writeVarint(account);
            out.writeSignedVarint(fromTimeMillis).writeSignedVarint(toTimeMillis);
            cursor.encode(out);
            out.writeVarint(limit).writeVarint(endPosition);
        }
    }

    /** The first accounts in ranges, which ascend and do not overlap, at exactly position. */
    record Accounts(long position, List<ScopeRange> ranges, int limit, boolean namesNode) implements Query {
        private static final int KIND = 3;

        @Override
        public void encode(ByteWriter out) {
            ScopeRange.encodeList(ranges, out.writeByte(KIND).writeVarint(position));
            out.writeVarint(limit).writeBoolean(namesNode);
        }
    }

    /** The ledger's totals at exactly position. */
    record Totals(long position, boolean namesNode) implements Query {
        private static final int KIND = 4;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position).writeBoolean(namesNode);
        }
    }

    /**
     * The ledger's last position, at most position, whose time is at most timeMillis. If the ledger has an operation at
     * probedPosition, the answer is that instead; 0 means none.
     */
    record PositionAt(long position, long timeMillis, long probedPosition) implements Query {
        private static final int KIND = 6;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND)
                    .writeVarint(position)
                    .writeSignedVarint(timeMillis)
                    .writeVarint(probedPosition);
        }
    }

    /**
     * For a sequencer: the log's last position, at most position, whose time is at most timeMillis. minPosition is the last such
     * position outside lostLedgers.
     */
    record LogPositionAt(long position, long timeMillis, long minPosition, BitSet lostLedgers) implements Query {

        private static final int KIND = 7;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position).writeSignedVarint(timeMillis);
            out.writeVarint(minPosition).writeSizedBytes(lostLedgers.toByteArray());
        }
    }

    /**
     * The operations from fromPosition through position whose first participant is this ledger, so that each is sent
     * by one ledger only. The answer's position says how far it is complete, which is at least fromPosition. It
     * ends with the record that reaches maxPartBytes.
     */
    record Log(long position, long fromPosition, int maxPartBytes) implements Query {
        public static final int MAX_PART_BYTES = 4 << 20;

        private static final int KIND = 5;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position).writeVarint(fromPosition).writeVarint(maxPartBytes);
        }
    }
}
