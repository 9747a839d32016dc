package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.messages.LogBranches;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The log's branches and committed position as the leader has reported them. Unlike other positions, this one falls after a rollback. */
public final class KnownHistory {
    private @Nullable LogBranches branches;
    private long committedPosition;

    /** A committed position from any source, whose branch the leader may not have reported yet. */
    private long observedPosition;

    /** Returns the mark of the committed position, or of placedPosition, that of an operation from this gateway, if it is higher. */
    public HistoryMark createMark(long placedPosition) {
        return branches == null ? HistoryMark.NONE : branches.createMark(Math.max(committedPosition, placedPosition));
    }

    /** Returns the mark of position, or of the committed position if that is lower. */
    public HistoryMark createMarkThrough(long position) {
        return branches == null ? HistoryMark.NONE : branches.createMark(Math.min(committedPosition, position));
    }

    public long getCommittedPosition() {
        return committedPosition;
    }

    /** Returns whether a leader has reported branches, and they do not contradict mark. */
    public boolean hasBranchOf(HistoryMark mark) {
        return branches != null && !branches.contradicts(mark);
    }

    /** Returns whether the reported log includes mark. That is conclusive after a leader has confirmed a read position. */
    public boolean includes(HistoryMark mark) {
        return hasBranchOf(mark) && mark.position() <= Math.max(committedPosition, observedPosition);
    }

    /** Returns {@link LogBranches#getCurrentId} as last reported. */
    public long getCurrentBranchId() {
        return Objects.requireNonNullElse(branches, new LogBranches(List.of())).getCurrentId();
    }

    public void setObservedPosition(long position) {
        observedPosition = position;
    }

    void recordCommit(long position) {
        committedPosition = Math.max(committedPosition, position);
    }

    /** Returns whether newBranches differ from the previous ones. */
    boolean setBranches(LogBranches newBranches) {
        if (newBranches.equals(branches)) {
            return false;
        }
        committedPosition = newBranches.contradicts(createMark(0)) ? 0 : committedPosition;
        branches = newBranches;
        return true;
    }
}
