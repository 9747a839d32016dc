package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Creates a token for one account, probes inside and outside its scope on every gateway, and revokes it. The history
 * records none of its transfers, so the history checker fails if one is sequenced.
 */
final class TokenCheck {
    private static final long SCOPED_ACCOUNT = AccountUniverse.PROBE_ACCOUNTS.getFirst();
    private static final long OTHER_ACCOUNT = AccountUniverse.PROBE_ACCOUNTS.getLast();
    private static final int TIMEOUT_MILLIS = 3000;
    private static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;

    /** While every gateway reaches the leader, a revocation arrives one network hop after its commit. */
    private static final long MAX_REVOCATION_DELAY_NANOS = 2 * SECOND;

    private final SimulationContext context;
    private final RandomChoices random;
    private final SimulatedClient admin;
    private final List<NodeConfig> gateways;
    private final Map<NodeConfig, Connection> connections = new HashMap<>();
    private final Set<NodeConfig> refusingGateways = new HashSet<>();
    private long revocationNanos = Long.MAX_VALUE;
    private long healNanos = Long.MAX_VALUE;
    private boolean hasAnsweredRead;
    private boolean isFinished = true;

    TokenCheck(SimulationContext context, SimulatedClient admin) {
        this.context = context;
        this.admin = admin;
        random = context.getRandom();
        gateways = context.getCluster().getConfig().findNodes(Role.GATEWAY);
    }

    /** Creates the token now, and revokes it within durationNanos of its first answered read. */
    void startProbes(long durationNanos) {
        isFinished = false;
        var scope = List.of(new ScopeRange(0, SCOPED_ACCOUNT, SCOPED_ACCOUNT));
        admin.sendRequestWithRetries(
                new Request.CreateToken("scoped", TokenRole.TRANSFER, scope),
                reply -> sendProbes((Reply.CreatedToken) reply, durationNanos));
    }

    /** On a healed cluster, waits until the token has worked, has been revoked, and is refused by every gateway. */
    void requireRevocation() {
        healNanos = context.getScheduler().getNowNanos();
        context.requireProgress(
                "every gateway refuses a revoked token",
                PROGRESS_TIMEOUT_NANOS,
                () -> isFinished || refusingGateways.size() == gateways.size(),
                () -> "hasAnsweredRead=" + hasAnsweredRead + " revocationNanos=" + revocationNanos);
        isFinished = true;
    }

    private void sendProbes(Reply.CreatedToken token, long durationNanos) {
        if (isFinished) {
            return;
        }
        NodeConfig gateway = random.pickElement(gateways);
        Connection connection = connections.compute(
                gateway,
                (_, current) -> current != null && current.isOpen()
                        ? current
                        : new FrameConnection(context, gateway.index(), token.secret()));
        probeOutsideScope(connection);
        long sendNanos = context.getScheduler().getNowNanos();
        connection.sendRequest(createRead(SCOPED_ACCOUNT), TIMEOUT_MILLIS, reply -> {
            if (reply instanceof Reply.Balances) {
                onAnsweredRead(token.token().id(), sendNanos, durationNanos);
            } else if (reply instanceof Reply.Failure failure && failure.code() != ErrorCode.UNAUTHENTICATED) {
                require(failure.code().isRetryable(), "a read in scope is accepted", failure::toString);
            } else if (sendNanos > Math.max(revocationNanos, healNanos)) {
                refusingGateways.add(gateway);
            }
        });
        context.getScheduler()
                .schedule(random.drawLogUniform(20, 400) * MILLISECOND, () -> sendProbes(token, durationNanos));
    }

    private void probeOutsideScope(Connection connection) {
        String promise = "a scope is enforced";
        String ledger = context.getLedgers().getCode(0);
        var legs = List.of(new Leg(ledger, OTHER_ACCOUNT, -1), new Leg(ledger, SCOPED_ACCOUNT, 1));
        var debit = new Transfer(TransferId.of(1), legs, List.of(), null, null);
        connection.submitItems(
                List.of(new Connection.Item(
                        debit,
                        result -> require(
                                result == null || result.code() == ResultCode.FORBIDDEN,
                                promise,
                                () -> "got " + result))),
                TIMEOUT_MILLIS);
        connection.sendRequest(
                createRead(OTHER_ACCOUNT),
                TIMEOUT_MILLIS,
                reply -> require(!(reply instanceof Reply.Balances), promise, () -> "got " + reply));
    }

    private void onAnsweredRead(String tokenId, long sendNanos, long durationNanos) {
        long connectedNanos = context.getScenario() == Scenario.RANDOM_FAULTS ? healNanos : 0;
        require(
                sendNanos - MAX_REVOCATION_DELAY_NANOS < Math.max(revocationNanos, connectedNanos),
                "a revoked token reads nothing",
                () -> "a read sent at " + sendNanos + " was answered, with revocationNanos=" + revocationNanos);
        if (!hasAnsweredRead) {
            hasAnsweredRead = true;
            context.getScheduler().schedule(random.source().nextLong(durationNanos), () -> revokeToken(tokenId));
        }
    }

    private void revokeToken(String tokenId) {
        admin.sendRequestWithRetries(new Request.RevokeToken(tokenId), _ -> {
            revocationNanos = context.getScheduler().getNowNanos();
            context.getStatistics().addCount("tokens_revoked", 1);
        });
    }

    /** With a minimum position the gateway needs no leader, so only its own token table protects the read. */
    private static Request createRead(long account) {
        return new Request.ReadBalances(0, List.of(new Request.AccountKey(0, account)));
    }
}
