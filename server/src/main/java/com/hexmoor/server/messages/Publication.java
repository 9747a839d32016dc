package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import java.util.List;
import org.agrona.collections.MutableReference;

/**
 * The body of a PUBLISH section.
 *
 * @param publisher the section's subject: a replica's ledger, or the number that a leaf relay gave that replica
 * @param position the receiver must have sliced the log through this position before it applies results
 * @param results a {@link ResultStream}
 */
public record Publication(int publisher, long position, ChainMode chainMode, ByteReader results) {
    /** What happens to the publisher's earlier chains. The ordinal is its encoding. */
    public enum ChainMode {
        CONTINUE,
        RESTART,
        END
    }

    private static final List<ChainMode> CHAIN_MODES = List.of(ChainMode.values());

    /** Writes results as one or more sections. */
    @SuppressWarnings("EnumOrdinal") // ChainMode documents it as the encoding.
    public static void encode(
            SectionWriter out, int publisher, long position, ChainMode chainMode, ResultStream results) {
        var nextMode = new MutableReference<>(chainMode);
        results.splitIntoParts(out.getMaxPayloadBytes(), part -> {
            out.addSection(FeedProtocol.PUBLISH, publisher, part.getLength())
                    .writeVarint(position)
                    .writeByte(nextMode.get().ordinal())
                    .writeBytes(part);
            nextMode.set(ChainMode.CONTINUE);
        });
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
