package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.ApprovalMapper;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An approval is valid in a restored cluster exactly if its token and its key are. */
class ApprovalRestoreTest {
    private static final long DEBTOR = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long CREDITOR = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final Instant EXPIRY = Instant.parse("2100-01-01T00:00:00Z");
    private static final int TIMEOUT_MILLIS = 5000;

    @Test
    void restoreKeepsTheApprovalsOfArchivedTokensAndKeys() {
        SimulationContext old =
                new StartedCluster(Map.of("archive_url", "file:/archive", "archive_interval_millis", "500")).context;
        String debtor = createToken(old, "debtor", DEBTOR);
        String creditor = createToken(old, "creditor", CREDITOR);
        Transfer rotated = createApproved(old, debtor, 1);
        sendRequest(old, ClusterGenerator.ADMIN_TOKEN, new Request.RotateApprovalKey());
        Transfer archived = createApproved(old, debtor, 2);
        long position = submitTransfer(old, creditor, archived).position();
        old.getScheduler().runFor(5 * SECOND);
        var backup = new SimulatedArchive(new SplittableRandom(1));
        backup.getObjects().putAll(old.getCluster().getArchive().getObjects());
        Transfer lost = createApproved(old, debtor, 3);
        assertThat(submitTransfer(old, creditor, lost).isCommitted()).isTrue();
        Transfer ofLostToken = createApproved(old, createToken(old, "debtor", DEBTOR), 4);

        SimulationContext restored = SimulatedRestores.restoreCluster(old, backup);
        new Supervisor(restored).restoreAll();
        restored.getScheduler().runFor(10 * SECOND);
        // This token gets the id of the lost one.
        createToken(restored, "debtor", DEBTOR);

        assertThat(submitTransfer(restored, creditor, archived))
                .matches(result -> result.duplicate() && result.position() == position);
        assertThat(submitTransfer(restored, creditor, lost))
                .matches(result -> result.isCommitted() && !result.duplicate());
        assertThat(submitTransfer(restored, creditor, lost)).matches(Result::duplicate);
        assertThat(submitTransfer(restored, creditor, rotated).message()).contains("key was rotated");
        assertThat(submitTransfer(restored, creditor, ofLostToken).message())
                .contains("not an approval of this cluster");
    }

    private static String createToken(SimulationContext context, String principal, long account) {
        var request =
                new Request.CreateToken(principal, TokenRole.TRANSFER, List.of(new ScopeRange(0, account, account)));
        return ((Reply.CreatedToken) sendRequest(context, ClusterGenerator.ADMIN_TOKEN, request)).secret();
    }

    private static Transfer createApproved(SimulationContext context, String secret, long number) {
        var id = new TransferId(0, number);
        ApprovalTerms terms = ApprovalTerms.forTransfer("creditor", id, EXPIRY, new Leg("USD", DEBTOR, -5));
        Reply reply = sendRequest(
                context, secret, new Request.CreateApproval(ApprovalMapper.createTerms(terms, context.getLedgers())));
        return Transfer.of(id, "USD", DEBTOR, CREDITOR, 5)
                .withExpiry(EXPIRY)
                .withApprovals(((Reply.Approval) reply).approval());
    }

    private static Reply sendRequest(SimulationContext context, String secret, Request request) {
        var replies = new ArrayList<Reply>();
        connectClient(context, secret).sendRequest(request, TIMEOUT_MILLIS, replies::add);
        context.requireProgress("a request is answered", 10 * SECOND, () -> !replies.isEmpty(), request::toString);
        return replies.getFirst();
    }

    private static Result submitTransfer(SimulationContext context, String secret, Transfer transfer) {
        var results = new ArrayList<Result>();
        connectClient(context, secret)
                .submitItems(List.of(new Connection.Item(transfer, results::add)), TIMEOUT_MILLIS);
        context.requireProgress("a transfer is answered", 10 * SECOND, () -> !results.isEmpty(), transfer::toString);
        return results.getFirst();
    }

    private static Connection connectClient(SimulationContext context, String secret) {
        return new FrameConnection(
                context,
                context.getCluster()
                        .getConfig()
                        .findNodes(Role.GATEWAY)
                        .getFirst()
                        .index(),
                secret);
    }
}
