package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import org.agrona.collections.MutableReference;
import org.jspecify.annotations.Nullable;

/**
 * The body of a PUBLISH section.
 *
 * @param publisher the section's subject: a replica's ledger, or the number that a leaf relay gave that replica
 * @param position the receiver must have sliced the log through this position before it applies results
 * @param results a {@link ResultStream}
 * @param origin the copy whose results these are, if they need a second computation; null if the zone takes them as its own
 */
public record Publication(
        int publisher,
        long position,
        ChainMode chainMode,
        ByteReader results,
        @Nullable Origin origin) {
    /** The copy of ledger on the peer with the index computation. */
    public record Origin(int computation, int ledger) {}

    /** What happens to the publisher's earlier chains. The ordinal is its encoding. */
    public enum ChainMode {
        CONTINUE,
        RESTART,
        END
    }

    private static final List<ChainMode> CHAIN_MODES = List.of(ChainMode.values());

    public Publication(int publisher, long position, ChainMode chainMode, ByteReader results) {
        this(publisher, position, chainMode, results, null);
    }

    public Publication withOrigin(Origin newOrigin) {
        return new Publication(publisher, position, chainMode, results, newOrigin);
    }

    /** Writes results as one or more sections. */
    public static void encode(
            SectionWriter out, int publisher, long position, ChainMode chainMode, ResultStream results) {
        var nextMode = new MutableReference<>(chainMode);
        results.splitIntoParts(out.getMaxPayloadBytes(), part -> {
            writeHeader(out.addSection(FeedProtocol.PUBLISH, publisher, part.getLength()), position, nextMode.get())
                    .writeBytes(part);
            nextMode.set(ChainMode.CONTINUE);
        });
    }

    /** Writes this publication of the copy source as a PUBLISH_COPY section, without consuming its results. */
    public void encodeCopy(SectionWriter out, int newPublisher, Origin source) {
        ByteWriter body = out.addSection(FeedProtocol.PUBLISH_COPY, newPublisher, results.getRemaining())
                .writeVarint(source.computation)
                .writeVarint(source.ledger);
        writeHeader(body, position, chainMode)
                .writeBytes(results.getArray(), results.getOffset(), results.getRemaining());
    }

    public static Publication decodeCopy(int publisher, ByteReader body) {
        var source = new Origin(body.readVarintAsInt(), body.readVarintAsInt());
        return decode(publisher, body).withOrigin(source);
    }

    @SuppressWarnings("EnumOrdinal") // ChainMode documents it as the encoding.
    private static ByteWriter writeHeader(ByteWriter body, long position, ChainMode chainMode) {
        return body.writeVarint(position).writeByte(chainMode.ordinal());
    }

    /** Writes results of a relay itself, which have no chains, unless they are empty. */
    public static void encodeRelayResults(SectionWriter out, ResultStream results) {
        if (!results.isEmpty()) {
            encode(out, FeedProtocol.NO_SUBJECT, results.getHighestPosition(), ChainMode.CONTINUE, results);
        }
    }

    public static Publication decode(int publisher, ByteReader body) {
        return new Publication(publisher, body.readVarint(), CHAIN_MODES.get(body.readByte()), body);
    }
}
