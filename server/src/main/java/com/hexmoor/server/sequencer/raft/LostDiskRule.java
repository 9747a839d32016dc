package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.Disk;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Stops an election in which a majority votes from emptied disks, because the survivor may lack entries that only those had
 * committed. Empty marker files hold its state, so that neither a restart nor a partial catch-up hides the loss.
 */
public final class LostDiskRule {
    private static final String DIRECTORY = "log";

    /** Exists on a candidate that only this rule stops. */
    public static final String AWAITING_PATH = DIRECTORY + "/awaiting-recovery";

    /** The operator renames AWAITING_PATH to this, which permits one election. */
    public static final String ACCEPTED_PATH = DIRECTORY + "/data-loss-accepted";

    /** Exists from a start on an empty disk until the sequencer is trusted, or votes for the first leader of a new log. */
    private static final String EMPTIED_PATH = DIRECTORY + "/emptied";

    private final RaftState state;
    private final Disk disk;
    private boolean isEmptied;
    private boolean isAccepted;

    /** The emptied sequencers that stop this candidate. */
    private List<String> lostSequencers = List.of();

    LostDiskRule(RaftState state) {
        this.state = state;
        disk = state.runtime.getDisk();
        if (state.getTerm() == 0 && state.log.getLastIndex() == 0) {
            createMarker(EMPTIED_PATH);
        }
        isEmptied = disk.exists(EMPTIED_PATH);
        // The markers of an earlier run are deleted, because a consent from before this start may be for another loss.
        deleteMarkers(AWAITING_PATH, ACCEPTED_PATH);
    }

    boolean isEmptied() {
        return isEmptied;
    }

    /** Returns whether this candidate may win with the votes of all nodes, of which emptiedVoters have emptied disks. */
    boolean permitsElection(BitSet emptiedVoters) {
        if (emptiedVoters.cardinality() < state.getMembers().getBlockingCount()
                || state.log.getLastIndex() == 0
                || isAccepted) {
            return true;
        }
        if (lostSequencers.isEmpty()) {
            lostSequencers = emptiedVoters.stream().mapToObj(state::getNodeId).toList();
            createMarker(AWAITING_PATH);
            state.runtime.log(Level.ERROR, "log_majority_lost", "position", state.log.getLastPosition());
        }
        return false;
    }

    /** Reads the operator's consent, if this candidate waits for it. */
    void pollConsent() {
        if (!lostSequencers.isEmpty() && !isAccepted && disk.exists(ACCEPTED_PATH)) {
            isAccepted = true;
            state.runtime.log(Level.WARNING, "data_loss_accepted", "position", state.log.getLastPosition());
        }
    }

    /** Records that this sequencer has every entry of the log that continues. */
    void markCurrent() {
        if (isEmptied || !lostSequencers.isEmpty()) {
            deleteMarkers(EMPTIED_PATH, AWAITING_PATH, ACCEPTED_PATH);
            isEmptied = false;
            isAccepted = false;
            lostSequencers = List.of();
        }
    }

    void addProblems(List<String> problems) {
        if (!lostSequencers.isEmpty()) {
            problems.add(String.join(" and ", lostSequencers)
                    + " have lost their disks, so acknowledged operations after position " + state.log.getLastPosition()
                    + " may be lost, and no leader is elected. Return one of those disks, restore from the archive, or run"
                    + " hexmoor recover --accept-data-loss on this sequencer's machine.");
        }
    }

    private void createMarker(String path) {
        disk.open(path).close();
        disk.syncDirectory(DIRECTORY);
    }

    private void deleteMarkers(String... paths) {
        Arrays.stream(paths).forEach(disk::delete);
        disk.syncDirectory(DIRECTORY);
    }
}
