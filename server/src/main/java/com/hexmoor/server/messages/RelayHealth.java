package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One HEALTH message. A relay sends several if its ledgers do not fit in one.
 *
 * @param position the last position that the relay has sliced
 * @param servedLedgers every ledger that the relay slices
 * @param nonVotingLedgers the served ledgers whose only publisher is not the zone's own replica
 * @param ledgers the state of some of servedLedgers, by ledger index
 */
public record RelayHealth(
        long position,
        BitSet servedLedgers,
        BitSet nonVotingLedgers,
        SortedMap<Integer, ClusterHealth.Ledger> ledgers) {
    private static final int VOTING_PROTOCOL_VERSION = 5;

    /** Creates the report of a relay that votes on all of servedLedgers. */
    public RelayHealth(long position, BitSet servedLedgers, SortedMap<Integer, ClusterHealth.Ledger> ledgers) {
        this(position, servedLedgers, new BitSet(), ledgers);
    }

    /** Returns the newest message type that a gateway of protocolVersion decodes. */
    public static int chooseMessageType(int protocolVersion) {
        if (protocolVersion >= VOTING_PROTOCOL_VERSION) {
            return MessageType.HEALTH_WITH_VOTING;
        }
        return protocolVersion >= HeapCredit.PROTOCOL_VERSION ? MessageType.HEALTH_WITH_CREDITS : MessageType.HEALTH;
    }

    /** Passes consumer one or more HEALTH messages of at most maxBytes. */
    public void encodeMessages(int maxBytes, Consumer<ByteWriter> consumer) {
        encodeMessages(MessageType.HEALTH, maxBytes, consumer);
    }

    /** type is a result of {@link #chooseMessageType}. */
    public void encodeMessages(int type, int maxBytes, Consumer<ByteWriter> consumer) {
        var message = new ByteWriter().writeByte(type).writeVarint(position);
        message.writeSizedBytes(servedLedgers.toByteArray());
        if (type == MessageType.HEALTH_WITH_VOTING) {
            message.writeSizedBytes(nonVotingLedgers.toByteArray());
        }
        int headerBytes = message.getLength();
        var entry = new ByteWriter();
        ledgers.forEach((index, ledger) -> {
            entry.clear().writeVarint(index);
            if (type != MessageType.HEALTH) {
                ledger.credit().encode(entry);
            }
            ledger.encode(entry);
            if (message.getLength() + entry.getLength() > maxBytes) {
                consumer.accept(message);
                message.truncate(headerBytes);
            }
            message.writeBytes(entry);
        });
        consumer.accept(message);
    }

    /** Decodes a HEALTH message after its type. */
    public static RelayHealth decode(ByteReader in) {
        return decode(MessageType.HEALTH, in);
    }

    /** Decodes a message after its type, which is a result of {@link #chooseMessageType}. */
    public static RelayHealth decode(int type, ByteReader in) {
        boolean hasVoting = type == MessageType.HEALTH_WITH_VOTING;
        var health = new RelayHealth(
                in.readVarint(),
                BitSet.valueOf(in.readSizedBytes()),
                hasVoting ? BitSet.valueOf(in.readSizedBytes()) : new BitSet(),
                new TreeMap<>());
        while (in.hasRemaining()) {
            int index = in.readVarintAsInt();
            HeapCredit credit = type != MessageType.HEALTH ? HeapCredit.decode(in) : HeapCredit.UNKNOWN;
            health.ledgers.put(index, ClusterHealth.Ledger.decode(in, credit));
        }
        return health;
    }
}
