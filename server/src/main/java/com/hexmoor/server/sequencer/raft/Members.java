package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import java.util.BitSet;
import java.util.List;

/**
 * The group as one node's newest committed layout describes it. A node handles a message only with at least its sender's
 * layout, and consecutive layouts differ by one voter, so the majorities of any two nodes that communicate intersect.
 *
 * @param peers the node indexes of the other sequencers, including the learners
 * @param votingPeers those of them that are voters
 * @param isVoter whether this node is one
 */
record Members(List<Integer> peers, List<Integer> votingPeers, boolean isVoter) {
    static Members fromLayout(Layout layout, int self) {
        List<NodeConfig> voters = layout.findVoters();
        List<Integer> votingPeers = listOthers(voters, self);
        return new Members(listOthers(layout.findSequencers(), self), votingPeers, votingPeers.size() < voters.size());
    }

    int getVoterCount() {
        return votingPeers.size() + (isVoter ? 1 : 0);
    }

    int getMajority() {
        return getVoterCount() / 2 + 1;
    }

    /** Returns the lowest number of voters that shares one with every majority. */
    int getBlockingCount() {
        return getVoterCount() - getMajority() + 1;
    }

    boolean hasSameVoters(Members other) {
        return isVoter == other.isVoter && votingPeers.equals(other.votingPeers);
    }

    int countVotingPeers(BitSet nodeIndexes) {
        return (int) votingPeers.stream().filter(nodeIndexes::get).count();
    }

    private static List<Integer> listOthers(List<NodeConfig> nodes, int self) {
        return nodes.stream()
                .map(NodeConfig::index)
                .filter(index -> index != self)
                .toList();
    }
}
