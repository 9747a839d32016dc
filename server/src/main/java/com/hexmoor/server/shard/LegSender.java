package com.hexmoor.server.shard;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.chunks.RecordSelection;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LegBatch;
import com.hexmoor.server.wire.LegRecords;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits a shard's operations into each ledger's legs, and sends every subscribed relay those of its ledgers. */
final class LegSender {
    private static final long HEARTBEAT_INTERVAL_NANOS = 50_000_000;
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final int ID_BYTES = 2 * Long.BYTES;

    private static final class Section {
        final ByteWriter items = new ByteWriter();
        long lastPosition;
        int prefixOffset;

        ByteWriter startItem(long position) {
            items.writeVarint(items.isEmpty() ? position : position - lastPosition);
            lastPosition = position;
            prefixOffset = SubmitFrame.startItem(items);
            return items;
        }

        void finishItem() {
            SubmitFrame.finishItem(items, prefixOffset);
        }

        void copyTo(int subject, ByteWriter out) {
            if (!items.isEmpty()) {
                out.writeSignedVarint(subject).writeVarint(items.getLength()).writeBytes(items);
            }
        }
    }

    private record Subscriber(Link link, RecordSelection selection, Section shapes, ByteWriter message) {}

    private final ReuseResolver reuses;
    private final Section[] sectionsByLedger;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Operation transfer = new Operation();
    private final ByteWriter sections = new ByteWriter();
    private LogCursor cursor = LogCursor.START;
    private long nextHeartbeatNanos;

    LegSender(ReuseResolver reuses, int ledgerCount) {
        this.reuses = reuses;
        sectionsByLedger = new Section[ledgerCount];
        Arrays.setAll(sectionsByLedger, _ -> new Section());
    }

    long getPosition() {
        return cursor.position();
    }

    /** The subscription starts with the next batch. */
    void subscribe(Link link, RecordSelection selection) {
        subscribers.add(
                new Subscriber(link, selection, new Section(), new ByteWriter().writeByte(MessageType.LEG_BATCHES)));
        nextHeartbeatNanos = 0;
    }

    /** Adds the next batch, which must have no pending check. */
    void addBatch(ClaimedBatch claimed) {
        int index = 0;
        for (var original : claimed.originals.entrySet()) {
            index = addFreshRecords(claimed, index, original.getKey());
            LegRecords.Reuse reuse = reuses.resolveRecord(claimed, index, original.getValue());
            if (reuse != null) {
                OperationCodec.decodeParticipants(
                        wrapOperation(claimed, index++, new ByteReader()), transfer.participants);
                Section section = sectionsByLedger[transfer.participants[0]];
                reuse.encode(
                        transfer.participants[0],
                        section.startItem(original.getKey()).writeByte(0));
                section.finishItem();
            }
        }
        addFreshRecords(claimed, index, Long.MAX_VALUE);
        finishBatch(claimed.batch);
    }

    /** Returns the time at which to call again at the latest. A heartbeat is an empty batch. */
    long sendMessages(boolean isLive, long nowNanos) {
        boolean isHeartbeatDue = nowNanos >= nextHeartbeatNanos;
        nextHeartbeatNanos = isHeartbeatDue ? nowNanos + HEARTBEAT_INTERVAL_NANOS : nextHeartbeatNanos;
        subscribers.removeIf(subscriber -> !subscriber.link.isOpen());
        for (Subscriber subscriber : subscribers) {
            if (isHeartbeatDue && isLive) {
                new Batch(cursor, cursor, 0, List.of()).encode(subscriber.message);
            }
            if (subscriber.link.getQueuedBytes() > MAX_QUEUED_BYTES) {
                subscriber.link.close();
            } else if (subscriber.message.getLength() > 1) {
                MessageFragments.sendMessage(subscriber.link, subscriber.message);
                subscriber.message.truncate(1);
            }
        }
        return nextHeartbeatNanos;
    }

    /** Adds the records from firstIndex on that precede limitPosition, and returns the index after them. */
    private int addFreshRecords(ClaimedBatch claimed, int firstIndex, long limitPosition) {
        var in = new ByteReader(claimed.bytes);
        int index = firstIndex;
        for (; index < claimed.recordCount && claimed.getPosition(index) < limitPosition; index++) {
            int tag = LegRecords.peekTag(wrapOperation(claimed, index, in));
            if (tag == LegRecords.TAG_PAIR_WITH_ID) {
                addPair(claimed.getPosition(index), in);
            } else if (tag == Operation.TRANSFER.getTag()) {
                addTransfer(claimed.getPosition(index), in);
            } else {
                OperationCodec.decodeParticipants(in, transfer.participants);
                Section section = sectionsByLedger[transfer.participants[0]];
                section.startItem(claimed.getPosition(index))
                        .writeBytes(claimed.bytes, claimed.getOffset(index), claimed.getLength(index));
                section.finishItem();
            }
        }
        return index;
    }

    private static ByteReader wrapOperation(ClaimedBatch claimed, int index, ByteReader in) {
        in.wrap(claimed.bytes, claimed.getOffset(index), claimed.getLength(index))
                .readShortVarint();
        return in;
    }

    private void addPair(long position, ByteReader in) {
        in.readByte();
        int ledger = in.readVarintAsInt();
        in.skip(ID_BYTES);
        Section section = sectionsByLedger[ledger];
        section.startItem(position)
                .writeByte(0)
                .writeByte(LegRecords.TAG_PAIR)
                .writeVarint(ledger)
                .writeBytes(in.getArray(), in.getOffset(), in.getRemaining());
        section.finishItem();
    }

    private void addTransfer(long position, ByteReader in) {
        OperationCodec.decode(in, transfer);
        for (int index = 0; index < transfer.participantCount; index++) {
            Section section = sectionsByLedger[transfer.participants[index]];
            LegRecords.encodePart(
                    transfer,
                    transfer.participants[index],
                    section.startItem(position).writeByte(0));
            section.finishItem();
        }
        for (int index = 0; transfer.participantCount > 1 && index < subscribers.size(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.selection.isRoot() || servesParticipant(subscriber.selection)) {
                LegBatch.encodeShape(transfer, subscriber.selection.isRoot(), subscriber.shapes.startItem(position));
                subscriber.shapes.finishItem();
            }
        }
    }

    private boolean servesParticipant(RecordSelection selection) {
        boolean isServed = false;
        for (int index = 0; index < transfer.participantCount; index++) {
            isServed |= !selection.omittedLedgers().get(transfer.participants[index]);
        }
        return isServed;
    }

    private void finishBatch(Batch batch) {
        var chunks = new ArrayList<Batch.Chunk>();
        for (Batch.Chunk chunk : batch.chunks()) {
            chunks.add(new Batch.Chunk(
                    chunk.session(), chunk.sequenceNumber(), chunk.operationCount(), chunk.bytes(), 0, 0));
        }
        for (Subscriber subscriber : subscribers) {
            subscriber.shapes.copyTo(LegBatch.SHAPES, sections.clear());
            subscriber.shapes.items.clear();
            for (int ledger = 0; ledger < sectionsByLedger.length; ledger++) {
                if (!subscriber.selection.omittedLedgers().get(ledger)) {
                    sectionsByLedger[ledger].copyTo(ledger, sections);
                }
            }
            chunks.add(new Batch.Chunk(0, 0, 0, sections.getArray(), 0, sections.getLength()));
            new Batch(batch.start(), batch.end(), batch.timeMillis(), chunks).encode(subscriber.message);
            chunks.removeLast();
        }
        for (Section section : sectionsByLedger) {
            section.items.clear();
        }
        cursor = batch.end();
    }
}
