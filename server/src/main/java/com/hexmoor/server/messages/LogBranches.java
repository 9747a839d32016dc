package com.hexmoor.server.messages;

import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.schema.LeaderState;
import java.util.List;

/** The branches of a log, the oldest first. Two logs are equal through a position only if it is in the same branch of both. */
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

    /** Returns the mark of position, or NONE for 0 and without branches. The first branch also has the positions before its start. */
    public HistoryMark createMark(long position) {
        for (int index = branches.size() - 1; index >= 0 && position > 0; index--) {
            if (index == 0 || branches.get(index).startPosition < position) {
                return new HistoryMark(position, branches.get(index).id);
            }
        }
        return HistoryMark.NONE;
    }

    /** Returns whether this log has, or will have, another operation at the position of mark, or cannot tell. */
    public boolean contradicts(HistoryMark mark) {
        return mark.position() > 0 && !createMark(mark.position()).equals(mark);
    }

    /** Returns whether the operation after position would be the first of a branch that follows another. */
    public boolean startsBranchAfter(long position) {
        return branches.size() > 1 && branches.getLast().startPosition == position;
    }

    /**
     * Returns the id of the newest branch. An operation that is derived from earlier ones lists it among its tokens, so that no log that may
     * have lost those sequences it.
     */
    public long getCurrentId() {
        return branches.isEmpty() ? NO_BRANCH_ID : branches.getLast().id;
    }
}
