package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.effect.Effects;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The body of a {@link ReplyFrame}: a kind byte, then the fields in order. */
public sealed interface Reply {
    void encode(ByteWriter out);

    /**
     * Returns the highest position of the log that this reply reflects, or 0 if it reflects none. The gateway's history mark and a
     * client's highest position both follow it, so it has no default.
     */
    long position();

    static Reply decode(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case Failure.KIND -> Failure.decodeBody(in);
            case Position.KIND -> new Position(in.readVarint());
            case Balances.KIND ->
                new Balances(in.readVarint(), AccountLists.decodeHolds(AccountLists.decodeRows(in), in));
            case Records.KIND -> new Records(in.readVarint(), Lists.decode(in, in::readString), RecordPage.decode(in));
            case Statement.KIND -> Statement.decodeBody(in);
            case Accounts.KIND -> Accounts.decodeBody(in);
            case Totals.KIND -> new Totals(in.readVarint(), Lists.decode(in, () -> LedgerTotal.decode(in)));
            case Nodes.KIND -> new Nodes(Lists.decode(in, () -> NodeInfo.decode(in)));
            case CreatedToken.KIND -> CreatedToken.decodeBody(in);
            case Tokens.KIND -> Tokens.decodeBody(in);
            case Events.KIND -> Events.decodeBody(in);
            case Approval.KIND -> new Approval(in.readString());
            case Resolutions.KIND ->
                new Resolutions(in.readVarint(), Lists.decode(in, () -> ResolutionAnswer.decode(in)));
            case Hold.KIND -> new Hold(in.readVarint(), HoldDetails.decode(in));
            case Holds.KIND ->
                new Holds(in.readVarint(), Lists.decode(in, () -> HoldPart.decode(in)), in.readBoolean());
            case CurrentLayout.KIND -> new CurrentLayout(in.readSizedBytes());
            default -> throw new MalformedDataException("unknown reply kind=" + kind);
        };
    }

    /** A request's error, or in a GOODBYE frame the reason for closing the connection. */
    record Failure(ErrorCode code, String message) implements Reply {
        /** A stopping gateway refuses everything with this, and a client should use another. */
        public static final Failure SHUTTING_DOWN = new Failure(ErrorCode.OVERLOADED, "the gateway is shutting down");

        private static final int KIND = 0;

        @Override
        public void encode(ByteWriter out) {
            encodeBody(out.writeByte(KIND));
        }

        public void encodeBody(ByteWriter out) {
            out.writeByte(code.getWireValue()).writeString(message);
        }

        @Override
        public long position() {
            return 0;
        }

        public static Failure decodeBody(ByteReader in) {
            return new Failure(ErrorCode.decode(in), in.readString());
        }
    }

    /** A position of the log. */
    record Position(long position) implements Reply {
        private static final int KIND = 1;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
        }
    }

    /** The requested accounts, in the request's order. */
    record Balances(long position, List<AccountRecord> accounts) implements Reply {
        private static final int KIND = 2;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
            AccountLists.encodeRows(accounts, out);
            AccountLists.encodeHolds(accounts, out);
        }
    }

    /**
     * Operations with their outcomes.
     *
     * @param position the position that the read reflects; for the published order, the end of the log as last seen
     * @param principals names by principal number; a name that the page does not use may be empty
     */
    record Records(long position, List<String> principals, RecordPage page) implements Reply {
        private static final int KIND = 3;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
            Lists.encode(principals, out, out::writeString);
            page.encode(out);
        }
    }

    /**
     * A page of events.
     *
     * @param principals the names of the principal numbers in page, which are valid for this page only
     * @param redactedIndexes the records of page that have only the fields and legs that the token may see, and no rejection code
     * @param isCaughtUp whether nextCursor has passed every position that was committed when the request arrived
     * @param unavailableLedgers the requested ledgers that the gateway cannot read further
     * @param position the highest position that nextCursor has passed; gateways of release 3.0.0 omit it
     */
    record Events(
            List<String> principals,
            RecordPage page,
            BitSet redactedIndexes,
            String nextCursor,
            boolean isCaughtUp,
            List<Integer> unavailableLedgers,
            long position)
            implements Reply {
        private static final int KIND = 60;

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(principals, out.writeByte(KIND), out::writeString);
            page.encode(out);
            out.writeSizedBytes(redactedIndexes.toByteArray())
                    .writeString(nextCursor)
                    .writeBoolean(isCaughtUp);
            Lists.encode(unavailableLedgers, out, ledger -> out.writeVarint(ledger));
            out.writeVarint(position);
        }

        private static Events decodeBody(ByteReader in) {
            return new Events(
                    Lists.decode(in, in::readString),
                    RecordPage.decode(in),
                    BitSet.valueOf(in.readSizedBytes()),
                    in.readString(),
                    in.readBoolean(),
                    Lists.decode(in, in::readVarintAsInt),
                    in.hasRemaining() ? in.readVarint() : 0);
        }
    }

    /**
     * A page of an account's entries. nextCursor is empty after the last page; an earlier page may have no entries. The payers
     * are last, where clients of earlier releases ignore them.
     */
    record Statement(long position, List<Entry> entries, String nextCursor) implements Reply {
        private static final int KIND = 4;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
            Lists.encode(entries, out, entry -> entry.encode(out));
            out.writeString(nextCursor);
            entries.forEach(entry -> out.writeSignedVarint(entry.payer()));
        }

        private static Statement decodeBody(ByteReader in) {
            long position = in.readVarint();
            List<Entry> entries = new ArrayList<>(Lists.decode(in, () -> Entry.decode(in)));
            String nextCursor = in.readString();
            if (in.hasRemaining()) {
                entries.replaceAll(entry -> entry.withPayer(in.readSignedVarint()));
            }
            return new Statement(position, List.copyOf(entries), nextCursor);
        }
    }

    /** A page of accounts in number order. nextAccount is the next page's firstAccount, or -1 after the last page. */
    record Accounts(long position, List<AccountRecord> accounts, long nextAccount) implements Reply {
        private static final int KIND = 5;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
            AccountLists.encodeRows(accounts, out);
            AccountLists.encodeHolds(accounts, out.writeSignedVarint(nextAccount));
        }

        private static Accounts decodeBody(ByteReader in) {
            long position = in.readVarint();
            List<AccountRecord> rows = AccountLists.decodeRows(in);
            long nextAccount = in.readSignedVarint();
            return new Accounts(position, AccountLists.decodeHolds(rows, in), nextAccount);
        }
    }

    /** The requested ledgers' totals, in ledger order. */
    record Totals(long position, List<LedgerTotal> ledgers) implements Reply {
        private static final int KIND = 6;

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeVarint(position);
            Lists.encode(ledgers, out, total -> total.encode(out));
        }
    }

    /** The committed layout, which is not the proposed one if another change came first. */
    record CurrentLayout(byte[] layout) implements Reply {
        private static final int KIND = 20;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeSizedBytes(layout);
        }

        @Override
        public String toString() {
            return "CurrentLayout[length=" + layout.length + "]";
        }
    }

    /** A reply that starts with its position, and that a gateway forwards without decoding it. {@link #decode} never returns one. */
    record Encoded(ByteReader bytes) implements Reply {
        @Override
        public long position() {
            return new ByteReader()
                    .wrap(bytes.getArray(), bytes.getOffset() + 1, bytes.getRemaining() - 1)
                    .readVarint();
        }

        /** Takes the rest of in, which must stay unchanged, and decodes only a failure. */
        public static Reply wrapUnlessFailure(ByteReader in) {
            return in.getArray()[in.getOffset()] == Failure.KIND ? decode(in) : new Encoded(in);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeBytes(bytes.getArray(), bytes.getOffset(), bytes.getRemaining());
        }
    }

    /** An opaque approval, for the submitter that its terms name. */
    record Approval(String approval) implements Reply {
        private static final int KIND = 30;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(KIND).writeString(approval);
        }
    }

    /** An answer for each item, in the request's order. position is the highest of theirs. */
    record Resolutions(long position, List<ResolutionAnswer> answers) implements Reply {
        private static final int KIND = 50;

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(answers, out.writeByte(KIND).writeVarint(position), answer -> answer.encode(out));
        }
    }

    /** A hold as of position. */
    record Hold(long position, HoldDetails details) implements Reply {
        private static final int KIND = 51;

        @Override
        public void encode(ByteWriter out) {
            details.encode(out.writeByte(KIND).writeVarint(position));
        }
    }

    /** A page of the holds that are open at position. */
    record Holds(long position, List<HoldPart> parts, boolean hasMore) implements Reply {
        private static final int KIND = 52;

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(parts, out.writeByte(KIND).writeVarint(position), part -> part.encode(out));
            out.writeBoolean(hasMore);
        }
    }

    /** The cluster's nodes. */
    record Nodes(List<NodeInfo> nodes) implements Reply {
        private static final int KIND = 7;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(nodes, out.writeByte(KIND), node -> node.encode(out));
        }
    }

    /** A new token. Only its hash is stored, so secret cannot be read again. */
    record CreatedToken(TokenInfo token, String secret) implements Reply {
        private static final int KIND = 8;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public void encode(ByteWriter out) {
            token.encode(out.writeByte(KIND));
            out.writeString(secret).writeSignedVarint(token.expiresAtMillis());
        }

        private static CreatedToken decodeBody(ByteReader in) {
            TokenInfo token = TokenInfo.decode(in);
            String secret = in.readString();
            return new CreatedToken(in.hasRemaining() ? token.withExpiry(in.readSignedVarint()) : token, secret);
        }

        @Override
        public String toString() {
            return "CreatedToken[token=" + token + "]";
        }
    }

    /**
     * Tokens, without their secrets. Release 1.0.0 cannot decode the role MONITOR, so the list has READ in its place, and
     * the roles of release 2.0.0 follow it. The expiries come next, and then ledgerCount and the exact scopes, because the list has a range for
     * each ledger in place of EVERY_LEDGER. The exact roles are last.
     */
    record Tokens(List<TokenInfo> tokens, int ledgerCount) implements Reply {
        private static final int KIND = 9;

        @Override
        public long position() {
            return 0;
        }

        @Override
        public void encode(ByteWriter out) {
            Lists.encode(
                    tokens,
                    out.writeByte(KIND),
                    token -> token.withRole(
                                    token.role() == TokenRole.MONITOR
                                            ? TokenRole.READ
                                            : token.role().toReleasedRole())
                            .withScope(ScopeRange.expandLedgers(token.scope(), ledgerCount))
                            .encode(out));
            tokens.forEach(token -> out.writeByte(token.role().toReleasedRole().getWireValue()));
            tokens.forEach(token -> out.writeSignedVarint(token.expiresAtMillis()));
            out.writeVarint(ledgerCount);
            tokens.forEach(token -> ScopeRange.encodeList(token.scope(), out));
            tokens.forEach(token -> out.writeByte(token.role().getWireValue()));
        }

        static Tokens decodeBody(ByteReader in) {
            List<TokenInfo> tokens = new ArrayList<>(Lists.decode(in, () -> TokenInfo.decode(in)));
            if (in.hasRemaining()) {
                tokens.replaceAll(token -> token.withRole(TokenRole.decode(in)));
            }
            int ledgerCount = 0;
            if (in.hasRemaining()) {
                tokens.replaceAll(token -> token.withExpiry(in.readSignedVarint()));
                ledgerCount = in.readVarintAsInt();
                tokens.replaceAll(token -> token.withScope(ScopeRange.decodeList(in)));
                tokens.replaceAll(token -> token.withRole(TokenRole.decode(in)));
            }
            return new Tokens(List.copyOf(tokens), ledgerCount);
        }
    }

    /**
     * A committed transfer's net amount on one account.
     *
     * @param payer the other account from which all debits on this ledger come, or {@link Effects#NO_ACCOUNT}
     */
    record Entry(
            long position,
            long timeMillis,
            long idHigh,
            long idLow,
            Optional<String> reference,
            long amount,
            long balanceAfter,
            long payer) {
        Entry withPayer(long newPayer) {
            return new Entry(position, timeMillis, idHigh, idLow, reference, amount, balanceAfter, newPayer);
        }

        /** Writes the fields that release 1.0.0 has. */
        void encode(ByteWriter out) {
            out.writeVarint(position).writeVarint(timeMillis).writeLong(idHigh).writeLong(idLow);
            out.writeBoolean(reference.isPresent());
            reference.ifPresent(out::writeString);
            out.writeSignedVarint(amount).writeSignedVarint(balanceAfter);
        }

        static Entry decode(ByteReader in) {
            return new Entry(
                    in.readVarint(),
                    in.readVarint(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean() ? Optional.of(in.readString()) : Optional.empty(),
                    in.readSignedVarint(),
                    in.readSignedVarint(),
                    Effects.NO_ACCOUNT);
        }
    }

    /** total is the sum of a ledger's balances, and issued the sum of its opening balances. */
    record LedgerTotal(int ledger, long accountCount, BigInteger total, BigInteger issued) {
        void encode(ByteWriter out) {
            out.writeVarint(ledger).writeVarint(accountCount);
            out.writeSizedBytes(total.toByteArray()).writeSizedBytes(issued.toByteArray());
        }

        static LedgerTotal decode(ByteReader in) {
            return new LedgerTotal(in.readVarintAsInt(), in.readVarint(), decodeSum(in), decodeSum(in));
        }

        private static BigInteger decodeSum(ByteReader in) {
            byte[] bytes = in.readSizedBytes();
            if (bytes.length == 0) {
                throw new MalformedDataException("sum has length=0");
            }
            return new BigInteger(bytes);
        }
    }

    /** A node; role is in lower case, and ledgers lists its replicas. */
    record NodeInfo(String id, String role, int zone, String host, int httpPort, List<Integer> ledgers) {
        void encode(ByteWriter out) {
            out.writeString(id)
                    .writeString(role)
                    .writeVarint(zone)
                    .writeString(host)
                    .writeVarint(httpPort);
            Lists.encode(ledgers, out, ledger -> out.writeVarint(ledger));
        }

        static NodeInfo decode(ByteReader in) {
            return new NodeInfo(
                    in.readString(),
                    in.readString(),
                    in.readVarintAsInt(),
                    in.readString(),
                    in.readVarintAsInt(),
                    Lists.decode(in, in::readVarintAsInt));
        }
    }

    /** A token; an empty scope means unscoped. */
    record TokenInfo(String id, String principal, TokenRole role, List<ScopeRange> scope, long expiresAtMillis) {
        public static final long NO_EXPIRY = Long.MAX_VALUE;

        public TokenInfo(String id, String principal, TokenRole role, List<ScopeRange> scope) {
            this(id, principal, role, scope, NO_EXPIRY);
        }

        /** Writes the fields that release 1.0.0 has. */
        void encode(ByteWriter out) {
            out.writeString(id).writeString(principal).writeByte(role.getWireValue());
            ScopeRange.encodeList(scope, out);
        }

        TokenInfo withRole(TokenRole newRole) {
            return new TokenInfo(id, principal, newRole, scope, expiresAtMillis);
        }

        TokenInfo withScope(List<ScopeRange> newScope) {
            return new TokenInfo(id, principal, role, newScope, expiresAtMillis);
        }

        TokenInfo withExpiry(long newExpiresAtMillis) {
            return new TokenInfo(id, principal, role, scope, newExpiresAtMillis);
        }

        static TokenInfo decode(ByteReader in) {
            return new TokenInfo(in.readString(), in.readString(), TokenRole.decode(in), ScopeRange.decodeList(in));
        }
    }
}
