package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Retries of rejected approved transfers whose originals the gateway cannot read in time. The payer owns account 1, and the maker account 2. */
class RejectedRetryTest {
    private static final long EXPIRY_MICROS = Long.MAX_VALUE / 2;
    private static final long UNFUNDED_AMOUNT = 1_000_000;
    private static final Terms.NetAmount[] MAKER_LEGS = {
        new Terms.NetAmount(EUR, 2, -UNFUNDED_AMOUNT), new Terms.NetAmount(USD, 2, 1)
    };
    private static final int WITHHELD_DUPLICATE = Outcome.markDuplicate(Outcome.REASON_WITHHELD);
    private static final int NAMED_DUPLICATE =
            Outcome.markDuplicate(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0));

    /** Stands for replicas whose lookups wait for the archive. */
    private boolean dropsQueryReplies;

    private final GatewayFixture fixture =
            GatewayFixture.startCluster(Map.of("gateway_lookup_retries", "0"), FilteredGateway::new);
    private final FrameClient payer = connectMember("payer", 1);
    private final FrameClient maker = connectMember("maker", 2);
    private final byte[] quote = createApproval(maker, true, 0, MAKER_LEGS);

    @Test
    void retriesBeyondTheRateOfLookupsGetTheFirstResults() {
        Operation[] exchanges = LongStream.rangeClosed(1, 2000)
                .mapToObj(id -> createExchange(id, quote))
                .toArray(Operation[]::new);
        payer.submitOperations(exchanges);
        fixture.cluster
                .getNetwork()
                .setExtraLatencyNanos(fixture.getGateway(0).getSelf().index(), 15 * Scheduler.MILLISECOND);

        long firstNumber = payer.sendOperations(1000, exchanges);

        assertThat(LongStream.range(firstNumber, firstNumber + exchanges.length).mapToObj(payer::waitForResult))
                .extracting(FrameClient.Result::outcome)
                .containsOnly(WITHHELD_DUPLICATE);
    }

    @Test
    void retriesGetTheFirstResultsWithoutLookups() {
        Operation[] exchanges = LongStream.rangeClosed(1, 40)
                .mapToObj(id -> createExchange(id, id % 2 == 0 ? quote : createApproval(maker, false, id, MAKER_LEGS)))
                .toArray(Operation[]::new);
        List<Integer> expectedOutcomes = payer.submitOperations(exchanges).stream()
                .map(result -> Outcome.markDuplicate(result.outcome()))
                .toList();
        dropsQueryReplies = true;

        assertThat(payer.submitOperations(exchanges))
                .allMatch(result -> result.latencyNanos() < 2 * Scheduler.SECOND)
                .extracting(FrameClient.Result::outcome)
                .containsOnly(WITHHELD_DUPLICATE, NAMED_DUPLICATE)
                .containsExactlyElementsOf(expectedOutcomes);
    }

    @Test
    void stalledLookupsDelayNeitherARetryWithAShortTimeoutNorLaterLookups() {
        Operation[] exchanges = LongStream.rangeClosed(1, 40)
                .mapToObj(id -> createExchange(id, quote))
                .toArray(Operation[]::new);
        payer.submitOperations(exchanges);
        dropsQueryReplies = true;
        payer.sendOperations(25_000, exchanges);

        FrameClient.Result result = payer.waitForResult(payer.sendOperations(200, exchanges[0]));
        assertThat(result.outcome()).isEqualTo(WITHHELD_DUPLICATE);
        assertThat(result.latencyNanos()).isLessThan(200 * Scheduler.MILLISECOND);

        payer.waitForAllResults();
        dropsQueryReplies = false;
        assertThat(retryWithAnApprovalForItsId()).isEqualTo(WITHHELD_DUPLICATE);
    }

    @Test
    @ExpectedFailure("result of the retry")
    void retryWithAnotherKindOfApprovalGetsTheFirstResultWithoutALookup() {
        payer.submitOperation(createExchange(1, quote));
        dropsQueryReplies = true;

        assertThat(retryWithAnApprovalForItsId()).as("result of the retry").isEqualTo(WITHHELD_DUPLICATE);
    }

    @Test
    @ExpectedFailure("result of the retry")
    void retryThroughATokenThatCannotSeeTheOriginalGetsTheFirstResult() {
        payer.submitOperation(createExchange(1, quote));
        Operation retry = createExchange(
                1,
                createApproval(maker, false, 1, MAKER_LEGS),
                createApproval(payer, false, 1, new Terms.NetAmount(USD, 1, -1)));

        int outcome = connectMember("payer", 3).submitOperation(retry).outcome();

        assertThat(outcome).isIn(WITHHELD_DUPLICATE, NAMED_DUPLICATE);
        assertThat(outcome).as("result of the retry").isEqualTo(WITHHELD_DUPLICATE);
    }

    private int retryWithAnApprovalForItsId() {
        return payer.submitOperation(createExchange(1, createApproval(maker, false, 1, MAKER_LEGS)))
                .outcome();
    }

    private static Operation createExchange(long id, byte[]... approvals) {
        Operation exchange = new Operation()
                .resetTransfer(0, id)
                .addLeg(EUR, 2, -UNFUNDED_AMOUNT)
                .addLeg(EUR, 1, UNFUNDED_AMOUNT)
                .addLeg(USD, 1, -1)
                .addLeg(USD, 2, 1);
        exchange.expiresAtMicros = EXPIRY_MICROS;
        for (byte[] approval : approvals) {
            exchange.approvals[exchange.approvalCount++] = approval;
        }
        return exchange;
    }

    private static byte[] createApproval(FrameClient approver, boolean isReusable, long id, Terms.NetAmount... legs) {
        var terms = new Terms("payer", isReusable, 0, id, EXPIRY_MICROS, List.of(legs), List.of());
        return approver.callGateway(new Request.CreateApproval(terms), Reply.Approval.class)
                .approval()
                .getBytes(StandardCharsets.UTF_8);
    }

    private FrameClient connectMember(String principal, long account) {
        return fixture.connectWithNewToken(
                principal, TokenRole.TRANSFER, new ScopeRange(ScopeRange.EVERY_LEDGER, account, account));
    }

    private final class FilteredGateway implements Node {
        private final GatewayNode gateway;

        FilteredGateway(NodeRuntime runtime) {
            gateway = new GatewayNode(runtime);
        }

        @Override
        public void onMessage(Link link, ByteReader message) {
            ByteReader header = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
            if (!dropsQueryReplies
                    || link.getPeer() == Link.CLIENT
                    || MessageType.read(header) != MessageType.QUERY_REPLY) {
                gateway.onMessage(link, message);
            }
        }

        @Override
        public void onClosed(Link link) {
            gateway.onClosed(link);
        }

        @Override
        public long doWork(long nowNanos) {
            return gateway.doWork(nowNanos);
        }

        @Override
        public NodeStatus getStatus() {
            return gateway.getStatus();
        }
    }
}
