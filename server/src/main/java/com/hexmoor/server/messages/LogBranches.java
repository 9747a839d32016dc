package com.hexmoor.server.messages;

import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.schema.LeaderState;
import java.util.List;

/** The most recent branches of a log, the oldest first. Two logs are equal through a position only if it is in the same branch of both. */
public record LogBranches(List<Branch> branches) {
    private static final long NO_BRANCH_ID = -1;

    /** Has the positions after startPosition, through the startPosition of the next branch. */
    public record Branch(long id, long startPosition) {}

    public static LogBranches fromProto(List<LeaderState.Branch> branches) {
        return new LogBranches(branches.stream()
                .map(branch -> new Branch(branch.getId(), branch.getStartPosition()))
                .toList());
    }

    public List<LeaderState.Branch> toProto() {
        return branches.stream()
                .map(branch -> LeaderState.Branch.newBuilder()
                        .setId(branch.id)
                        .setStartPosition(branch.startPosition)
                        .build())
                .toList();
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

    /**
     * Returns the id of the newest branch. An operation that is derived from earlier ones lists it among its tokens, so that no log that may
     * have lost those sequences it.
     */
    public long getCurrentId() {
        return branches.isEmpty() ? NO_BRANCH_ID : branches.getLast().id;
    }
}
