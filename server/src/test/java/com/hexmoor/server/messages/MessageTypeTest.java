package com.hexmoor.server.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Internal;
import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.LedgerLists;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageTypeTest {
    /** Operations, history, log entries, file ranges and results. */
    private static final Set<MessageType> BULK_TYPES = EnumSet.of(
            MessageType.RAFT,
            MessageType.LOG_SEGMENT,
            MessageType.APPEND_CHUNK,
            MessageType.CHUNK_COPY,
            MessageType.BATCHES,
            MessageType.SLICE,
            MessageType.HISTORY,
            MessageType.SNAPSHOT_RANGE,
            MessageType.FEED,
            MessageType.PUBLICATION,
            MessageType.EXCHANGE,
            MessageType.RESULTS,
            MessageType.CONFIRMED_RESULTS,
            MessageType.OUTCOMES,
            MessageType.QUERY_REPLY);

    /** These are sent for each transfer, batch or balance read, at least under some loads. */
    private static final Set<MessageType> FREQUENT_TYPES = EnumSet.of(
            MessageType.PLACEMENTS,
            MessageType.READ_INDEX,
            MessageType.READ_POSITION,
            MessageType.READ_BALANCES,
            MessageType.PROBE_WAITS,
            MessageType.WAITS,
            MessageType.RELEASE_DEBITS,
            MessageType.FIND_ORIGINALS,
            MessageType.ORIGINALS,
            MessageType.FETCH_CHUNKS,
            MessageType.CHUNK_UNAVAILABLE);

    /** Each has a few fixed fields, and then another message. */
    private static final Set<MessageType> ENVELOPE_TYPES = EnumSet.of(
            MessageType.HANDSHAKE,
            MessageType.FRAGMENT,
            MessageType.COMPACT,
            MessageType.FORWARD,
            MessageType.FORWARDED);

    static Stream<MessageType> listControlTypes() {
        return Arrays.stream(MessageType.values())
                .filter(type ->
                        Stream.of(BULK_TYPES, FREQUENT_TYPES, ENVELOPE_TYPES).noneMatch(types -> types.contains(type)));
    }

    @Test
    void numbersAndSchemasAreUnique() {
        assertThat(MessageType.values()).extracting(MessageType::getNumber).doesNotHaveDuplicates();
        assertThat(listControlTypes().map(MessageType::getSchema)).doesNotHaveDuplicates();
    }

    @Test
    void sectionKindsAreUnique() throws IllegalAccessException {
        var kinds = new ArrayList<Integer>();
        for (Field field : FeedProtocol.class.getFields()) {
            if (Modifier.isStatic(field.getModifiers()) && !field.getName().equals("NO_SUBJECT")) {
                kinds.add(field.getInt(null));
            }
        }
        assertThat(kinds).contains(FeedProtocol.SLICE).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @MethodSource("listControlTypes")
    void controlTypeIsWrittenOnlyThroughItsSchema(MessageType type) {
        assertThat(type.getSchema()).as("the schema of %s", type).isNotNull();
        ByteWriter message = SchemaMessages.encodeMessage(getDefaultBody(type));

        assertThat(MessageType.read(new ByteReader(message.toByteArray()))).isEqualTo(type);
        assertThatThrownBy(type::startMessage).hasMessageContaining("type=" + type + " has a schema");
    }

    @ParameterizedTest
    @MethodSource("listControlTypes")
    void truncatedBodyIsMalformed(MessageType type) {
        // Field 1 announces five bytes, and has one.
        var body = new ByteReader(new byte[] {0x0A, 5, 0});

        assertThatThrownBy(() -> SchemaMessages.parseBody(getDefaultBody(type).getParserForType(), body))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("ended unexpectedly");
    }

    @Test
    void unknownTypeAndEmptyMessageAreMalformed() {
        assertThatThrownBy(() -> MessageType.read(new ByteReader(new byte[] {(byte) 255})))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("unknown message type=255");
        assertThatThrownBy(() -> MessageType.peek(new ByteReader()))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("empty");
    }

    @Test
    void ledgerIndexOutsideItsRangeIsMalformed() {
        for (int ledger : List.of(-1, LedgerLists.MAX_LEDGER_COUNT)) {
            assertThatThrownBy(() -> SchemaMessages.toLedgerSet(List.of(0, ledger)))
                    .isInstanceOf(MalformedDataException.class)
                    .hasMessageContaining("ledger=" + ledger);
        }
    }

    private static MessageLite getDefaultBody(MessageType type) {
        return Internal.getDefaultInstance(Objects.requireNonNull(type.getSchema()));
    }
}
