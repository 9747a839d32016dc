package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.history.History;

/** Answers with an id shard's part of a log page, to which the gateway adds the ledgers' outcomes. */
public final class ShardQueries {
    private final History history;
    private final BackgroundQueue queue;

    public ShardQueries(NodeRuntime runtime, History history) {
        this.history = history;
        queue = runtime.createBackgroundQueue("shard-pages");
    }

    /** Handles a QUERY message after its type. */
    public void onQuery(Link link, ByteReader message) {
        message.readVarint();
        long requestId = message.readVarint();
        if (!message.hasRemaining()) {
            return;
        }
        message.readVarint();
        var pending = new PendingQuery(link, requestId, message.readVarint(), Query.decode(message), 0, Long.MAX_VALUE);
        var log = (Query.Log) pending.query;
        if (history.getEndPosition() < log.position()) {
            pending.fail(ErrorCode.LEDGER_UNAVAILABLE, "the id shard has not reached position=" + log.position());
            return;
        }
        history.scan(
                queue,
                scanner -> pending.encodeAnswer(
                        () -> LogPages.readPart(scanner, LogPages.ANY_LEDGER, log.fromPosition(), log.position())),
                pending::finish,
                cause -> pending.fail(ErrorCode.LEDGER_UNAVAILABLE, String.valueOf(cause.getMessage())));
    }
}
