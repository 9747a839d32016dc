package com.hexmoor.server.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AnswerComparisonTest {
    private static final String CURSOR_PROMISE = "two replicas confirm the balance of a cursor";
    private static final long ACCOUNT = 7;
    private static final Query STATEMENT =
            new Query.Statement(10, ACCOUNT, 0, Long.MAX_VALUE, StatementCursor.START, 10);
    private static final Query LOG = new Query.Log(10, 1, Query.Log.MAX_PART_BYTES);
    private static final Reply NOT_FOUND = new Reply.Failure(ErrorCode.NOT_FOUND, "absent");
    private static final Reply.Entry FIRST = createEntry(5, 100);
    private static final Reply.Entry SECOND = createEntry(15, 101);

    @Test
    void longerStatementConfirmsItsPrefix() {
        Reply longer = createLastPage(20, FIRST, SECOND);
        requireConfirmed(STATEMENT, createLastPage(14, FIRST), longer);
        requireConfirmed(STATEMENT, createPage(new StatementCursor(8, true, 100), FIRST), longer);
    }

    @Test
    void missingOrAlteredEntryIsNotConfirmed() {
        Reply longer = createLastPage(20, FIRST, SECOND);
        requireDifferent(STATEMENT, createLastPage(15, FIRST), longer);
        requireDifferent(STATEMENT, createLastPage(14, createEntry(5, 99)), longer);
    }

    @Test
    void alteredCursorBalanceIsNotConfirmed() {
        requireDifferent(STATEMENT, createPage(new StatementCursor(8, true, 99), FIRST), createLastPage(20, FIRST));
        requireDifferent(
                STATEMENT, createPage(new StatementCursor(3, true, 99)), createPage(new StatementCursor(3, true, 98)));
    }

    /** The account has had a balance of 100 since its opening, and neither page has reached the time range. */
    @Test
    void alteredCursorOfAShorterEmptyPageIsNotConfirmed() {
        var comparison =
                new AnswerComparison(0, new Query.Statement(10, ACCOUNT, 1000, 2000, StatementCursor.START, 10));
        Reply altered = createPage(new StatementCursor(3, true, 99));
        assertThat(comparison.quorum.addVote(0, altered)).isNull();
        assertThat(comparison.quorum.addVote(1, createPage(new StatementCursor(8, true, 100))))
                .as(CURSOR_PROMISE)
                .isNotEqualTo(altered);
        assertThat(comparison.findShorterQuery())
                .isEqualTo(new Query.Statement(10, ACCOUNT, 1000, 2000, StatementCursor.START, 10, 3));
    }

    @Test
    void absentAccountConfirmsOnlyAPageBeforeAnyOpening() {
        requireConfirmed(STATEMENT, createPage(new StatementCursor(3, false, 0)), NOT_FOUND);
        requireDifferent(STATEMENT, createPage(new StatementCursor(3, true, 0)), NOT_FOUND);
    }

    @Test
    void longerLogPartConfirmsOnlyItsPrefix() {
        requireConfirmed(LOG, createRecords(6, 2, 5), createRecords(10, 2, 5, 7));
        requireConfirmed(LOG, createRecords(1), createRecords(10, 2, 5, 7));
        requireDifferent(LOG, createRecords(10, 2, 5), createRecords(10, 2, 5, 7));
        requireDifferent(LOG, createRecords(10, 2, 5, 8), createRecords(10, 2, 5, 7));
        requireDifferent(LOG, createRecords(6, 2, 5, 7), createRecords(10, 2, 5, 7));
        requireDifferent(LOG, createRecords(7, 2, 5), createRecords(10, 2, 5, 7));
        requireDifferent(LOG, createRecords(6, 2, 4), createRecords(10, 2, 5, 7));
    }

    @Test
    void lookupIsRepeatedOnlyIfAReplicaHasFoundALaterOperation() {
        var lookup = new Query.Lookup(10, 1, 0, 1);
        assertThat(requireDifferent(lookup, NOT_FOUND, createRecords(12, 12)).findLaterQuery())
                .isEqualTo(new Query.Lookup(12, 1, 0, 1));
        assertThat(requireDifferent(lookup, NOT_FOUND, createRecords(10, 9)).findLaterQuery())
                .isNull();
    }

    private static void requireConfirmed(Query query, Reply expected, Reply other) {
        for (List<Reply> answers : List.of(List.of(expected, other), List.of(other, expected))) {
            var comparison = new AnswerComparison(0, query);
            assertThat(comparison.quorum.addVote(0, answers.getFirst())).isNull();
            assertThat(comparison.quorum.addVote(1, answers.getLast())).isEqualTo(expected);
        }
    }

    private static AnswerComparison requireDifferent(Query query, Reply first, Reply second) {
        var comparison = new AnswerComparison(0, query);
        assertThat(comparison.quorum.addVote(0, first)).isNull();
        assertThat(comparison.quorum.addVote(1, second)).isNull();
        assertThat(comparison.quorum.isDisputed()).isTrue();
        return comparison;
    }

    private static Reply.Entry createEntry(long position, long balanceAfter) {
        return new Reply.Entry(position, 0, 0, position, Optional.empty(), 1, balanceAfter, Effects.NO_ACCOUNT);
    }

    private static Reply createLastPage(long position, Reply.Entry... entries) {
        return new Reply.Statement(position, List.of(entries), "");
    }

    private static Reply createPage(StatementCursor cursor, Reply.Entry... entries) {
        return new Reply.Statement(30, List.of(entries), cursor.formatText(0, ACCOUNT));
    }

    private static Reply createRecords(long endPosition, long... positions) {
        var page = new RecordPage.Builder();
        for (long position : positions) {
            page.addRecord(position, 0, Outcome.COMMITTED, 0, new byte[1], 0, 1);
        }
        return new Reply.Records(endPosition, List.of(), page.buildPage());
    }
}
