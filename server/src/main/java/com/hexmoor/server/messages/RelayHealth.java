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
 * @param ledgers the state of some of servedLedgers, by ledger index
 */
public record RelayHealth(long position, BitSet servedLedgers, SortedMap<Integer, ClusterHealth.Ledger> ledgers) {

    /** Passes consumer one or more HEALTH messages of at most maxBytes. */
    public void encodeMessages(int maxBytes, Consumer<ByteWriter> consumer) {
        var message = MessageType.HEALTH.startMessage().writeVarint(position);
        message.writeSizedBytes(servedLedgers.toByteArray());
        int headerBytes = message.getLength();
        var entry = new ByteWriter();
        ledgers.forEach((index, ledger) -> {
            entry.clear().writeVarint(index);
            ledger.allowance().encode(entry);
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
        var health = new RelayHealth(in.readVarint(), BitSet.valueOf(in.readSizedBytes()), new TreeMap<>());
        while (in.hasRemaining()) {
            int index = in.readVarintAsInt();
            HeapAllowance allowance = HeapAllowance.decode(in);
            health.ledgers.put(index, ClusterHealth.Ledger.decode(in, allowance));
        }
        return health;
    }
}
