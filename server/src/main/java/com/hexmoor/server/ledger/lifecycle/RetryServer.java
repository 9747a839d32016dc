package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.ids.IdCover;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdLookup;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.scheduling.rules.IdKeys;
import com.hexmoor.server.schema.ArchivedIdIntervals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's side of the {@link RetryProtocol}. */
final class RetryServer {
    /** The gateway then asks a sibling, which may have the files locally. The lookups continue, for a later retry. */
    private static final long REQUEST_TIMEOUT_NANOS = 2_000_000_000;

    private static final long MAX_QUEUED_BYTES = 4 << 20;

    private final int ledger;
    private final LedgerEngine engine;
    private final IdIndex idIndex;
    private final List<Request> requests = new ArrayList<>();
    private final Operation operation = new Operation();

    RetryServer(int ledger, LedgerEngine engine, IdIndex idIndex) {
        this.ledger = ledger;
        this.engine = engine;
        this.idIndex = idIndex;
    }

    void onFindOriginals(Link link, ByteReader message, long nowNanos) {
        if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        var request = new Request(link, message.readVarint(), nowNanos);
        requests.add(request);
        request.items.writeVarint(0).writeByte(RetryProtocol.EXECUTED_POSITION);
        request.items.writeVarint(engine.getCursor().position());
        for (int index = 0; message.hasRemaining(); index++) {
            var item = new Item(request, index, message.readBoolean());
            byte[] payload = message.readSizedBytes();
            long principal = RecordPayload.decodeOperation(new ByteReader(payload), operation);
            request.pendingCount++;
            if (operation.opensAccount() && !engine.getReads().hasAccount(operation.account)) {
                item.onResult(null);
            } else {
                IdKey key = engine.createIdKey(
                        IdKeys.getSpace(principal, operation), IdKeys.getHigh(operation), IdKeys.getLow(operation));
                idIndex.findOriginal(key, payload, item);
            }
        }
    }

    void onFetchIntervals(Link link) {
        if (link.getQueuedBytes() <= MAX_QUEUED_BYTES) {
            IdCover cover = idIndex.pollArchivedIntervals();
            var intervals = new ByteWriter();
            cover.intervals().encode(intervals);
            var orderedIntervals = new ByteWriter();
            cover.orderedIntervals().encode(orderedIntervals);
            ArchivedIdIntervals reply = ArchivedIdIntervals.newBuilder()
                    .setIntervals(SchemaMessages.toField(intervals))
                    .setOrderedIntervals(SchemaMessages.toField(orderedIntervals))
                    .setPosition(cover.position())
                    .build();
            MessageFragments.sendMessage(link, SchemaMessages.encodeMessage(ledger, reply));
        }
    }

    /** Sends the replies that are due, and returns when to call again. */
    long doWork(long nowNanos) {
        if (requests.isEmpty()) {
            return Long.MAX_VALUE;
        }
        requests.removeIf(request -> request.replyIfDue(nowNanos));
        long deadlineNanos = Long.MAX_VALUE;
        for (Request request : requests) {
            deadlineNanos = Math.min(deadlineNanos, request.nextReplyNanos);
        }
        return deadlineNanos;
    }

    private static final class Request {
        final ByteWriter items = new ByteWriter();
        int pendingCount;

        /** The pending items that wait for the archive or for a record. */
        int deferredCount;

        long nextReplyNanos;
        private final Link link;
        private final long requestId;
        private final long timeoutNanos;

        Request(Link link, long requestId, long nowNanos) {
            this.link = link;
            this.requestId = requestId;
            timeoutNanos = nowNanos + REQUEST_TIMEOUT_NANOS;
            nextReplyNanos = nowNanos + RetryProtocol.REPLY_INTERVAL_NANOS;
        }

        /** Returns whether the request has ended. */
        boolean replyIfDue(long nowNanos) {
            if (nowNanos < nextReplyNanos && pendingCount > (items.isEmpty() ? 0 : deferredCount)) {
                return false;
            }
            boolean isLast = pendingCount == 0 || nowNanos >= timeoutNanos;
            var reply = MessageType.ORIGINALS.startMessage(new ByteWriter(items.getLength() + 16));
            MessageFragments.sendMessage(
                    link, reply.writeVarint(requestId).writeBoolean(isLast).writeBytes(items));
            items.clear();
            nextReplyNanos = nowNanos
                    + (pendingCount == deferredCount
                            ? RetryProtocol.DEFERRED_REPLY_INTERVAL_NANOS
                            : RetryProtocol.REPLY_INTERVAL_NANOS);
            return isLast;
        }
    }

    private static final class Item implements IdLookup {
        private final Request request;
        private final int index;
        private final boolean skipsRecord;
        private int waitStatus = RetryProtocol.ADMIT;

        Item(Request request, int index, boolean skipsRecord) {
            this.request = request;
            this.index = index;
            this.skipsRecord = skipsRecord;
        }

        @Override
        public boolean skipsRecord() {
            return skipsRecord;
        }

        @Override
        public void onArchiveNeeded(boolean hasCandidate) {
            reportWait(hasCandidate ? RetryProtocol.ARCHIVED_RECORD : RetryProtocol.ARCHIVED_ID);
        }

        @Override
        public void onRecordNeeded() {
            reportWait(RetryProtocol.IN_USE);
        }

        private void reportWait(int status) {
            if (status != waitStatus) {
                request.deferredCount += waitStatus == RetryProtocol.ADMIT ? 1 : 0;
                waitStatus = status;
                addStatus(status);
            }
        }

        @Override
        public void onResult(IdRecords.@Nullable Original original) {
            if (original != null && original.hasSameContent() && Outcome.isFirstUse(original.outcome())) {
                addStatus(RetryProtocol.DUPLICATE)
                        .writeVarint(original.outcome())
                        .writeVarint(original.position())
                        .writeVarint(original.timeMillis());
            } else {
                addStatus(RetryProtocol.ADMIT);
            }
            finishItem();
        }

        @Override
        public void onUnavailable(boolean isBusy) {
            if (isBusy) {
                addStatus(RetryProtocol.BUSY);
            }
            finishItem();
        }

        private ByteWriter addStatus(int status) {
            return request.items.writeVarint(index).writeByte(status);
        }

        private void finishItem() {
            request.pendingCount--;
            request.deferredCount -= waitStatus == RetryProtocol.ADMIT ? 0 : 1;
        }
    }
}
