package com.hexmoor.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import org.junit.jupiter.api.Test;

/** One computation has sent the outcome id_conflict for an operation on two ledgers. */
class VerdictQuorumTest {
    private final VerdictQuorum quorum = new VerdictQuorum();
    private final VerdictQuorum.Vote conflict = quorum.getOrAddVote(0, 1);
    private final VerdictQuorum.Vote other = quorum.getOrAddVote(1, 0);

    VerdictQuorumTest() {
        conflict.setOutcome(Outcome.ID_CONFLICT);
    }

    @Test
    void freshIdOnOneLedgerIsNoContradiction() {
        other.addRead(0, LegRead.PASSED);
        assertThat(quorum.isContradicted(other)).isFalse();
        assertThat(quorum.isContradicted(conflict)).isFalse();
    }

    @Test
    void differentFailuresOfAWideTransferDecideNothing() {
        conflict.setOutcome(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 500));
        other.setOutcome(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 501));
        ReadSet agreed = quorum.countVote(other);
        agreed.setShape(OperationCodec.packShape(1, Operation.MAX_LEGS + 1, 0));
        assertThat(agreed.decide()).isEqualTo(Outcome.UNDECIDED);

        other.setOutcome(conflict.decide());
        assertThat(quorum.countVote(other).decide())
                .isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 500));
    }

    @Test
    void commitIsAContradiction() {
        other.setOutcome(Outcome.COMMITTED);
        assertThat(quorum.isContradicted(other)).isTrue();
        assertThat(quorum.isContradicted(conflict)).isTrue();
    }
}
