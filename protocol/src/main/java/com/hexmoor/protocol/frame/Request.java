package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * The body of a {@link RequestFrame}: a kind byte, then the fields in order. Any request may get a {@link
 * Reply.Failure}.
 */
public sealed interface Request {
    /** As a position or minPosition: the sequencer's confirmed commit position, which makes the read linearizable. */
    long LATEST = -1;

    /** As a ledger in {@link ReadTotals}. */
    int ALL_LEDGERS = -1;

    void encode(ByteWriter out);

    static Request decode(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case ReadPosition.KIND -> new ReadPosition();
            case ReadBalances.KIND ->
                new ReadBalances(
                        in.readSignedVarint(),
                        Lists.decode(
                                in,
                                FrameLimits.MAX_ITEMS,
                                () -> new AccountKey(in.readVarintAsInt(), in.readVarint())));
            case LookupTransfer.KIND ->
                new LookupTransfer(
                        in.readSignedVarint(), in.readVarintAsInt(), in.readLong(), in.readLong(), in.readString());
            case ReadStatement.KIND ->
                new ReadStatement(
                        in.readSignedVarint(),
                        in.readVarintAsInt(),
                        in.readVarint(),
                        in.readSignedVarint(),
                        in.readSignedVarint(),
                        in.readString(),
                        in.readVarintAsInt());
            case ListAccounts.KIND ->
                new ListAccounts(
                        in.readSignedVarint(),
                        in.readVarintAsInt(),
                        in.readVarint(),
                        in.readVarintAsInt(),
                        in.readString());
            case ReadTotals.KIND -> new ReadTotals(in.readSignedVarint(), (int) in.readSignedVarint(), in.readString());
            case FindPosition.KIND -> new FindPosition(in.readSignedVarint());
            case ReadLog.KIND -> new ReadLog(in.readVarint(), in.readVarintAsInt());
            case ReadEvents.KIND ->
                new ReadEvents(
                        in.readString(),
                        in.readVarint(),
                        Lists.decode(in, FrameLimits.MAX_ITEMS, in::readVarintAsInt),
                        in.readVarintAsInt(),
                        in.readVarintAsInt());
            case CheckHistory.KIND -> new CheckHistory(HistoryMark.decode(in));
            case ListNodes.KIND -> new ListNodes();
            case CreateToken.KIND -> new CreateToken(in.readString(), TokenRole.decode(in), ScopeRange.decodeList(in));
            case CreateToken.EXPIRING_KIND ->
                new CreateToken(
                        in.readString(), TokenRole.decode(in), ScopeRange.decodeList(in), in.readSignedVarint());
            case ListTokens.KIND ->
                in.hasRemaining()
                        ? new ListTokens(in.readString(), in.readVarint(), in.readVarintAsInt())
                        : new ListTokens();
            case RevokeToken.KIND -> new RevokeToken(in.readString());
            case CreateApproval.KIND -> new CreateApproval(Terms.decode(in));
            case RotateApprovalKey.KIND -> new RotateApprovalKey();
            case ResolveHolds.KIND ->
                new ResolveHolds(Lists.decode(in, FrameLimits.MAX_RESOLUTIONS, () -> ResolutionItem.decode(in)));
            case ReadHold.KIND -> new ReadHold(in.readVarintAsInt(), in.readVarint());
            case ListHolds.KIND ->
                new ListHolds(in.readVarintAsInt(), in.readVarint(), in.readVarint(), in.readVarintAsInt());
            case ChangeLayout.KIND -> new ChangeLayout(in.readSizedBytes());
            default -> throw new MalformedDataException("unknown request kind=" + kind);
        };
    }

    /** An account. */
    record AccountKey(int ledger, long account) {}

    /** Gets a {@link Reply.Position}: the sequencer's confirmed commit position. */
    record ReadPosition() implements Request {
        private static final int KIND = 1;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND);
        }
    }

    /** Gets a {@link Reply.Position}: the last one whose time is at most timeMillis, or 0. A future time is invalid. */
    record FindPosition(long timeMillis) implements Request {
        private static final int KIND = 12;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSignedVarint(timeMillis);
        }
    }

    /** Gets {@link Reply.Balances} at one position, at least minPosition. */
    record ReadBalances(long minPosition, List<AccountKey> accounts) implements Request {
        private static final int KIND = 2;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSignedVarint(minPosition);
            Lists.encode(accounts, out, key -> out.writeVarint(key.ledger()).writeVarint(key.account()));
        }
    }

    /**
     * Gets {@link Reply.Records} with the one transfer or update that claimed the id, or NOT_FOUND.
     *
     * @param principal empty for the token's own; only an admin may name another
     */
    record LookupTransfer(long minPosition, int ledger, long idHigh, long idLow, String principal) implements Request {
        private static final int KIND = 3;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSignedVarint(minPosition).writeVarint(ledger);
            out.writeLong(idHigh).writeLong(idLow).writeString(principal);
        }
    }

    /**
     * Gets a {@link Reply.Statement}, oldest entry first, or NOT_FOUND.
     *
     * @param fromTimeMillis inclusive; 0 for no bound
     * @param toTimeMillis exclusive; Long.MAX_VALUE for no bound
     * @param cursor empty for the first page, and then the previous page's nextCursor
     */
    record ReadStatement(
            long minPosition,
            int ledger,
            long account,
            long fromTimeMillis,
            long toTimeMillis,
            String cursor,
            int limit)
            implements Request {
        private static final int KIND = 4;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND)
                    .writeSignedVarint(minPosition)
                    .writeVarint(ledger)
                    .writeVarint(account);
            out.writeSignedVarint(fromTimeMillis).writeSignedVarint(toTimeMillis);
            out.writeString(cursor).writeVarint(limit);
        }
    }

    /**
     * Gets {@link Reply.Accounts}: the accounts in the token's scope from firstAccount on, at exactly position.
     *
     * @param nodeId the node whose replica must answer, or empty for any
     */
    record ListAccounts(long position, int ledger, long firstAccount, int limit, String nodeId) implements Request {
        private static final int KIND = 5;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSignedVarint(position).writeVarint(ledger).writeVarint(firstAccount);
            out.writeVarint(limit).writeString(nodeId);
        }
    }

    /**
     * Gets {@link Reply.Totals} at exactly position.
     *
     * @param ledger a ledger or {@link #ALL_LEDGERS}
     * @param nodeId the node whose replica must answer, or empty for any
     */
    record ReadTotals(long position, int ledger, String nodeId) implements Request {
        private static final int KIND = 6;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND)
                    .writeSignedVarint(position)
                    .writeSignedVarint(ledger)
                    .writeString(nodeId);
        }
    }

    /**
     * Gets {@link Reply.Records} with consecutive positions from fromPosition (0 means 1) on. A page may be shorter
     * than limit; it is empty only if fromPosition is past the end of the log.
     */
    record ReadLog(long fromPosition, int limit) implements Request {
        private static final int KIND = 7;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(fromPosition).writeVarint(limit);
        }
    }

    /**
     * Gets {@link Reply.Events}.
     *
     * @param cursor the previous page's nextCursor, or empty to start at fromPosition
     * @param fromPosition the first position, where 0 means 1; it must be 0 with a cursor
     * @param ledgers the ledgers to read, or empty for all
     * @param waitMillis how long to wait for an event; with 0, the read first catches up with the end of the log
     */
    record ReadEvents(String cursor, long fromPosition, List<Integer> ledgers, int limit, int waitMillis)
            implements Request {
        private static final int KIND = 60;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeString(cursor).writeVarint(fromPosition);
            Lists.encode(ledgers, out, ledger -> out.writeVarint(ledger));
            out.writeVarint(limit).writeVarint(waitMillis);
        }
    }

    /** Gets a {@link Reply.Position} with the position of mark, or HISTORY_LOST. It does not affect the connection's other calls. */
    record CheckHistory(HistoryMark mark) implements Request {
        private static final int KIND = 13;

        @Override
        public void encode(ByteWriter out) {
            mark.encode(out.writeByte(KIND));
        }
    }

    /** Gets {@link Reply.Nodes}. It needs an unscoped token. */
    record ListNodes() implements Request {
        private static final int KIND = 8;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND);
        }
    }

    /** Gets {@link Reply.CreatedToken}. Token administration needs an unscoped admin token. */
    record CreateToken(String principal, TokenRole role, List<ScopeRange> scope, long expiresAtMillis)
            implements Request {
        private static final int KIND = 9;

        /** An earlier release would ignore a trailing expiry, and create a token that never ends. */
        private static final int EXPIRING_KIND = 32;

        public CreateToken(String principal, TokenRole role, List<ScopeRange> scope) {
            this(principal, role, scope, Reply.TokenInfo.NO_EXPIRY);
        }

        @Override
        public void encode(ByteWriter out) {
            boolean expires = expiresAtMillis != Reply.TokenInfo.NO_EXPIRY;
            out.writeByte(expires ? EXPIRING_KIND : KIND).writeString(principal).writeByte(role.getWireValue());
            ScopeRange.encodeList(scope, out);
            if (expires) {
                out.writeSignedVarint(expiresAtMillis);
            }
        }
    }

    /** Gets a {@link Reply.Approval}. The token must be allowed to submit the debits and conditions of terms. */
    record CreateApproval(Terms terms) implements Request {
        private static final int KIND = 30;

        @Override
        public void encode(ByteWriter out) {
            terms.encode(out.writeByte(KIND));
        }
    }

    /** Ends every approval, and gets a {@link Reply.Position} after which none is used. It needs an unscoped admin token. */
    record RotateApprovalKey() implements Request {
        private static final int KIND = 31;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND);
        }
    }

    /** Gets {@link Reply.Tokens} with the first limit valid tokens whose ids exceed afterId: those of principal, unless it is empty. */
    record ListTokens(String principal, long afterId, int limit) implements Request {
        private static final int KIND = 10;

        /** Requests every token. */
        public ListTokens() {
            this("", 0, Integer.MAX_VALUE);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND);
            if (!equals(new ListTokens())) {
                out.writeString(principal).writeVarint(afterId).writeVarint(limit);
            }
        }
    }

    /**
     * Proposes the next version of the cluster's layout, or nothing if layout is empty, and gets {@link
     * Reply.CurrentLayout}. It needs an unscoped admin token. The encoding is private to the server and its commands.
     */
    record ChangeLayout(byte[] layout) implements Request {
        private static final int KIND = 20;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSizedBytes(layout);
        }

        @Override
        public String toString() {
            return getClass().getSimpleName() + "[length=" + layout.length + "]";
        }
    }

    /** Gets {@link Reply.Tokens} with the token that was revoked, or NOT_FOUND. */
    record RevokeToken(String tokenId) implements Request {
        private static final int KIND = 11;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeString(tokenId);
        }
    }

    /** Gets {@link Reply.Resolutions}. It is not ordered with the connection's submissions, and may be sent again. */
    record ResolveHolds(List<ResolutionItem> items) implements Request {
        private static final int KIND = 50;

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(items, out.writeByte(KIND), item -> item.encode(out));
        }
    }

    /** Gets the {@link Reply.Hold} at holdPosition as of the latest position, or NOT_FOUND. */
    record ReadHold(int ledger, long holdPosition) implements Request {
        private static final int KIND = 51;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(ledger).writeVarint(holdPosition);
        }
    }

    /** Gets {@link Reply.Holds}: the account's holds after afterPosition that are open at the latest position. */
    record ListHolds(int ledger, long account, long afterPosition, int limit) implements Request {
        private static final int KIND = 52;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND)
                    .writeVarint(ledger)
                    .writeVarint(account)
                    .writeVarint(afterPosition)
                    .writeVarint(limit);
        }
    }
}
