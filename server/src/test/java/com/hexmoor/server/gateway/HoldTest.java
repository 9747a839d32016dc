package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of holds on a simulated cluster. The payer has the accounts 1, and the payee the accounts 2. */
class HoldTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final FrameClient payer = connectMember("payer", 1);
    private final FrameClient payee = connectMember("payee", 2);

    @Test
    void partialPostMovesItsAmountOnceAndReleasesTheRest() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        assertThat(readAccount(USD, 1)).isEqualTo(new AccountRecord(1, 400, 0, Operation.STATE_OPEN, 600, 0));
        assertThat(readAccount(USD, 2)).isEqualTo(new AccountRecord(2, 1000, 0, Operation.STATE_OPEN, 0, 600));

        var first = (ResolutionAnswer.Resolved) resolveHold(payee, hold, true, 250);

        assertThat(first)
                .isEqualTo(new ResolutionAnswer.Resolved(HoldState.POSTED, true, false, hold + 1, first.timeMillis()));
        assertThat(resolveHold(payee, hold, true, 250))
                .isEqualTo(new ResolutionAnswer.Resolved(HoldState.POSTED, true, true, hold + 1, first.timeMillis()));
        assertThat(List.of(
                        resolveHold(payee, hold, true, 251),
                        resolveHold(payee, hold, true, 0),
                        resolveHold(payee, hold, false, 0)))
                .containsOnly(
                        new ResolutionAnswer.Resolved(HoldState.POSTED, false, false, hold + 1, first.timeMillis()));
        assertThat(readAccount(USD, 1)).isEqualTo(new AccountRecord(1, 750, 0, Operation.STATE_OPEN));
        assertThat(readAccount(USD, 2)).isEqualTo(new AccountRecord(2, 1250, 0, Operation.STATE_OPEN));
        assertThat(payer.callGateway(
                                new Request.ReadStatement(Request.LATEST, USD, 1, 0, Long.MAX_VALUE, "", 10),
                                Reply.Statement.class)
                        .entries())
                .map(entry -> List.of(entry.position(), entry.idLow(), entry.amount(), entry.balanceAfter()))
                .containsExactly(List.of(hold + 1, 1L, -250L, 750L));
    }

    @Test
    void postOfTheHeldAmountRepeatsAPostWithoutAnAmount() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        resolveHold(payee, hold, true, 0);

        assertThat(((ResolutionAnswer.Resolved) resolveHold(payee, hold, true, 600)).isDuplicate())
                .isTrue();
        assertThat(getFailureCode(resolveHold(payee, hold, true, 601))).isEqualTo(ErrorCode.INVALID_TRANSFER);
        assertThat(getFailureCode(resolveHold(payee, hold, false, 5))).isEqualTo(ErrorCode.INVALID_TRANSFER);
    }

    @Test
    void checksUseTheAvailableAmountAndTheIncomingCredits() {
        commitHold(createHold(1, 1000, HOUR_MILLIS));

        assertThat(fixture.admin.submitOperations(
                        Operations.createTransfer(2, USD, 1, 3, 1),
                        Operations.createTransfer(3, USD, 3, 4, 1).addCondition(USD, 1, 1, Long.MAX_VALUE),
                        Operations.createTransfer(4, USD, 3, 4, 1).addCondition(USD, 1, 0, 999),
                        Operations.createTransfer(5, USD, 3, 4, 1).addCondition(USD, 2, 0, 1999),
                        Operations.createTransfer(6, USD, 3, 4, 1)
                                .addCondition(USD, 2, 1000, 2000)
                                .addCondition(USD, 1, 0, 1000),
                        Operations.createTransfer(7, USD, 2, 4, 1000),
                        new Operation().resetUpdate(0, 8, USD, 2, Operation.UNCHANGED, Operation.STATE_CLOSED),
                        new Operation().resetUpdate(0, 9, USD, 1, Operation.UNCHANGED, Operation.STATE_CLOSED)))
                .map(result -> Outcome.getCode(result.outcome()))
                .containsExactly(
                        Outcome.INSUFFICIENT_FUNDS,
                        Outcome.CONDITION_FAILED,
                        Outcome.CONDITION_FAILED,
                        Outcome.CONDITION_FAILED,
                        Outcome.COMMITTED,
                        Outcome.COMMITTED,
                        Outcome.BALANCE_NOT_ZERO,
                        Outcome.BALANCE_NOT_ZERO);
    }

    @Test
    void holdOnSeveralLedgersIsReservedOnAllOrNoneAndPostsAfterAFreeze() {
        FrameClient.Result unfunded = payer.submitOperation(
                createHold(2, 10, HOUR_MILLIS).addLeg(EUR, 1, -1001).addLeg(EUR, 2, 1001));
        assertThat(unfunded.outcome()).isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2));
        assertThat(readAccount(USD, 1).hasHolds()).isFalse();
        long hold = commitHold(createHold(1, 10, HOUR_MILLIS).addLeg(EUR, 1, -7).addLeg(EUR, 2, 7));
        fixture.admin.submitOperation(
                new Operation().resetUpdate(0, 3, EUR, 1, Operation.UNCHANGED, Operation.STATE_FROZEN));

        assertThat(getFailureCode(resolveHold(payee, hold, true, 5))).isEqualTo(ErrorCode.INVALID_TRANSFER);
        assertThat(resolveHold(payee, hold, true, 0)).isInstanceOf(ResolutionAnswer.Resolved.class);

        assertThat(readAccount(USD, 1)).isEqualTo(new AccountRecord(1, 990, 0, Operation.STATE_OPEN));
        assertThat(readAccount(EUR, 1)).isEqualTo(new AccountRecord(1, 993, 0, Operation.STATE_FROZEN));
    }

    @Test
    void onlyTheResolverPostsAndAnUnscopedAdminMayVoid() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        FrameClient stranger = connectMember("stranger", 5);
        FrameClient scopedAdmin = fixture.connectWithNewToken("operator", TokenRole.ADMIN, new ScopeRange(USD, 1, 2));

        assertThat(List.of(
                        resolveHold(payer, hold, true, 0),
                        resolveHold(payer, hold, false, 0),
                        resolveHold(fixture.admin, hold, true, 0),
                        resolveHold(scopedAdmin, hold, false, 0)))
                .map(HoldTest::getFailureCode)
                .containsOnly(ErrorCode.FORBIDDEN);
        assertThat(getFailureCode(resolveHold(stranger, hold, false, 0))).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(stranger.getFailureCode(new Request.ReadHold(USD, hold))).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(stranger.getFailureCode(new Request.ListHolds(USD, 1, 0, 10)))
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(payee.callGateway(new Request.ReadHold(USD, hold), Reply.Hold.class)
                        .details()
                        .legs())
                .containsExactly(new Terms.NetAmount(USD, 2, 600));
        assertThat(((ResolutionAnswer.Resolved) resolveHold(fixture.admin, hold, false, 0)).state())
                .isEqualTo(HoldState.VOIDED);
        assertThat(readAccount(USD, 1)).isEqualTo(new AccountRecord(1, 1000, 0, Operation.STATE_OPEN));
    }

    /** A gateway with a reader of events has the records in its rings. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolutionMustNameACommittedHoldByItsLedgerPositionAndId(boolean followsEvents) {
        if (followsEvents) {
            payee.callGateway(new Request.ReadEvents("", 1, List.of(), 10, 0), Reply.Events.class);
        }
        long rejected = payer.submitOperation(createHold(2, 5000, HOUR_MILLIS)).position();
        long transfer = payer.submitOperation(Operations.createTransfer(3, USD, 1, 2, 1))
                .position();
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        fixture.runForMillis(100);

        Reply.Resolutions reply = payee.callGateway(
                new Request.ResolveHolds(List.of(
                        new ResolutionItem(USD, rejected, 0, 2, true, 0),
                        new ResolutionItem(USD, transfer, 0, 3, true, 0),
                        new ResolutionItem(USD, hold, 0, 2, true, 0),
                        new ResolutionItem(EUR, hold, 0, 1, true, 0),
                        new ResolutionItem(USD, hold + 1000, 0, 1, true, 0),
                        new ResolutionItem(USD, 0, 0, 1, true, 0))),
                Reply.Resolutions.class);

        assertThat(reply.answers()).hasSize(6).map(HoldTest::getFailureCode).containsOnly(ErrorCode.NOT_FOUND);
        assertThat(fixture.admin
                        .submitOperation(createHold(1, 600, HOUR_MILLIS).convertToResolution(HoldState.POSTED, hold, 0))
                        .code())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(resolveHold(payee, hold, true, 0)).isInstanceOf(ResolutionAnswer.Resolved.class);
        fixture.runForMillis(100);
        assertThat(getFailureCode(resolveHold(payee, hold + 1, true, 0))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1})
    void fundsOfAnExpiredHoldAreAvailableWithinASecondOnAnIdleLog(int stoppedGateway) {
        Operation operation = createHold(1, 600, 3000).addLeg(EUR, 1, -7).addLeg(EUR, 2, 7);
        long hold = commitHold(operation);
        if (stoppedGateway >= 0) {
            fixture.findMachines(Role.GATEWAY).get(stoppedGateway).crash();
        }
        fixture.runForMillis(4000);

        FrameClient reader = fixture.connectClient(stoppedGateway == 0 ? 1 : 0, GatewayFixture.ADMIN_SECRET);
        Reply.Records log = reader.callGateway(new Request.ReadLog(hold + 1, 10), Reply.Records.class);
        RecordPage.Cursor expiry = log.page().openCursor();
        assertThat(expiry.readNext()).isTrue();
        assertThat(log.principals().get(expiry.getPrincipal())).isEqualTo("system");
        assertThat(expiry.getTimeMillis() * 1000 - operation.holdUntilMicros).isBetween(0L, 900_000L);
        assertThat(reader.callGateway(new Request.ReadHold(EUR, hold), Reply.Hold.class)
                        .details()
                        .state())
                .isEqualTo(HoldState.EXPIRED);
        assertThat(resolveHold(reader, hold, false, 0))
                .isEqualTo(new ResolutionAnswer.Resolved(
                        HoldState.EXPIRED, false, false, hold + 1, expiry.getTimeMillis()));
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
    void expiryIgnoresTheGatewaysClocksAndAnEarlierCutoff(long offsetMillis) {
        fixture.findMachines(Role.GATEWAY).forEach(machine -> machine.setClockOffsetMillis(offsetMillis));
        Operation operation = createHold(1, 600, 3000);
        long hold = commitHold(operation);
        commitHold(createHold(2, 100, HOUR_MILLIS / 2));
        fixture.runForMillis(operation.holdUntilMicros / 1000 - getNowMillis() - 50);
        fixture.admin.callGateway(new Request.FindPosition(getNowMillis()), Reply.Position.class);

        fixture.runForMillis(500);

        assertThat(readState(hold)).isEqualTo(HoldState.EXPIRED);
        assertThat(readAccount(USD, 1).held()).isEqualTo(100);
    }

    @Test
    void lostLedgerBlocksOnlyTheListingsOfAccountsInItsUndecidedHolds() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        List<SimulatedMachine> stalled = stallHold(Operations.createTransfer(2, USD, 3, 4, 5));
        long laterHold = commitHold(createHold(3, 100, HOUR_MILLIS));
        resolveHold(payee, hold, false, 0);

        assertThat(payer.callGateway(new Request.ListHolds(USD, 1, 0, 10), Reply.Holds.class)
                        .parts())
                .map(HoldPart::holdPosition)
                .containsExactly(laterHold);
        long requestId = fixture.admin.sendRequest(FrameClient.TIMEOUT_MILLIS, new Request.ListHolds(USD, 3, 0, 10));
        fixture.runForMillis(300);
        stalled.forEach(SimulatedMachine::resume);
        assertThat(((Reply.Holds) fixture.admin.waitForReply(requestId)).parts())
                .map(HoldPart::amount)
                .containsExactly(-5L);
    }

    /** Such a statement subtracts the operations after the decided position from the current balance. */
    @Test
    void recentStatementIgnoresAHoldBehindAnUndecidedOperation() {
        fixture.runForMillis(10);
        long fromMillis = getNowMillis();
        fixture.runForMillis(10);
        payer.submitOperation(Operations.createTransfer(3, USD, 1, 2, 10));
        stallHold(Operations.createTransfer(2, USD, 3, 4, 5));
        commitHold(createHold(1, 600, HOUR_MILLIS));

        assertThat(payer.callGateway(
                                new Request.ReadStatement(Request.LATEST, USD, 1, fromMillis, Long.MAX_VALUE, "", 10),
                                Reply.Statement.class)
                        .entries())
                .map(Reply.Entry::balanceAfter)
                .containsExactly(990L);
    }

    @Test
    void onlyATokenThatMayLookTheHoldUpSeesLegsOutsideItsScope() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));

        assertThat(Stream.of(payer, connectMember("auditor", 1), fixture.admin))
                .map(client -> client.callGateway(new Request.ReadHold(USD, hold), Reply.Hold.class)
                        .details()
                        .legs()
                        .size())
                .containsExactly(2, 1, 2);
    }

    /** The ledger's heap has room for 2,048 parts, and a hold has two. */
    @Test
    void burstOfHoldsStaysWithinThePrincipalsShare() {
        fixture.admin.submitOperation(new Operation().resetUpdate(0, 1, USD, 1, 1_000_000, Operation.UNCHANGED));

        List<FrameClient.Result> results = payer.submitOperations(LongStream.range(0, 3000)
                .mapToObj(id -> createHold(id, 1, HOUR_MILLIS))
                .toArray(Operation[]::new));

        assertThat(results.stream().filter(result -> result.code() == null).count())
                .isBetween(100L, 640L);
    }

    @Test
    void postsAndExpiriesMakeTheReplicasCheckTheirHolds() {
        commitHold(createHold(2, 100, 500));
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        resolveHold(payee, hold, true, 0);
        fixture.runForMillis(2000);

        Reply.Records log = fixture.admin.callGateway(new Request.ReadLog(hold + 1, 10), Reply.Records.class);
        var checkedKinds = new ArrayList<OperationKind>();
        for (RecordPage.Cursor record = log.page().openCursor(); record.readNext(); ) {
            var resolution = new Operation();
            ByteReader payload = record.wrapPayload();
            RecordPayload.decodeOperation(payload, resolution);
            if (RecordPayload.hasHoldCheck(payload)) {
                checkedKinds.add(resolution.type);
            }
        }
        assertThat(checkedKinds).containsExactly(OperationKind.POST_HOLD, OperationKind.EXPIRE_HOLD);
    }

    @Test
    void postJustAfterTheDeadlineExecutesAsTheExpiry() {
        Operation operation = createHold(1, 600, 1000);
        long hold = commitHold(operation);
        fixture.runForMillis(operation.holdUntilMicros / 1000 - getNowMillis() + 1);

        assertThat(((ResolutionAnswer.Resolved) resolveHold(payee, hold, true, 0)).state())
                .isEqualTo(HoldState.EXPIRED);

        Reply.Records log = fixture.admin.callGateway(new Request.ReadLog(hold + 1, 1), Reply.Records.class);
        assertThat(log.principals()).contains("payee");
        assertThat(readAccount(USD, 1)).isEqualTo(new AccountRecord(1, 1000, 0, Operation.STATE_OPEN));
        assertThat(payer.submitOperation(createHold(2, 1, -1)).outcome()).isEqualTo(Outcome.EXPIRED);
    }

    @Test
    void principalAtItsShareOfTheHeapIsRefusedUntilItsHoldsExpire() {
        fixture.admin.submitOperation(new Operation().resetUpdate(0, 1, USD, 1, 1_000_000, Operation.UNCHANGED));
        Operation first = createHold(-4, 1, 20_000);
        long firstPosition = commitHold(first);
        int committedCount = 0;
        for (List<FrameClient.Result> results = List.of();
                results.stream().allMatch(result -> result.code() == null); ) {
            committedCount += results.size();
            assertThat(committedCount).isLessThan(5000);
            results = payer.submitOperations(LongStream.range(committedCount, committedCount + 50)
                    .mapToObj(id -> createHold(id, 1, 20_000))
                    .toArray(Operation[]::new));
            fixture.runForMillis(200);
        }

        assertThat(payer.submitOperation(createHold(-1, 1, HOUR_MILLIS)).message())
                .contains("open holds");
        assertThat(payer.submitOperation(first))
                .extracting(FrameClient.Result::outcome, FrameClient.Result::position)
                .containsExactly(Outcome.markDuplicate(Outcome.COMMITTED), firstPosition);
        assertThat(payer.submitOperation(Operations.createTransfer(-2, USD, 1, 2, 1))
                        .outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(fixture.admin.submitOperation(createHold(-3, 1, HOUR_MILLIS)).outcome())
                .isEqualTo(Outcome.COMMITTED);
        fixture.runForMillis(21_000);
        long hold = commitHold(createHold(-1, 1, HOUR_MILLIS));
        Reply.Holds open = payer.callGateway(new Request.ListHolds(USD, 1, 0, 10), Reply.Holds.class);
        assertThat(open.parts())
                .hasSize(2)
                .last()
                .extracting(HoldPart::holdPosition)
                .isEqualTo(hold);
    }

    @Test
    void holdThatExceedsTheShareFencesItsAccountsButNoResolution() {
        fixture.admin.submitOperation(new Operation().resetUpdate(0, 1, USD, 1, 1_000_000, Operation.UNCHANGED));
        FrameClient client = fixture.openLink(0);
        String secret = fixture.createToken("payee", TokenRole.TRANSFER).secret();
        client.sendFrame(new Hello(Hello.VERSION, secret, true)::encode);
        long firstPosition =
                client.submitOperation(createHold(1, 1, HOUR_MILLIS)).position();
        for (int id = 2; client.submitOperation(createHold(id, 1, HOUR_MILLIS)).code() == null; id++) {
            assertThat(id).isLessThan(5000);
        }

        assertThat(client.submitOperations(
                        Operations.createTransfer(-1, USD, 1, 3, 1), Operations.createTransfer(-2, USD, 3, 4, 1)))
                .allMatch(result -> result.message().contains("open holds"));
        assertThat(client.submitOperation(Operations.createTransfer(-3, USD, 5, 6, 1))
                        .outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(resolveHold(client, firstPosition, true, 0)).isInstanceOf(ResolutionAnswer.Resolved.class);
    }

    @Test
    void approvalCoversAHoldOnlyWithItsResolverAndDeadline() {
        long untilMicros = 1000 * (getNowMillis() + HOUR_MILLIS);
        var term = new Terms.HoldTerm(untilMicros, "payee");

        assertThat(List.of(
                        submitApproved(null, createDirectDebit().convertToHold(untilMicros, "payee")),
                                submitApproved(term, createDirectDebit()),
                        submitApproved(term, createDirectDebit().convertToHold(untilMicros + 1, "payee")),
                                submitApproved(term, createDirectDebit().convertToHold(untilMicros, "payer"))))
                .map(FrameClient.Result::code)
                .containsOnly(ErrorCode.FORBIDDEN);
        FrameClient.Result hold = submitApproved(term, createDirectDebit().convertToHold(untilMicros, ""));
        assertThat(hold.outcome()).isEqualTo(Outcome.COMMITTED);
        fixture.admin.callGateway(new Request.RotateApprovalKey(), Reply.Position.class);
        assertThat(((ResolutionAnswer.Resolved) resolveHold(payee, hold.position(), true, 0)).state())
                .isEqualTo(HoldState.POSTED);
    }

    /** The restarted sequencers' disks could be old copies, which lack the hold. */
    @Test
    void resolutionFromBeforeARestartOfTheSequencersIsNotSequenced() {
        long hold = commitHold(createHold(1, 600, HOUR_MILLIS));
        fixture.findMachines(Role.SEQUENCER).forEach(SimulatedMachine::crash);
        long requestId = payee.sendRequest(
                FrameClient.TIMEOUT_MILLIS,
                new Request.ResolveHolds(List.of(new ResolutionItem(USD, hold, 0, 1, true, 0))));
        fixture.runForMillis(20);
        fixture.findMachines(Role.SEQUENCER).forEach(machine -> machine.start(NodeFactory::createNode));

        ResolutionAnswer answer =
                ((Reply.Resolutions) payee.waitForReply(requestId)).answers().getFirst();

        assertThat(answer).asString().contains("the sequencers have restarted");
        assertThat(((ResolutionAnswer.Resolved) resolveHold(payee, hold, true, 0)).isDuplicate())
                .isFalse();
    }

    @Test
    void invalidHoldsAreRefused() {
        Operation wide = createHold(1, 1, HOUR_MILLIS);
        while (wide.legCount <= Operation.MAX_HOLD_LEGS) {
            wide.addLeg(USD, 1, -1).addLeg(USD, 2, 1);
        }

        assertThat(fixture.admin.submitOperations(
                        wide,
                        createHold(2, 1, HOUR_MILLIS).addLeg(USD, 2, -1).addLeg(USD, 3, 1),
                        createHold(3, (1L << 61) + 1, HOUR_MILLIS),
                        createHold(4, 1, HOUR_MILLIS).convertToHold(0, "a b")))
                .map(FrameClient.Result::code)
                .containsOnly(ErrorCode.INVALID_TRANSFER);
    }

    /** Pauses every copy of EUR, and submits transfer as a hold with legs there too. Returns the paused machines. */
    private List<SimulatedMachine> stallHold(Operation transfer) {
        List<SimulatedMachine> machines = fixture.cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().ledgers().contains(EUR))
                .toList();
        machines.forEach(SimulatedMachine::pause);
        fixture.admin.sendOperations(
                FrameClient.TIMEOUT_MILLIS,
                transfer.addLeg(EUR, 3, -1).addLeg(EUR, 4, 1).convertToHold(1000 * (getNowMillis() + HOUR_MILLIS), ""));
        fixture.runForMillis(20);
        return machines;
    }

    private HoldState readState(long hold) {
        return payer.callGateway(new Request.ReadHold(USD, hold), Reply.Hold.class)
                .details()
                .state();
    }

    private Operation createDirectDebit() {
        Operation transfer = Operations.createTransfer(1, USD, 1, 2, 10);
        transfer.expiresAtMicros = Long.MAX_VALUE - 1;
        return transfer;
    }

    /** The payee submits operation with an approval of the payer. */
    private FrameClient.Result submitApproved(Terms.HoldTerm term, Operation operation) {
        var terms = new Terms(
                "payee", false, 0, 1, Long.MAX_VALUE - 1, List.of(new Terms.NetAmount(USD, 1, -10)), List.of(), term);
        operation.approvals[0] = payer.callGateway(new Request.CreateApproval(terms), Reply.Approval.class)
                .approval()
                .getBytes(StandardCharsets.UTF_8);
        operation.approvalCount = 1;
        return payee.submitOperation(operation);
    }

    private FrameClient connectMember(String principal, long account) {
        return fixture.connectWithNewToken(
                principal,
                TokenRole.TRANSFER,
                new ScopeRange(USD, account, account),
                new ScopeRange(EUR, account, account));
    }

    private long getNowMillis() {
        return SimulatedProcess.getTrueEpochMillis(fixture.scheduler);
    }

    private Operation createHold(long id, long amount, long durationMillis) {
        return Operations.createTransfer(id, USD, 1, 2, amount)
                .convertToHold(1000 * (getNowMillis() + durationMillis), "payee");
    }

    private long commitHold(Operation hold) {
        FrameClient.Result result = payer.submitOperation(hold);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.COMMITTED);
        return result.position();
    }

    /** The hold must have the id 1. */
    private static ResolutionAnswer resolveHold(FrameClient client, long hold, boolean isPost, long amount) {
        return client.callGateway(
                        new Request.ResolveHolds(List.of(new ResolutionItem(USD, hold, 0, 1, isPost, amount))),
                        Reply.Resolutions.class)
                .answers()
                .getFirst();
    }

    private static ErrorCode getFailureCode(ResolutionAnswer answer) {
        return ((ResolutionAnswer.Failed) answer).failure().code();
    }

    private AccountRecord readAccount(int ledger, long account) {
        return fixture.admin
                .callGateway(
                        new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(ledger, account))),
                        Reply.Balances.class)
                .accounts()
                .getFirst();
    }
}
