package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.cli.accounts.AccountOpener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.testing.api.SharedCluster;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class AccountOpenerTest {
    @Test
    void errorNamesARefusalThatFollowsAConflict() {
        var opener = new AccountOpener(
                SharedCluster.getClient(), 2, tag -> "line " + tag, new PrintWriter(Writer.nullWriter()));
        var opening = new Operation();
        opening.type = Operation.OPEN_ACCOUNT;
        opening.account = SharedCluster.openAccount("USD", 1);
        opener.addOpening(opening, 1);
        assertThatThrownBy(opener::awaitResults).hasMessageContaining("line 1: account_exists");

        opening.ledger = 99;
        opener.addOpening(opening, 2);

        assertThatThrownBy(opener::awaitResults).hasMessageContainingAll("line 1: account_exists", "line 2: ");
    }
}
