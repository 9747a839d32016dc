package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import com.hexmoor.server.rpc.Quorum;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answers of different replicas to one query. Correct replicas can end a page of a statement or of the log at
 * different positions, so a longer page confirms a shorter one that is its prefix.
 */
final class AnswerComparison {
    /** A statement's page is complete through endPosition. cursor is null on the last page. */
    private record StatementPage(
            List<Reply.Entry> entries,
            long endPosition,
            @Nullable StatementCursor cursor) {}

    private final int ledger;
    private final Query query;

    final Quorum<Reply> quorum = new Quorum<>(this::isConfirmedBy);

    AnswerComparison(int ledger, Query query) {
        this.ledger = ledger;
        this.query = query;
    }

    /**
     * If one replica has not found the id or account and another has found it past the query's position, both can be
     * correct. Returns the query for that later position, or otherwise null.
     */
    @Nullable
    Query findLaterQuery() {
        List<Reply> answers = quorum.getValues();
        long position =
                answers.stream().mapToLong(AnswerComparison::getPosition).max().orElse(0);
        if (position <= query.position() || answers.stream().noneMatch(AnswerComparison::isNotFound)) {
            return null;
        }
        return switch (query) {
            case Query.Lookup lookup -> new Query.Lookup(position, lookup.principal(), lookup.idHigh(), lookup.idLow());
            case Query.Statement statement ->
                new Query.Statement(
                        position,
                        statement.account(),
                        statement.fromTimeMillis(),
                        statement.toTimeMillis(),
                        statement.cursor(),
                        statement.limit(),
                        statement.endPosition());
            default -> null;
        };
    }

    /**
     * A longer page does not have the balance at the end of an empty one. For such a pair, returns the query whose pages end there,
     * or otherwise null. Its endPosition is lower than this query's.
     */
    @Nullable
    Query findShorterQuery() {
        if (!(query instanceof Query.Statement statement)) {
            return null;
        }
        List<StatementPage> pages = quorum.getValues().stream()
                .filter(Reply.Statement.class::isInstance)
                .map(answer -> parsePage((Reply.Statement) answer))
                .toList();
        for (StatementPage page : pages) {
            if (page.entries.isEmpty()
                    && page.cursor != null
                    && page.endPosition > 0
                    && (statement.endPosition() == 0 || page.endPosition < statement.endPosition())
                    && pages.stream()
                            .anyMatch(other -> other.cursor == null
                                    ? other.endPosition >= page.endPosition
                                    : other.endPosition > page.endPosition)) {
                return new Query.Statement(
                        Math.max(statement.position(), page.endPosition),
                        statement.account(),
                        statement.fromTimeMillis(),
                        statement.toTimeMillis(),
                        statement.cursor(),
                        statement.limit(),
                        page.endPosition);
            }
        }
        return null;
    }

    private boolean isConfirmedBy(Reply answer, Reply other) {
        if (answer instanceof Reply.Failure failure) {
            return other instanceof Reply.Failure otherFailure && failure.code() == otherFailure.code();
        }
        if (answer instanceof Reply.Statement statement) {
            StatementPage page = parsePage(statement);
            return other instanceof Reply.Statement otherStatement
                    ? isPrefix(page, parsePage(otherStatement))
                    : isNotFound(other) && page.entries.isEmpty() && page.cursor != null && !page.cursor.isOpened();
        }
        if ((query instanceof Query.Log || query instanceof Query.Events)
                && answer instanceof Reply.Records part
                && other instanceof Reply.Records longer) {
            return part.position() <= longer.position()
                    && part.principals().equals(longer.principals())
                    && (part.position() == longer.position()
                            ? part.page().hasSameRecords(longer.page())
                            : part.page().isPrefixOf(longer.page(), part.position()));
        }
        if (query instanceof Query.HoldRecords
                && answer instanceof Reply.Records holds
                && other instanceof Reply.Records otherHolds) {
            return holds.page().hasSameRecords(otherHolds.page())
                    || HoldRecordsAnswer.isConfirmedBy(holds.page(), otherHolds.page());
        }
        return Arrays.equals(encodeReply(answer), encodeReply(other));
    }

    private StatementPage parsePage(Reply.Statement page) {
        StatementCursor cursor = page.nextCursor().isEmpty()
                ? null
                : StatementCursor.parseText(page.nextCursor(), ledger, ((Query.Statement) query).account());
        return new StatementPage(page.entries(), cursor == null ? page.position() : cursor.position(), cursor);
    }

    private boolean isPrefix(StatementPage page, StatementPage longer) {
        List<Reply.Entry> expectedEntries = longer.entries.stream()
                .filter(entry -> entry.position() <= page.endPosition)
                .toList();
        if (page.endPosition > longer.endPosition || !page.entries.equals(expectedEntries)) {
            return false;
        }
        // The next page continues from the cursor's balance on every replica.
        if (page.cursor == null) {
            return true;
        }
        if (longer.cursor != null && longer.endPosition == page.endPosition) {
            return page.cursor.equals(longer.cursor);
        }
        return !page.entries.isEmpty() && page.entries.getLast().balanceAfter() == page.cursor.balance();
    }

    private static long getPosition(Reply answer) {
        return switch (answer) {
            case Reply.Records records -> records.position();
            case Reply.Statement statement -> statement.position();
            default -> 0;
        };
    }

    private static boolean isNotFound(Reply answer) {
        return answer instanceof Reply.Failure failure && failure.code() == ErrorCode.NOT_FOUND;
    }

    private static byte[] encodeReply(Reply reply) {
        var out = new ByteWriter();
        reply.encode(out);
        return out.toByteArray();
    }
}
