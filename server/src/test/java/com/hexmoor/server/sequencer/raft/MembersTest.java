package com.hexmoor.server.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each digit of sites is the site of one voter. */
class MembersTest {
    @ParameterizedTest
    @ValueSource(strings = {"012", "002", "0121", "0020", "01201", "00202", "00002", "012012", "002020"})
    void quorumIsAMajorityInTwoSites(String sites) {
        for (int self = 0; self < sites.length(); self++) {
            Members members = Members.fromLayout(createLayout(sites), self);
            for (long subset = 0; subset < 1L << sites.length(); subset++) {
                BitSet voters = BitSet.valueOf(new long[] {subset});
                boolean isQuorumExpected = 2 * voters.cardinality() > sites.length()
                        && voters.stream().map(sites::charAt).distinct().count() >= 2;
                assertThat(members.findQuorumValue(voters.get(self) ? 7 : 3, peer -> voters.get(peer) ? 7 : 3))
                        .as("voters %s on node %d", voters, self)
                        .isEqualTo(isQuorumExpected ? 7 : 3);
            }
        }
    }

    @Test
    void voterThatIsAboutToLeaveIsNoSecondSite() {
        Layout layout = createLayout("0022").withSequencerChange(new SequencerChange(List.of(), List.of(2)));
        Members members = Members.fromLayout(layout, 0);

        assertThat(members.findQuorumValue(7, peer -> peer == 3 ? 3 : 7)).isEqualTo(3);
        assertThat(members.findQuorumValue(7, peer -> peer == 2 ? 3 : 7)).isEqualTo(7);
    }

    @Test
    void votersOfOneSiteCanCommitTheirReplacement() {
        Members members = Members.fromLayout(createLayout("000"), 0);

        assertThat(members.hasTwoSites()).isFalse();
        assertThat(members.findQuorumValue(7, peer -> peer == 1 ? 7 : 3)).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"012, 1", "002, 0", "01201, 2", "00202, 1", "00002, 0"})
    void toleratedFailuresCountTheSites(String sites, int expectedCount) {
        var liveVoters = new BitSet();
        liveVoters.set(0, sites.length());
        assertThat(Members.fromLayout(createLayout(sites), 0).countToleratedFailures(liveVoters))
                .isEqualTo(expectedCount);
    }

    private static Layout createLayout(String sites) {
        List<NodeConfig> nodes = IntStream.range(0, sites.length())
                .mapToObj(index -> new NodeConfig(
                        index,
                        "node-" + index,
                        Role.SEQUENCER,
                        Math.min(index, 2),
                        "host",
                        0,
                        0,
                        0,
                        List.of(),
                        sites.charAt(index) - '0'))
                .toList();
        return new Layout(0, List.of("USD"), nodes, List.of(), List.of());
    }
}
