package com.hexmoor.server.ledger.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.LogCursor;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final Inbox inbox = new Inbox();

    @Test
    void pollsOnlyResultsAtTheHead() {
        inbox.addSlice(LogCursor.START, LogCursor.START, new ByteReader(new byte[] {9}), true);
        inbox.addResults(new ByteReader(new byte[] {1}));

        assertThat(inbox.pollResults().hasRemaining()).isFalse();
        assertThat(inbox.remove()).isInstanceOf(Inbox.SliceItem.class);
        assertThat(inbox.pollResults().readByte()).isEqualTo(1);
        assertThat(inbox.pollResults().hasRemaining()).isFalse();
        assertThat(inbox.getByteCount()).isZero();
    }

    @Test
    void earlyResultsKeepTheirTurnOnlyBehindOtherInput() {
        inbox.addResults(new ByteReader(new byte[] {1}));
        inbox.addSlice(LogCursor.START, LogCursor.START, new ByteReader(new byte[0]), true);
        inbox.addResults(new ByteReader(new byte[] {2}));

        assertThat(requireNonNull(inbox.takeEarlyResults()).readByte()).isEqualTo(1);
        assertThat(requireNonNull(inbox.takeEarlyResults()).readByte()).isEqualTo(2);
        assertThat(inbox.takeEarlyResults()).isNull();
        inbox.addResults(new ByteReader(new byte[] {3}));

        assertThat(inbox.remove()).isInstanceOf(Inbox.SliceItem.class);
        assertThat(((Inbox.ResultsItem) inbox.remove()).results().readByte()).isEqualTo(2);
        assertThat(((Inbox.ResultsItem) inbox.remove()).results().readByte()).isEqualTo(3);
        assertThat(inbox.isEmpty()).isTrue();
        assertThat(inbox.getByteCount()).isZero();
    }
}
