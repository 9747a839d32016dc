package com.hexmoor.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import org.junit.jupiter.api.Test;

class ClaimTableTest {
    @Test
    void repeatGetsTheWidestOutcomeAndPosition() {
        Operation transfer =
                new Operation().resetTransfer(1, 2).addLeg(0, 1, -5).addLeg(0, 2, 5);
        transfer.collectParticipants();
        ClaimTable.HashedId id = ClaimTable.HashedId.hashOperation(transfer, 3);
        int outcome = Outcome.encodeLegFailure(Outcome.MAX_CODE, Outcome.MAX_INDEX);
        long position = (1L << 52) - 1;
        var claims = new ClaimTable();
        claims.addClaims(id, transfer, -1, position, outcome);

        assertThat(claims.findResolution(id, transfer, -1))
                .isEqualTo(new ClaimTable.Resolution(Outcome.markDuplicate(outcome), position));
        assertThat(claims.findResolution(id, transfer, -2).outcome()).isEqualTo(Outcome.ID_CONFLICT);
    }
}
