package com.hexmoor.server.sequencer.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.sequencer.log.DiskSpace;
import com.hexmoor.server.sequencer.log.LogEntry;
import java.util.List;

/**
 * A message between sequencers: its type, the sender's term, and its fields. A reply travels on the link of its
 * request, and a link ends with either process, so no reply crosses a restart.
 */
public sealed interface RaftMessage {
    int TERM_QUERY = 1;
    int TERM_REPLY = 2;
    int VOTE_REQUEST = 3;
    int VOTE_REPLY = 4;
    int APPEND = 5;
    int APPEND_REPLY = 6;
    int TIMEOUT_NOW = 7;
    int START_REFUSED = 8;

    long term();

    void encode(ByteWriter out);

    static RaftMessage decode(int type, ByteReader in) {
        long term = in.readVarint();
        return switch (type) {
            case TERM_QUERY -> new TermQuery(term);
            case TERM_REPLY ->
                new TermReply(
                        term,
                        in.readBoolean(),
                        in.getRemaining() == 0 || in.readBoolean(),
                        in.hasRemaining() ? in.readSignedVarint() : 0,
                        in.hasRemaining() ? in.readSignedVarint() : 0,
                        in.hasRemaining() && in.readBoolean());
            case VOTE_REQUEST -> new VoteRequest(term, in.readBoolean(), in.readVarint(), in.readVarint());
            case VOTE_REPLY ->
                new VoteReply(term, in.readBoolean(), in.readBoolean(), in.readBoolean(), in.readBoolean());
            case APPEND ->
                new Append(
                        term,
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readSignedVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        decodeEntries(in));
            case APPEND_REPLY ->
                new AppendReply(
                        term,
                        in.readVarint(),
                        in.readVarint(),
                        in.readBoolean(),
                        in.readVarint(),
                        in.readBoolean(),
                        DiskSpace.decode(in));
            case TIMEOUT_NOW -> new TimeoutNow(term);
            case START_REFUSED -> new StartRefused(term, in.readVarint());
            default -> throw new MalformedDataException("unknown Raft message type=" + type);
        };
    }

    /** Reads the rest of in as a run of entries, without copying them. */
    static List<LogEntry> decodeEntries(ByteReader in) {
        int limit = in.getOffset() + in.getRemaining();
        List<LogEntry> entries = LogEntry.parseRun(in.getArray(), in.getOffset(), limit);
        int end = entries.isEmpty() ? in.getOffset() : entries.getLast().offset + entries.getLast().length;
        if (end != limit) {
            throw new MalformedDataException("entry " + entries.size() + " of a peer's message fails its checksum");
        }
        return entries;
    }

    /** A restarted node asks for the receiver's term. */
    record TermQuery(long term) implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TERM_QUERY).writeVarint(term);
        }
    }

    /**
     * Answers a TermQuery, or an Append of an earlier term. For isConfirmed, see {@link RestartRule}.
     *
     * @param isClockAnchored whether the sender's time is that of a running group. Release 3.0.0 neither sends nor reads it.
     * @param groupLeadMillis how far that group's time is ahead of the sender's own clock, which may have drifted
     * @param ignoredStepMillis the sender's wall clock minus the time that it sends
     * @param hasObservedStep whether that step happened while the sender ran
     */
    record TermReply(
            long term,
            boolean isConfirmed,
            boolean isClockAnchored,
            long groupLeadMillis,
            long ignoredStepMillis,
            boolean hasObservedStep)
            implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TERM_REPLY)
                    .writeVarint(term)
                    .writeBoolean(isConfirmed)
                    .writeBoolean(isClockAnchored)
                    .writeSignedVarint(groupLeadMillis)
                    .writeSignedVarint(ignoredStepMillis)
                    .writeBoolean(hasObservedStep);
        }
    }

    /** A pre-vote asks whether the receiver would vote for the sender in the term after this one. */
    record VoteRequest(long term, boolean isPreVote, long lastIndex, long lastTerm) implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(VOTE_REQUEST).writeVarint(term).writeBoolean(isPreVote);
            out.writeVarint(lastIndex).writeVarint(lastTerm);
        }
    }

    /** For isEmptied, see {@link LostDiskRule}. */
    record VoteReply(long term, boolean isPreVote, boolean isGranted, boolean isTrusted, boolean isEmptied)
            implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(VOTE_REPLY).writeVarint(term).writeBoolean(isPreVote);
            out.writeBoolean(isGranted).writeBoolean(isTrusted).writeBoolean(isEmptied);
        }
    }

    /**
     * Entries, or a heartbeat. The first entry may come later than previousIndex + 1: it is then a committed
     * SEGMENT_START, and the leader has dropped what lies between.
     *
     * @param stream increases whenever the leader rewinds, so that it can ignore the rejections of older appends
     * @param round increases with each heartbeat; a reply that echoes it confirms the leadership for reads
     * @param durableIndex the last entry sent so far that lacks only the receiver's fsync to be committed
     */
    record Append(
            long term,
            long stream,
            long round,
            long previousIndex,
            long previousTerm,
            long commitIndex,
            long durableIndex,
            long lastIndex,
            List<LogEntry> entries)
            implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(APPEND).writeVarint(term).writeVarint(stream).writeVarint(round);
            out.writeVarint(previousIndex).writeSignedVarint(previousTerm);
            out.writeVarint(commitIndex).writeVarint(durableIndex).writeVarint(lastIndex);
            entries.forEach(entry -> entry.encode(out));
        }
    }

    /** index is the last durable entry that matches the leader's log, or in a rejection the commit index. */
    record AppendReply(
            long term, long stream, long round, boolean isAccepted, long index, boolean isTrusted, DiskSpace diskSpace)
            implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(APPEND_REPLY).writeVarint(term).writeVarint(stream).writeVarint(round);
            out.writeBoolean(isAccepted).writeVarint(index).writeBoolean(isTrusted);
            diskSpace.encode(out);
        }
    }

    /** The leader asks an up-to-date follower to start an election at once. */
    record TimeoutNow(long term) implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TIMEOUT_NOW).writeVarint(term);
        }
    }

    /** A follower refuses the entry at index; see {@link StartRefusal}. */
    record StartRefused(long term, long index) implements RaftMessage {
        @Override
        public void encode(ByteWriter out) {
            out.writeByte(START_REFUSED).writeVarint(term).writeVarint(index);
        }
    }
}
