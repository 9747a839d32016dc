package com.hexmoor.testing.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants one defect at a time in the pages of a payee. */
class EventStreamTest {
    private static final Leg DEBIT = new Leg("USD", 1, -5);
    private static final Leg CREDIT = new Leg("USD", 2, 3);
    private static final Leg OTHER_CREDIT = new Leg("USD", 3, 2);
    private static final List<LogEntry> LOG = List.of(
            createEntry(1, Outcome.COMMITTED), createEntry(2, Outcome.EXPIRED), createEntry(3, Outcome.COMMITTED));
    private static final Event FIRST = createEvent(1, DEBIT, CREDIT);
    private static final Event LAST = createEvent(3, DEBIT, CREDIT);

    @Test
    void onlyTheExactEventsPass() {
        checkPage(true, FIRST, LAST);
        checkPage(false, FIRST);
        assertThatThrownBy(() -> checkPage(true, FIRST)).hasMessageStartingWith("a caught-up cursor");
        assertThatThrownBy(() -> checkPage(false, LAST)).hasMessageContaining("without a gap");
        assertThatThrownBy(() -> checkPage(true, LAST, FIRST)).hasMessageContaining("each ledger's order");
        assertThatThrownBy(() -> checkPage(true, FIRST, FIRST, LAST)).hasMessageContaining("repeated");
        assertThatThrownBy(() -> checkPage(true, FIRST, createEvent(2, DEBIT, CREDIT), LAST))
                .hasMessageContaining("outside its rule");
        assertThatThrownBy(() -> checkPage(true, FIRST, createEvent(3, DEBIT, CREDIT, OTHER_CREDIT)))
                .hasMessageContaining("follows its rule");
        assertThatThrownBy(() -> checkPage(true, FIRST, createEvent(3, CREDIT)))
                .hasMessageContaining("follows its rule");
    }

    private static void checkPage(boolean isCaughtUp, Event... events) {
        var stream = new EventStream(
                new EventStream.Reader("payee", TokenRole.READ, List.of(new AccountRange("USD", 2, 2)), 0, List.of()));
        stream.recordPage(LOG.size(), new EventPage(List.of(events), "", isCaughtUp, List.of()));
        stream.checkEvents(LOG.iterator());
    }

    private static LogEntry createEntry(long position, int outcome) {
        TransferId id = TransferId.of(position);
        return new LogEntry(
                "payer", Transfer.of(id, DEBIT, CREDIT, OTHER_CREDIT), Result.fromOutcome(id, outcome, position, 0), 0);
    }

    private static Event createEvent(long position, Leg... legs) {
        return new Event(
                position, Instant.EPOCH, "payer", Transfer.of(TransferId.of(position), legs), Status.COMMITTED, null);
    }
}
