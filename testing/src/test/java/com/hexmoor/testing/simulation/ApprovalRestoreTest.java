package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An approval is valid in a restored cluster exactly if its token and its key are. */
class ApprovalRestoreTest {
    private static final long DEBTOR = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long CREDITOR = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final Instant EXPIRY = Instant.parse("2100-01-01T00:00:00Z");

    @Test
    void restoreKeepsTheApprovalsOfArchivedTokensAndKeys() {
        SimulationContext old =
                new StartedCluster(Map.of("archive_url", "file:/archive", "archive_interval_millis", "500")).context;
        String debtor = createToken(old, "debtor", DEBTOR);
        String creditor = createToken(old, "creditor", CREDITOR);
        Transfer rotated = createApproved(old, debtor, 1);
        new BlockingClient(old, ClusterGenerator.ADMIN_TOKEN).sendRequest(new Request.RotateApprovalKey());
        Transfer archived = createApproved(old, debtor, 2);
        long position =
                new BlockingClient(old, creditor).submitOperation(archived).position();
        old.getScheduler().runFor(5 * SECOND);
        var backup = new SimulatedArchive(new SplittableRandom(1));
        backup.getObjects().putAll(old.getCluster().getArchive().getObjects());
        Transfer lost = createApproved(old, debtor, 3);
        assertThat(new BlockingClient(old, creditor).submitOperation(lost).isCommitted())
                .isTrue();
        Transfer ofLostToken = createApproved(old, createToken(old, "debtor", DEBTOR), 4);

        SimulationContext restored = SimulatedRestores.restoreCluster(old, backup);
        new Supervisor(restored).restoreAll();
        restored.getScheduler().runFor(10 * SECOND);
        // This token gets the id of the lost one.
        createToken(restored, "debtor", DEBTOR);

        assertThat(new BlockingClient(restored, creditor).submitOperation(archived))
                .matches(result -> result.duplicate() && result.position() == position);
        assertThat(new BlockingClient(restored, creditor).submitOperation(lost))
                .matches(result -> result.isCommitted() && !result.duplicate());
        assertThat(new BlockingClient(restored, creditor).submitOperation(lost)).matches(Result::duplicate);
        assertThat(new BlockingClient(restored, creditor)
                        .submitOperation(rotated)
                        .message())
                .contains("key was rotated");
        assertThat(new BlockingClient(restored, creditor)
                        .submitOperation(ofLostToken)
                        .message())
                .contains("not an approval of this cluster");
    }

    static String createToken(SimulationContext context, String principal, long account) {
        var request =
                new Request.CreateToken(principal, TokenRole.TRANSFER, List.of(new ScopeRange(0, account, account)));
        return ((Reply.CreatedToken) new BlockingClient(context, ClusterGenerator.ADMIN_TOKEN).sendRequest(request))
                .secret();
    }

    private static Transfer createApproved(SimulationContext context, String secret, long number) {
        var id = new TransferId(0, number);
        ApprovalTerms terms = ApprovalTerms.forTransfer("creditor", id, EXPIRY, new Leg("USD", DEBTOR, -5));
        return Transfer.of(id, "USD", DEBTOR, CREDITOR, 5)
                .withExpiry(EXPIRY)
                .withApprovals(new BlockingClient(context, secret).createApproval(terms));
    }
}
