package com.hexmoor.server.messages;

import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.BitSet;
import java.util.List;

/** What a gateway asks of one replica. Answers use the client protocol's encoding. */
public sealed interface Query {
    /** The position that the replica must reach before it answers. */
    long position();

    /** Whether the client has named the replica's node. */
    default boolean namesNode() {
        return false;
    }

    /** The operation that claimed an id, as of position or later. */
    record Lookup(long position, long principal, long idHigh, long idLow) implements Query {}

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
    }

    /** The first accounts in ranges, which ascend and do not overlap, at exactly position. */
    record Accounts(long position, List<ScopeRange> ranges, int limit, boolean namesNode) implements Query {}

    /** The ledger's totals at exactly position. */
    record Totals(long position, boolean namesNode) implements Query {}

    /**
     * The ledger's last position, at most position, whose time is at most timeMillis. If the ledger has an operation at
     * probedPosition, the answer is that instead; 0 means none.
     */
    record PositionAt(long position, long timeMillis, long probedPosition) implements Query {}

    /**
     * For a sequencer: the log's last position, at most position, whose time is at most timeMillis. minPosition is the last such
     * position outside lostLedgers.
     */
    record LogPositionAt(long position, long timeMillis, long minPosition, BitSet lostLedgers) implements Query {}

    /**
     * The operations from fromPosition through position whose first participant is this ledger, so that each is sent
     * by one ledger only. The answer's position says how far it is complete, which is at least fromPosition. It
     * ends with the record that reaches maxPartBytes.
     */
    record Log(long position, long fromPosition, int maxPartBytes) implements Query {
        public static final int MAX_PART_BYTES = 4 << 20;
    }

    /**
     * The records of the committed holds among holdPositions, which ascend and end at position. The answer also has an undecided record without
     * a payload for each position that the replica has not read. The extent selects those that it reads: ALL, which only gateways of release 3.0.0
     * send; LOCAL, the decided ones on its disk; or ONE_BLOCK, the decided ones in the block of the highest such position, for which it waits.
     */
    record HoldRecords(long position, List<Long> holdPositions, Extent extent) implements Query {}

    /** The account's first parts in the holds after afterPosition that are open at exactly position. */
    record AccountHolds(long position, long account, long afterPosition, int limit) implements Query {}

    /**
     * The parts of one replica's open holds with deadlines in (afterMicros, timeMicros]. It is a hint. cursor is 0, or the position of the previous page's reply.
     */
    record DueHolds(long afterMicros, long timeMicros, int cursor, int limit) implements Query {
        @Override
        public long position() {
            return 0;
        }

        @Override
        public boolean namesNode() {
            return true;
        }
    }

    /**
     * The decided operations from position through at most lastPosition that change an account in ranges or have one of
     * resolverKeys, without duplicates. The answer's position says how far it is complete. It ends with the record that reaches maxPartBytes.
     */
    record Events(long position, long lastPosition, List<ScopeRange> ranges, List<Long> resolverKeys, int maxPartBytes)
            implements Query {
        /** Returns whether a gateway follows the end of the ledger with this query, for all of its readers. */
        public boolean isFeed() {
            return lastPosition == Long.MAX_VALUE;
        }
    }
}
