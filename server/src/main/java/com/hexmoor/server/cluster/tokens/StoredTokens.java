package com.hexmoor.server.cluster.tokens;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a {@link TokenTable}: two zero bytes, both counts as varints, the checksum, the principals' names and the tokens.
 * Formats 1 to 3 start with the number of tokens and never with two zero bytes, and have no checksum.
 */
record StoredTokens(
        long creationCount, long revocationCount, long checksum, List<String> principalNames, List<Token> tokens) {
    /** The checksum of a table that has none yet. */
    static final long NO_CHECKSUM = 0;

    private static final int REVOKED = 1;
    private static final int HAS_EXPIRY = 2;
    private static final int LACKS_PRINCIPAL_NUMBER = 4;
    private static final int HAS_BINARY_HASH = 8;
    private static final int HAS_ANCESTORS = 16;
    private static final int HASH_BYTES = 32;

    static ByteString encode(
            long creationCount, long revocationCount, long checksum, Principals principals, TokenIndex index) {
        List<TokenIndex.Page> pages = index.pages()
                .streamValues()
                .sorted(Comparator.comparingLong(TokenIndex.Page::number))
                .toList();
        var out = new ByteWriter().writeByte(0).writeByte(0);
        out.writeVarint(creationCount).writeVarint(revocationCount).writeLong(checksum);
        appendBytes(principals.encodedNames(), out.writeVarint(principals.count()));
        out.writeVarint(pages.stream().mapToLong(TokenIndex.Page::tokenCount).sum()
                + index.revokedTokens().size());
        pages.forEach(page -> appendBytes(page.encoding(), out));
        index.revokedTokens().forEach(token -> encodeToken(token, principals.findNumber(token.principal()), out));
        return ByteString.copyFrom(out.getArray(), 0, out.getLength());
    }

    static ByteWriter appendBytes(ByteString bytes, ByteWriter out) {
        int offset = out.reserve(bytes.size());
        bytes.copyTo(out.getArray(), offset);
        return out;
    }

    static StoredTokens decode(ByteReader in) {
        if (!skipFormatTag(in)) {
            return decodeEarlierFormat(in);
        }
        long creationCount = in.readVarint();
        long revocationCount = in.readVarint();
        long checksum = in.readLong();
        List<String> names =
                Stream.generate(in::readString).limit(in.readCount()).toList();
        List<Token> tokens = Stream.generate(() -> decodeToken(in, names))
                .limit(in.readCount())
                .toList();
        return new StoredTokens(creationCount, revocationCount, checksum, names, tokens);
    }

    /** Reads only the start of a table of the current format. */
    static long decodeVersion(ByteReader in) {
        if (skipFormatTag(in)) {
            return in.readVarint() + in.readVarint();
        }
        StoredTokens stored = decodeEarlierFormat(in);
        return stored.creationCount + stored.revocationCount;
    }

    private static boolean skipFormatTag(ByteReader in) {
        boolean isPresent =
                in.getRemaining() >= 2 && in.getArray()[in.getOffset()] == 0 && in.getArray()[in.getOffset() + 1] == 0;
        in.skip(isPresent ? 2 : 0);
        return isPresent;
    }

    /** nameNumber is that of the token's principal, which a revoked token may lack. */
    static void encodeToken(Token token, long nameNumber, ByteWriter out) {
        byte[] binaryHash = parseHash(token.hash());
        boolean lacksNumber = token.principalNumber() == TokenTable.UNKNOWN_PRINCIPAL;
        boolean hasExpiry = token.expiresAtMillis() != Token.NO_EXPIRY;
        out.writeByte((token.revoked() ? REVOKED : 0)
                | (hasExpiry ? HAS_EXPIRY : 0)
                | (lacksNumber ? LACKS_PRINCIPAL_NUMBER : 0)
                | (binaryHash != null ? HAS_BINARY_HASH : 0)
                | (token.ancestors().isEmpty() ? 0 : HAS_ANCESTORS));
        out.writeVarint(token.id()).writeVarint(nameNumber);
        if (binaryHash != null) {
            out.writeBytes(binaryHash, 0, HASH_BYTES);
        } else {
            out.writeString(token.hash());
        }
        token.scope().encodeRuns(out.writeByte(token.role().getWireValue()));
        if (hasExpiry) {
            out.writeSignedVarint(token.expiresAtMillis());
        }
        if (!token.ancestors().isEmpty()) {
            token.ancestors().encode(out);
        }
    }

    private static Token decodeToken(ByteReader in, List<String> names) {
        int flags = in.readByte();
        long id = in.readVarint();
        int number = in.readVarintAsInt();
        if (number >= names.size()) {
            throw new MalformedDataException("token id=" + id + " has the unknown principalNumber=" + number);
        }
        return new Token(
                id,
                (flags & HAS_BINARY_HASH) != 0 ? readBinaryHash(in) : in.readString(),
                names.get(number),
                (flags & LACKS_PRINCIPAL_NUMBER) != 0 ? TokenTable.UNKNOWN_PRINCIPAL : number,
                TokenRole.decode(in),
                Scope.decodeRuns(in),
                (flags & REVOKED) != 0,
                (flags & HAS_EXPIRY) != 0 ? in.readSignedVarint() : Token.NO_EXPIRY,
                (flags & HAS_ANCESTORS) != 0 ? Ancestors.decode(in) : Ancestors.NONE);
    }

    /** Returns null unless hash is 64 lowercase hexadecimal digits. */
    private static byte @Nullable [] parseHash(String hash) {
        if (hash.length() != 2 * HASH_BYTES) {
            return null;
        }
        try {
            return hash.toLowerCase(Locale.ROOT).equals(hash) ? HexFormat.of().parseHex(hash) : null;
        } catch (IllegalArgumentException notHexadecimal) {
            return null;
        }
    }

    private static String readBinaryHash(ByteReader in) {
        int offset = in.skip(HASH_BYTES);
        return HexFormat.of().formatHex(in.getArray(), offset, offset + HASH_BYTES);
    }

    private static StoredTokens decodeEarlierFormat(ByteReader in) {
        List<Token> tokens = Stream.generate(() -> Token.decode(in))
                .limit(in.readCount())
                .map(token -> token.revoked() ? token.toRevoked(token.principalNumber()) : token)
                .toList();
        if (in.hasRemaining()) {
            List<String> names =
                    Stream.generate(in::readString).limit(in.readCount()).toList();
            return new StoredTokens(in.readVarint(), in.readVarint(), NO_CHECKSUM, names, tokens);
        }
        // A snapshot of format version 1 ends here, and has every token ever created.
        List<String> names = Stream.concat(
                        TokenTable.FIRST_PRINCIPALS.stream(), tokens.stream().map(Token::principal))
                .distinct()
                .toList();
        return new StoredTokens(
                tokens.size(), tokens.stream().filter(Token::revoked).count(), NO_CHECKSUM, names, tokens);
    }
}
