package com.hexmoor.server.messages;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.schema.LedgerHealthProto;
import com.hexmoor.server.schema.RelayHealthProto;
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
        RelayHealthProto header = RelayHealthProto.newBuilder()
                .setPosition(position)
                .setServedLedgers(ByteString.copyFrom(servedLedgers.toByteArray()))
                .build();
        ByteWriter message = SchemaMessages.encodeMessage(header);
        int headerBytes = message.getLength();
        ledgers.forEach((index, ledger) -> {
            // Protobuf parses a concatenation of messages as their merge.
            RelayHealthProto entry = RelayHealthProto.newBuilder()
                    .addLedgers(ledger.toProto(index))
                    .build();
            if (message.getLength() + entry.getSerializedSize() > maxBytes) {
                consumer.accept(message);
                message.truncate(headerBytes);
            }
            SchemaMessages.appendBody(entry, message);
        });
        consumer.accept(message);
    }

    /** Decodes a HEALTH message after its type. */
    public static RelayHealth decode(ByteReader in) {
        RelayHealthProto proto = SchemaMessages.parseBody(RelayHealthProto.parser(), in);
        var ledgers = new TreeMap<Integer, ClusterHealth.Ledger>();
        for (LedgerHealthProto ledger : proto.getLedgersList()) {
            ledgers.put(SchemaMessages.checkLedger(ledger.getLedger()), ClusterHealth.Ledger.fromProto(ledger));
        }
        return new RelayHealth(
                proto.getPosition(), BitSet.valueOf(proto.getServedLedgers().toByteArray()), ledgers);
    }
}
