package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import java.util.function.Consumer;

/**
 * Encodes what execution finds, in the order found. Each record starts with a varint that holds its kind and its
 * position relative to the previous record's.
 */
public final class ResultStream {
    /** The state in a balance record when the read must be repeated, at a higher position or on another relay. */
    public static final int STATE_RETRY = AccountRecord.MAX_STATE;

    /** Such a record from a sender that does not keep the account's number. */
    public static final AccountRecord RETRY = new AccountRecord(0, 0, 0, STATE_RETRY);

    /** The participant index in a relay's merge of every ledger's passing reads. */
    public static final int ALL_PARTICIPANTS = 0xFF;

    /** Chunks are numbered from 1, so a placement with this number is a time record. */
    private static final long NO_CHUNK = 0;

    private static final int COMMITTED = 0;
    private static final int OUTCOME = 1;
    private static final int READS = 2;
    private static final int CHAIN_RUN = 3;
    private static final int CHAIN_END = 4;
    private static final int PLACEMENT = 5;
    private static final int BALANCE = 6;
    private static final int PASSED = 7;
    private static final int COMMITTED_RANGE = 8;
    private static final int MERGED = 9;
    private static final int REPEAT = 10;
    private static final int KIND_BITS = 4;

    /** An upper bound on one record: a header and a read for every rank. */
    public static final int MAX_RECORD_BYTES = 1024;

    /** A longer run takes no more links, which leaves room for one link and for the record's header. */
    private static final int MAX_RUN_BYTES = MAX_RECORD_BYTES - 2 * ChainRun.MAX_LINK_BYTES;

    private static final Handler IGNORING_HANDLER = new Handler() {};

    /** Receives records. A record that a consumer does not override is ignored. */
    public interface Handler {
        /** originalPosition and originalTimeMillis are 0 unless outcome is a duplicate. */
        default void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {}

        /** Every operation on ledger alone whose position is in [firstPosition, lastPosition] has committed. */
        default void onCommittedRange(int ledger, long firstPosition, long lastPosition) {}

        /** The operation at position repeats the one at originalPosition, whose outcome the sender does not know. */
        default void onRepeat(long position, long originalPosition, long originalTimeMillis) {}

        /**
         * A relay's merge of passing reads. pendingParticipants has a bit for the index of each participant whose reads
         * it lacks, so the operation commits if no bit is set in every such record.
         */
        default void onMerged(long position, int pendingParticipants, long tightestRead) {}

        /** The operations of a chunk have positions from firstPosition on. It precedes their outcomes from a relay. */
        default void onPlacement(long sequenceNumber, long firstPosition, long timeMillis) {}

        /** The batch time of the outcomes that follow, in a stream that comes from a history. */
        default void onBatchTime(long timeMillis) {}

        default void onBalance(long itemId, long position, AccountRecord account) {}

        /** What ledger read for the operation at position: pairs of a check's rank byte and its signed varint read. */
        default void onReads(long position, int ledger, byte[] bytes, int offset, int length) {}

        /** The short form of reads: every check of the participant is settled, and tightestRead is the smallest. */
        default void onPassed(long position, int participantIndex, long tightestRead) {}

        /** Consecutive links of one chain, in the form that {@link #addChainRun} takes. */
        default void onChainRun(long firstPosition, long account, ByteReader links) {
            ChainRun.decodeLinks(firstPosition, account, links, this);
        }

        /** The next undecided entry of an account's queue; see the graph package. If code is 0, the limits are unspecified. */
        default void onChainLink(
                long position, long account, long delta, long amount, int rank, int code, long minimum, long maximum) {}

        default void onChainEnd(long account) {}
    }

    private final ByteWriter out = new ByteWriter();
    private long lastPosition;
    private long highestPosition;

    // The last run of chain links: its account, and the offsets of its body's start and end.
    private final ChainRun run = new ChainRun();
    private long runAccount;
    private int runStartOffset;
    private int runEndOffset = -1;

    public boolean isEmpty() {
        return out.isEmpty();
    }

    public int getByteCount() {
        return out.getLength();
    }

    /** Returns the highest position of a record, or 0. */
    public long getHighestPosition() {
        return highestPosition;
    }

    public void addOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (outcome == Outcome.COMMITTED) {
            writeHeader(COMMITTED, position);
            return;
        }
        writeHeader(OUTCOME, position).writeVarint(outcome);
        if (Outcome.isDuplicate(outcome)) {
            out.writeVarint(originalPosition).writeVarint(originalTimeMillis);
        }
    }

    public void addCommittedRange(int ledger, long firstPosition, long lastPosition) {
        writeHeader(COMMITTED_RANGE, lastPosition).writeVarint(ledger).writeVarint(lastPosition - firstPosition);
    }

    public void addRepeat(long position, long originalPosition, long originalTimeMillis) {
        writeHeader(REPEAT, position).writeVarint(position - originalPosition).writeVarint(originalTimeMillis);
    }

    public void addMerged(long position, int pendingParticipants, long tightestRead) {
        writeHeader(MERGED, position)
                .writeVarint(Integer.toUnsignedLong(pendingParticipants))
                .writeVarint(tightestRead);
    }

    public void addPlacement(long sequenceNumber, long firstPosition, long timeMillis) {
        writeHeader(PLACEMENT, firstPosition).writeVarint(sequenceNumber).writeVarint(timeMillis);
    }

    public void addBatchTime(long timeMillis) {
        addPlacement(NO_CHUNK, lastPosition, timeMillis);
    }

    public void addBalance(long itemId, long position, AccountRecord account) {
        account.encode(writeHeader(BALANCE, position).writeVarint(itemId));
    }

    public void addReads(long position, int ledger, byte[] bytes, int offset, int length) {
        writeHeader(READS, position).writeVarint(ledger).writeVarint(length).writeBytes(bytes, offset, length);
    }

    public void addPassed(long position, int participantIndex, long tightestRead) {
        writeHeader(PASSED, position).writeByte(participantIndex).writeVarint(tightestRead);
    }

    public void addChainLink(
            long position, long account, long delta, long amount, int rank, int code, long minimum, long maximum) {
        if (runEndOffset != out.getLength() || account != runAccount || runEndOffset - runStartOffset > MAX_RUN_BYTES) {
            writeHeader(CHAIN_RUN, position).writeVarint(account).reserve(Short.BYTES);
            runAccount = account;
            runStartOffset = out.getLength();
            run.startRun(position);
        }
        run.writeLink(out, position, delta, amount, rank, code, minimum, maximum);
        runEndOffset = out.getLength();
        Bytes.putShort(out.getArray(), runStartOffset - Short.BYTES, runEndOffset - runStartOffset);
        highestPosition = Math.max(highestPosition, position);
    }

    /** Adds what {@link Handler#onChainRun} received. Only firstPosition counts toward the highest position. */
    public void addChainRun(long firstPosition, long account, ByteReader links) {
        int lengthOffset =
                writeHeader(CHAIN_RUN, firstPosition).writeVarint(account).reserve(Short.BYTES);
        Bytes.putShort(out.getArray(), lengthOffset, links.getRemaining());
        out.writeBytes(links.getArray(), links.getOffset(), links.getRemaining());
    }

    public void addChainEnd(long account) {
        writeHeader(CHAIN_END, lastPosition).writeVarint(account);
    }

    /** Appends the records of other. */
    public void addAll(ResultStream other) {
        if (!other.isEmpty()) {
            ByteReader in = new ByteReader().wrap(other.out.getArray(), 0, other.getByteCount());
            // Only the first record's position is relative to another value here.
            out.writeSignedVarint(in.readSignedVarint() - (lastPosition << KIND_BITS));
            out.writeBytes(in.getArray(), in.getOffset(), in.getRemaining());
            lastPosition = other.lastPosition;
            highestPosition = Math.max(highestPosition, other.highestPosition);
        }
    }

    /** Appends the records to target, keeping them here. */
    public void copyTo(ByteWriter target) {
        target.writeBytes(out);
    }

    public void drainTo(ByteWriter target) {
        copyTo(target);
        clear();
    }

    /**
     * Passes the records to consumer as streams of at most maxBytes each, which must exceed {@link #MAX_RECORD_BYTES}. An
     * empty stream is one empty part.
     */
    public void splitIntoParts(int maxBytes, Consumer<ByteWriter> consumer) {
        if (out.getLength() <= maxBytes) {
            consumer.accept(out);
            return;
        }
        var part = new ResultStream();
        ByteReader in = new ByteReader().wrap(out.getArray(), 0, out.getLength());
        for (long position = 0; in.hasRemaining(); ) {
            long header = in.readSignedVarint();
            position += header >> KIND_BITS;
            int bodyOffset = in.getOffset();
            decodeRecord(getKind(header), position, in, IGNORING_HANDLER);
            if (part.getByteCount() + MAX_RECORD_BYTES > maxBytes) {
                consumer.accept(part.out);
                part.clear();
            }
            part.writeHeader(getKind(header), position)
                    .writeBytes(in.getArray(), bodyOffset, in.getOffset() - bodyOffset);
        }
        consumer.accept(part.out);
    }

    public void clear() {
        out.clear();
        lastPosition = 0;
        highestPosition = 0;
        runEndOffset = -1;
    }

    /** Passes every remaining record of in to handler. */
    public static void decode(ByteReader in, Handler handler) {
        long position = 0;
        while (in.hasRemaining()) {
            long header = in.readSignedVarint();
            position += header >> KIND_BITS;
            decodeRecord(getKind(header), position, in, handler);
        }
    }

    private static int getKind(long header) {
        return (int) header & ((1 << KIND_BITS) - 1);
    }

    /** Handles the frequent kinds itself, and stays small enough to be inlined. */
    private static void decodeRecord(int kind, long position, ByteReader in, Handler handler) {
        if (kind == COMMITTED) {
            handler.onOutcome(position, Outcome.COMMITTED, 0, 0);
        } else if (kind == PASSED) {
            handler.onPassed(position, in.readByte(), in.readVarint());
        } else if (kind == READS) {
            int ledger = in.readVarintAsInt();
            int length = in.readCount();
            handler.onReads(position, ledger, in.getArray(), in.skip(length), length);
        } else {
            decodeOtherRecord(kind, position, in, handler);
        }
    }

    private static void decodeOtherRecord(int kind, long position, ByteReader in, Handler handler) {
        switch (kind) {
            case OUTCOME -> {
                int outcome = in.readVarintAsInt();
                boolean duplicate = Outcome.isDuplicate(outcome);
                handler.onOutcome(position, outcome, duplicate ? in.readVarint() : 0, duplicate ? in.readVarint() : 0);
            }
            case CHAIN_RUN -> {
                long account = in.readVarint();
                int length = Bytes.getUnsignedShort(in.getArray(), in.skip(Short.BYTES));
                handler.onChainRun(
                        position, account, new ByteReader(in.getArray()).wrap(in.getArray(), in.skip(length), length));
            }
            case COMMITTED_RANGE ->
                handler.onCommittedRange(in.readVarintAsInt(), position - in.readVarint(), position);
            case MERGED -> handler.onMerged(position, (int) in.readVarint(), in.readVarint());
            case REPEAT -> handler.onRepeat(position, position - in.readVarint(), in.readVarint());
            case CHAIN_END -> handler.onChainEnd(in.readVarint());
            case PLACEMENT -> {
                long sequenceNumber = in.readVarint();
                if (sequenceNumber == NO_CHUNK) {
                    handler.onBatchTime(in.readVarint());
                } else {
                    handler.onPlacement(sequenceNumber, position, in.readVarint());
                }
            }
            case BALANCE -> handler.onBalance(in.readVarint(), position, AccountRecord.decode(in));
            default -> throw new MalformedDataException("unknown result record kind=" + kind);
        }
    }

    private ByteWriter writeHeader(int kind, long position) {
        out.writeSignedVarint((position - lastPosition) << KIND_BITS | kind);
        lastPosition = position;
        highestPosition = Math.max(highestPosition, position);
        return out;
    }
}
