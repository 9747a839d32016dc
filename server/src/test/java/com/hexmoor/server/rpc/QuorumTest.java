package com.hexmoor.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.cluster.NodeConfig;
import org.junit.jupiter.api.Test;

class QuorumTest {
    private final Quorum<String> quorum = new Quorum<>();

    @Test
    void repeatedVoteOfOneComputationIsNotAccepted() {
        assertThat(quorum.addVote(0, "a")).isNull();
        assertThat(quorum.addVote(0, "a")).isNull();
        assertThat(quorum.isDisputed()).isFalse();
    }

    @Test
    void twoComputationsOutvoteAThird() {
        quorum.addVote(0, "wrong");
        assertThat(quorum.addVote(1, "right")).isNull();
        assertThat(quorum.isDisputed()).isTrue();

        assertThat(quorum.addVote(2, "right")).isEqualTo("right");
        assertThat(quorum.isDisputed()).isFalse();
        assertThat(quorum.findSupporters("right")).containsExactly(1, 2);
    }

    @Test
    void replacedVoteDoesNotCount() {
        quorum.addVote(0, "old");
        quorum.addVote(0, "new");
        assertThat(quorum.addVote(1, "old")).isNull();
        assertThat(quorum.addVote(NodeConfig.SHADOW_INDEX_OFFSET, "new")).isEqualTo("new");
    }

    @Test
    void onlyTheCommonPrefixIsAcceptedInEitherOrder() {
        var longFirst = new Quorum<String>((value, other) -> other.startsWith(value));
        longFirst.addVote(0, "abc");
        assertThat(longFirst.addVote(1, "ab")).isEqualTo("ab");

        var shortFirst = new Quorum<String>((value, other) -> other.startsWith(value));
        shortFirst.addVote(0, "ab");
        assertThat(shortFirst.addVote(1, "abc")).isEqualTo("ab");
    }

    @Test
    void bitSetNeedsTwoDifferentComputations() {
        int voters = Quorum.addVoter(Quorum.addVoter(0, 2), 2);
        assertThat(Quorum.isReached(voters)).isFalse();
        assertThat(Quorum.isReached(Quorum.addVoter(voters, 3))).isTrue();
        assertThatThrownBy(() -> Quorum.addVoter(voters, -1)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
