package com.hexmoor.server.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.messages.LogBranches;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Cursors that release 3.0.0 has issued after it restored a cluster. */
class OldCursorTest {
    private static final long BRANCH_ID = 7;
    private static final long RESTORED_POSITION = 24;
    private static final LogBranches BRANCHES =
            new LogBranches(List.of(new LogBranches.Branch(BRANCH_ID, RESTORED_POSITION)));

    @Test
    void cursorAfterTheRestoredPositionContinues() {
        requireAccepted(new HistoryMark(RESTORED_POSITION + 1, BRANCH_ID), RESTORED_POSITION + 1);
    }

    @Test
    @ExpectedFailure("the cursor is refused")
    void cursorAtTheRestoredPositionContinues() {
        requireAccepted(HistoryMark.NONE, RESTORED_POSITION);
    }

    private static void requireAccepted(HistoryMark storedMark, long position) {
        ByteWriter out = storedMark.encode(new ByteWriter()).writeVarint(0).writeVarint(1);
        out.writeSignedVarint(position);
        out.writeInt(EventCursor.computeChecksum(out.getArray(), out.getLength()));
        EventCursor cursor = Objects.requireNonNull(
                EventCursor.parseText(Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray())));

        assertThat(BRANCHES.contradicts(cursor.getMark()))
                .as("the cursor is refused")
                .isFalse();
    }
}
