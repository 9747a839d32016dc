package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SequencerPlacement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The group as one node's newest committed layout describes it. A node handles a message only with at least its sender's
 * layout, and consecutive layouts differ by one voter, so the majorities of any two nodes that communicate intersect.
 *
 * <p>A quorum is a majority of the voters that includes two sites. Only a quorum commits, so the loss of one site with its disks
 * loses no committed entry, whatever repair has done to the group.
 *
 * @param self this node's index
 * @param peers the node indexes of the other sequencers, including the learners
 * @param votingPeers those of them that are voters
 * @param isVoter whether this node is one
 * @param siteVoters the result of {@link SequencerPlacement#groupVotersBySite}
 */
record Members(
        int self, List<Integer> peers, List<Integer> votingPeers, boolean isVoter, List<List<Integer>> siteVoters) {
    static Members fromLayout(Layout layout, int self) {
        List<NodeConfig> voters = layout.findVoters();
        List<Integer> votingPeers = listOthers(voters, self);
        return new Members(
                self,
                listOthers(layout.findSequencers(), self),
                votingPeers,
                votingPeers.size() < voters.size(),
                SequencerPlacement.groupVotersBySite(layout));
    }

    /** An earlier release may have moved all voters to one site. They commit only what it takes to leave it. */
    boolean hasTwoSites() {
        return siteVoters.size() >= 2;
    }

    /** Returns the highest value that a quorum has reached. No value may be negative. */
    long findQuorumValue(long ownValue, IntToLongFunction getPeerValue) {
        var values = new long[votingPeers.size() + 1];
        for (int slot = 0; slot < values.length - 1; slot++) {
            values[slot] = getPeerValue.applyAsLong(votingPeers.get(slot));
        }
        values[values.length - 1] = isVoter ? ownValue : 0;
        long secondSiteValue = hasTwoSites() ? findSecondSiteValue(values) : Long.MAX_VALUE;
        Arrays.sort(values);
        return Math.min(secondSiteValue, values[values.length - getMajority()]);
    }

    /** Returns how many of liveVoters can fail, whichever they are, before the rest is no quorum. */
    int countToleratedFailures(BitSet liveVoters) {
        var siteCounts = siteVoters.stream()
                .mapToLong(voters -> voters.stream().filter(liveVoters::get).count())
                .summaryStatistics();
        long outsideLargestSiteCount = siteCounts.getSum() - siteCounts.getMax();
        return (int) Math.max(0, Math.min(liveVoters.cardinality() - getMajority(), outsideLargestSiteCount - 1));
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

    /** values has the value of each of votingPeers, and then this node's. */
    private long findSecondSiteValue(long[] values) {
        long firstValue = 0;
        long secondValue = 0;
        for (int site = 0; site < siteVoters.size(); site++) {
            List<Integer> voters = siteVoters.get(site);
            long siteValue = 0;
            for (int index = 0; index < voters.size(); index++) {
                Integer voter = voters.get(index);
                siteValue = Math.max(siteValue, values[voter == self ? values.length - 1 : votingPeers.indexOf(voter)]);
            }
            secondValue = Math.max(secondValue, Math.min(firstValue, siteValue));
            firstValue = Math.max(firstValue, siteValue);
        }
        return secondValue;
    }

    private static List<Integer> listOthers(List<NodeConfig> nodes, int self) {
        return nodes.stream()
                .map(NodeConfig::index)
                .filter(index -> index != self)
                .toList();
    }
}
