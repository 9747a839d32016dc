package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.messages.GatewayProtocol;
import com.hexmoor.server.messages.LogBranches;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log's branches and committed position as the leader has reported them. Unlike other positions, this one falls after a rollback.
 *
 * <p>Invariant: a client gets no position without a mark that covers it. Relays and replicas are ahead of the leader's reports, and name
 * no branch. Their positions are in the newest known branch during the <em>branch lease</em>, which a sequencer's answers renew and
 * which the leader of a new branch waits out. A lease that is too long can only cause a needless history_lost.
 */
public final class KnownHistory {
    private static final long NO_LEASE_NANOS = Long.MIN_VALUE / 2;

    private final LongSupplier clock;
    private @Nullable LogBranches branches;
    private long committedPosition;

    /** The highest position whose branch is known. */
    private long markablePosition;

    private long branchLeaseStartNanos = NO_LEASE_NANOS;

    /** clock returns monotonic nanoseconds. */
    KnownHistory(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns the mark of the committed position, or of sentPosition if that is higher. */
    public HistoryMark createMark(long sentPosition) {
        return createMarkAt(Math.max(committedPosition, sentPosition));
    }

    /** Returns the mark of position, which may be sent once {@link #tryAssignBranch} has accepted position. */
    public HistoryMark createMarkAt(long position) {
        return branches == null ? HistoryMark.NONE : branches.createMark(position);
    }

    /** Returns whether the branch of position, which a node has reported as committed, is known. */
    public boolean tryAssignBranch(long position) {
        if (position > markablePosition && getBranchLeaseAgeNanos() < GatewayProtocol.BRANCH_LEASE_NANOS) {
            markablePosition = position;
        }
        return position <= markablePosition;
    }

    /** Returns the time since a sequencer with a quorum and without a fence has confirmed the newest branch. */
    public long getBranchLeaseAgeNanos() {
        return clock.getAsLong() - branchLeaseStartNanos;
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
        return hasBranchOf(mark) && mark.position() <= markablePosition;
    }

    /** Returns {@link LogBranches#getCurrentId} as last reported. */
    public long getCurrentBranchId() {
        return Objects.requireNonNullElse(branches, new LogBranches(List.of())).getCurrentId();
    }

    /** Assigns a branch in time, so that reads at position continue after the loss of every sequencer. */
    public void setObservedPosition(long position) {
        tryAssignBranch(position);
    }

    void renewBranchLease(long checkNanos) {
        branchLeaseStartNanos = Math.max(branchLeaseStartNanos, checkNanos);
    }

    void recordCommit(long position) {
        committedPosition = Math.max(committedPosition, position);
        markablePosition = Math.max(markablePosition, position);
    }

    void recordFollowerCommit(HistoryMark mark) {
        if (hasBranchOf(mark)) {
            markablePosition = Math.max(markablePosition, mark.position());
        }
    }

    /** Returns whether newBranches differ from the previous ones. */
    boolean setBranches(LogBranches newBranches) {
        if (newBranches.equals(branches)) {
            return false;
        }
        committedPosition = newBranches.contradicts(createMark(0)) ? 0 : committedPosition;
        markablePosition = committedPosition;
        branchLeaseStartNanos = NO_LEASE_NANOS;
        branches = newBranches;
        return true;
    }
}
