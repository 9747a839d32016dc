package com.hexmoor.server.messages;

import com.google.protobuf.ByteString;
import com.google.protobuf.Internal;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.LedgerLists;
import java.util.BitSet;
import java.util.List;

/** Encodes and parses the messages whose body has a protobuf schema. The class of a body determines its {@link MessageType}. */
public final class SchemaMessages {
    private static final int MAX_HEADER_BYTES = 16;

    private SchemaMessages() {}

    /** Returns the message whose type has the schema of body. */
    public static ByteWriter encodeMessage(MessageLite body) {
        return appendBody(body, startMessage(body));
    }

    /** Returns a message that concerns ledger, whose varint index precedes body. */
    public static ByteWriter encodeMessage(int ledger, MessageLite body) {
        return appendBody(body, startMessage(body).writeVarint(ledger));
    }

    /** Returns a request or reply of a call. The varints ledger and requestId precede body. */
    public static ByteWriter encodeMessage(int ledger, long requestId, MessageLite body) {
        return appendBody(body, startMessage(body).writeVarint(ledger).writeVarint(requestId));
    }

    /** Builds the schema of every message type, which would otherwise delay the node thread at the first message of each. */
    public static void loadSchemas() {
        for (MessageType type : MessageType.values()) {
            Class<? extends MessageLite> schema = type.getSchema();
            if (schema != null) {
                MessageLite body = Internal.getDefaultInstance(schema);
                parseBody(body.getParserForType(), new ByteReader(body.toByteArray()));
            }
        }
    }

    /** Returns out. */
    public static ByteWriter appendBody(MessageLite body, ByteWriter out) {
        byte[] bytes = body.toByteArray();
        return out.writeBytes(bytes, 0, bytes.length);
    }

    /** Returns the value of a bytes field that has a value in its stored encoding. */
    public static ByteString toField(ByteWriter value) {
        return ByteString.copyFrom(value.getArray(), 0, value.getLength());
    }

    public static ByteReader readField(ByteString field) {
        return new ByteReader(field.toByteArray());
    }

    /** Returns the set of the ledger indexes in a repeated field, or throws MalformedDataException. */
    public static BitSet toLedgerSet(List<Integer> ledgers) {
        var set = new BitSet();
        for (int ledger : ledgers) {
            set.set(checkLedger(ledger));
        }
        return set;
    }

    /** Returns ledger, or throws MalformedDataException if no ledger can have that index. */
    public static int checkLedger(int ledger) {
        if (ledger < 0 || ledger >= LedgerLists.MAX_LEDGER_COUNT) {
            throw new MalformedDataException(
                    "ledger=" + ledger + " is outside [0, " + LedgerLists.MAX_LEDGER_COUNT + ")");
        }
        return ledger;
    }

    /** Parses the rest of in, or throws MalformedDataException. */
    public static <T> T parseBody(Parser<T> parser, ByteReader in) {
        try {
            return parser.parseFrom(in.getArray(), in.getOffset(), in.getRemaining());
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException("invalid protobuf message: " + exception.getMessage());
        }
    }

    private static ByteWriter startMessage(MessageLite body) {
        return new ByteWriter(MAX_HEADER_BYTES + body.getSerializedSize())
                .writeByte(MessageType.getByBody(body).getNumber());
    }
}
