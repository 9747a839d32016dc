package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.QueryRequests;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.QueryRequest;
import java.util.Optional;
import java.util.function.Consumer;

/** A sequencer's answers to {@link Query.LogPositionAt}, by a binary search of its batches' times. */
public final class LogCutoffs {
    private static final int MAX_SEARCH_COUNT = 64;

    /** The committed log. */
    public interface Log {
        long getEndPosition();

        /** Returns a position after which ledger has no operation. */
        long getLastPosition(int ledger);

        /** Passes onRead the first retained batch that ends after position, or nothing if there is none or the read fails. */
        void readBatchAfter(long position, Consumer<Optional<Batch>> onRead);
    }

    private final Log log;
    private int searchCount;

    public LogCutoffs(Log log) {
        this.log = log;
    }

    /** Handles a QUERY message after its type byte.  */
    public void onQuery(Link link, ByteReader message) {
        // The ledger, the timeout and the principal do not matter here.
        message.readVarint();
        long requestId = message.readVarint();
        Query query = QueryRequests.toQuery(SchemaMessages.parseBody(QueryRequest.parser(), message));
        boolean hasCapacity = searchCount++ < MAX_SEARCH_COUNT;
        Consumer<Reply> onReply = reply -> {
            searchCount--;
            var out = MessageType.QUERY_REPLY.startMessage().writeVarint(requestId);
            reply.encode(out);
            link.send(out);
        };
        if (hasCapacity && query instanceof Query.LogPositionAt cutoff && cutoff.position() <= log.getEndPosition()) {
            searchBatches(cutoff, cutoff.minPosition(), cutoff.position() - 1, onReply);
        } else {
            onReply.accept(createFailure(query));
        }
    }

    /** The cut-off is at lowPosition or later. The retained batches after highPosition are known to follow it. */
    private void searchBatches(
            Query.LogPositionAt query, long lowPosition, long highPosition, Consumer<Reply> onReply) {
        if (lowPosition >= query.position()
                || query.lostLedgers().stream().allMatch(ledger -> log.getLastPosition(ledger) <= lowPosition)) {
            onReply.accept(new Reply.Position(Math.min(lowPosition, query.position())));
            return;
        }
        long middlePosition = (lowPosition + Math.max(lowPosition, highPosition)) >>> 1;
        log.readBatchAfter(middlePosition, result -> {
            Batch batch = result.orElse(null);
            if (batch != null && batch.timeMillis() <= query.timeMillis()) {
                searchBatches(query, batch.end().position(), highPosition, onReply);
            } else if (batch != null && batch.start().position() == lowPosition) {
                onReply.accept(new Reply.Position(lowPosition));
            } else if (middlePosition > lowPosition) {
                searchBatches(query, lowPosition, middlePosition - 1, onReply);
            } else {
                onReply.accept(createFailure(query));
            }
        });
    }

    private static Reply createFailure(Query query) {
        return new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, "this sequencer cannot answer query=" + query);
    }
}
