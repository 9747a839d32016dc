package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.HistoryMark;
import java.util.List;
import java.util.stream.Stream;

/** The most recent branches of a log, the oldest first. Two logs are equal through a position only if it is in the same branch of both. */
public record LogBranches(List<Branch> branches) {
    /** Has the positions after startPosition, through the startPosition of the next branch. */
    public record Branch(long id, long startPosition) {}

    public static LogBranches decode(ByteReader in) {
        return new LogBranches(Stream.generate(() -> new Branch(in.readLong(), in.readVarint()))
                .limit(in.readCount())
                .toList());
    }

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(branches.size());
        branches.forEach(branch -> out.writeLong(branch.id).writeVarint(branch.startPosition));
        return out;
    }

    /** Returns the mark of position, or NONE if it precedes every branch. */
    public HistoryMark createMark(long position) {
        for (int index = branches.size() - 1; index >= 0; index--) {
            if (branches.get(index).startPosition < position) {
                return new HistoryMark(position, branches.get(index).id);
            }
        }
        return HistoryMark.NONE;
    }

    /** Returns whether this log has, or will have, another operation at the position of mark. */
    public boolean contradicts(HistoryMark mark) {
        HistoryMark ownMark = createMark(mark.position());
        return !ownMark.equals(HistoryMark.NONE) && !ownMark.equals(mark);
    }
}
