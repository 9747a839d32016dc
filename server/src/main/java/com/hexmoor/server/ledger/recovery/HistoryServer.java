package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.FetchHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Answers FETCH_HISTORY with a stream of pieces, so that reading, sending and the sibling's execution overlap. */
public final class HistoryServer {
    private final int ledger;
    private final History history;

    private final TransferQueue queue;
    /** By node index. A sibling's request replaces its previous one. */
    private final Map<Integer, HistoryTransfer> transfers = new HashMap<>();

    public HistoryServer(int ledger, History history, TransferQueue queue) {
        this.ledger = ledger;
        this.history = history;
        this.queue = queue;
    }

    public void onFetchHistory(Link link, ByteReader message) {
        var transfer = new HistoryTransfer(
                link, message.readVarint(), SchemaMessages.parseBody(FetchHistory.parser(), message));
        transfers.put(link.getPeer(), transfer);
        queue.addTransfer(transfer);
    }

    public void close() {
        transfers.clear();
    }

    private final class HistoryTransfer implements TransferQueue.Transfer {
        private final Link link;
        private final long requestId;
        private long afterPosition;
        private int remainingBytes;

        HistoryTransfer(Link link, long requestId, FetchHistory request) {
            this.link = link;
            this.requestId = requestId;
            afterPosition = request.getAfterPosition();
            remainingBytes = request.getMaxBytes();
        }

        @Override
        public Link getLink() {
            return link;
        }

        @Override
        public boolean isActive() {
            return equals(transfers.get(link.getPeer()));
        }

        @Override
        public void readPiece(int maxBytes, Consumer<ByteWriter> onRead) {
            int pieceBytes = Math.min(maxBytes, remainingBytes);
            var reply = MessageType.HISTORY
                    .startMessage(new ByteWriter(pieceBytes + pieceBytes / 4))
                    .writeVarint(ledger);
            reply.writeVarint(requestId).writeVarint(afterPosition).writeBoolean(false);
            int recordsOffset = reply.getLength();
            history.fetchAfter(afterPosition, pieceBytes, reply, filled -> {
                int recordBytes = filled.getLength() - recordsOffset;
                remainingBytes -= filled.getLength();
                if (remainingBytes <= 0 || recordBytes == 0 || filled.getLength() < pieceBytes) {
                    filled.getArray()[recordsOffset - 1] = 1;
                    transfers.remove(link.getPeer(), this);
                } else {
                    afterPosition = Inbox.findEndCursor(
                                    new ByteReader().wrap(filled.getArray(), recordsOffset, recordBytes))
                            .position();
                }
                onRead.accept(filled);
            });
        }
    }
}
