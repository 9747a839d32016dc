package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The kinds of stored data that format version 4 adds to a {@link FormatFixture}. The components are the values that its clients keep.
 * The constants describe the committed fixture, so they must not change.
 */
record Version4Content(String payerSecret, String makerSecret, String approval, String rotatedApproval) {
    /** One set of operations precedes the other traffic, so that only the archive has its records, and one follows it. */
    private static final int SET_COUNT = 2;

    private static final long PAYER_ACCOUNT = 7_000_000;
    private static final long MAKER_ACCOUNT = PAYER_ACCOUNT + 1;
    private static final long BLOCKED_ACCOUNT = PAYER_ACCOUNT + 2;
    private static final int WIDE_LEG_COUNT = 200;

    /** Enough sealed id partitions for a summary. */
    private static final int ORDERED_ID_COUNT = 1200;

    private static final Instant EXPIRY = Instant.parse("2100-01-01T00:00:00Z");
    private static final Request.CreateToken PAYER_TOKEN = new Request.CreateToken(
            "payer",
            TokenRole.MEMBER_ADMIN,
            List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, PAYER_ACCOUNT, PAYER_ACCOUNT)),
            EXPIRY.toEpochMilli());
    private static final ApprovalTerms QUOTE = ApprovalTerms.forQuote(
            "payer", EXPIRY, new Leg("EUR", MAKER_ACCOUNT, -9), new Leg("USD", MAKER_ACCOUNT, 10));

    /** The operations of one set. Each set has its own range of ids. */
    private enum Kind {
        APPROVED_TRANSFER(0),
        OPEN_HOLD(1),
        OPEN_FX_HOLD(2),
        POSTED_HOLD(3),
        VOIDED_HOLD(4),
        EXPIRED_HOLD(5),
        BLOCKING_UPDATE(6),
        BLOCKED_TRANSFER(7),
        OVERRIDE_TRANSFER(8),
        WIDE_TRANSFER(9),
        REJECTED_WIDE_TRANSFER(10);

        private final int idOffset;

        Kind(int idOffset) {
            this.idOffset = idOffset;
        }

        TransferId getId(int setIndex) {
            return new TransferId(4, setIndex * 100L + idOffset);
        }
    }

    /** Changes the layout, opens the accounts, and creates the tokens and approvals. */
    static Version4Content create(SimulationContext context, Workload workload) {
        changeLayout(context, workload);
        BlockingClient admin = connectAdmin(context);
        for (String ledger : List.of("USD", "EUR")) {
            LongStream.of(PAYER_ACCOUNT, MAKER_ACCOUNT, BLOCKED_ACCOUNT)
                    .forEach(account -> commitOperation(admin, new AccountOpening(ledger, account, 10_000, 0)));
        }
        var payer = (Reply.CreatedToken) admin.sendRequest(PAYER_TOKEN);
        // The gateway stores the number of a member's openings.
        commitOperation(new BlockingClient(context, payer.secret()), new AccountOpening("GBP", PAYER_ACCOUNT, 0, 0));
        var makerToken =
                (Reply.CreatedToken) admin.sendRequest(new Request.CreateToken("maker", TokenRole.TRANSFER, List.of()));
        var revoked =
                (Reply.CreatedToken) admin.sendRequest(new Request.CreateToken("revoked", TokenRole.READ, List.of()));
        admin.sendRequest(new Request.RevokeToken(revoked.token().id()));
        var makerClient = new SimulatedClient(context, "maker", makerToken.secret(), 5000);
        // These transfers are spread over 4 s, so that the archive gets snapshots among them.
        for (int index = 0; index < ORDERED_ID_COUNT; index++) {
            workload.submitOperations(makerClient, List.of(createOrderedTransfer(index)));
            context.getScheduler().runFor(SECOND / 300);
        }
        context.requireProgress("ordered ids commit", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        var maker = new BlockingClient(context, makerToken.secret());
        String rotatedApproval = maker.createApproval(QUOTE);
        admin.sendRequest(new Request.RotateApprovalKey());
        return new Version4Content(payer.secret(), maker.secret(), maker.createApproval(QUOTE), rotatedApproval);
    }

    private static void changeLayout(SimulationContext context, Workload workload) {
        var reconfiguration = new Reconfiguration(context, workload, 1);
        List<String> hostIds = List.of("ledger-eur-0", "ledger-eur-1", "ledger-eur-2", "standby-1");
        for (UnaryOperator<Layout> change : List.<UnaryOperator<Layout>>of(
                layout -> RepairChanges.setPaused(layout, true),
                layout -> LayoutChanges.addLedger(layout, "GBP", hostIds),
                layout -> LayoutChanges.addNode(layout, "spare", Role.SPARE, 0, "spare.example.net", 7400),
                layout -> RepairChanges.drainNode(layout, "spare"),
                layout -> LayoutChanges.addNode(layout, "standby-2", Role.STANDBY, 2, "standby-2.example.net", 7400),
                layout -> LayoutChanges.addStandbys(layout, List.of("USD"), "standby-2"),
                layout -> LayoutChanges.addNode(layout, "ledger-gbp", Role.LEDGER, 0, "ledger-gbp.example.net", 7400),
                layout -> LayoutChanges.moveReplica(layout, "GBP", "ledger-eur-0", "ledger-gbp"),
                layout -> LayoutChanges.replaceSequencer(
                        layout, "sequencer-1", "sequencer-3", "sequencer-3.example.net", 7400))) {
            reconfiguration.changeLayout(change, () -> {});
            reconfiguration.requireFinished();
        }
        context.requireProgress(
                "the sequencer is replaced",
                60 * SECOND,
                () -> context.getCluster()
                        .getConfig()
                        .layout()
                        .sequencerChange()
                        .equals(SequencerChange.NONE),
                () -> "");
        new FinalAudit(context, workload.getAdmin()).waitForAgreement();
    }

    void submitOperations(SimulationContext context, int setIndex) {
        BlockingClient admin = connectAdmin(context);
        var payer = new BlockingClient(context, payerSecret);
        var maker = new BlockingClient(context, makerSecret);
        commitOperation(
                payer, createExchange(Kind.APPROVED_TRANSFER.getId(setIndex)).withApprovals(approval));

        commitOperation(payer, createPayment(Kind.OPEN_HOLD.getId(setIndex)).withHold(EXPIRY, "maker"));
        commitOperation(admin, createExchange(Kind.OPEN_FX_HOLD.getId(setIndex)).withHold(EXPIRY, "maker"));
        Result posted = commitOperation(
                payer, createPayment(Kind.POSTED_HOLD.getId(setIndex)).withHold(EXPIRY, "maker"));
        resolveHold(maker, Resolution.createPost("USD", posted.position(), posted.id(), 7));
        Result voided = commitOperation(
                admin, createExchange(Kind.VOIDED_HOLD.getId(setIndex)).withHold(EXPIRY, "maker"));
        resolveHold(maker, Resolution.createVoid("EUR", voided.position(), voided.id()));
        Instant deadline = Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(context.getScheduler()) + 300);
        commitOperation(payer, createPayment(Kind.EXPIRED_HOLD.getId(setIndex)).withHold(deadline, null));

        commitOperation(
                admin,
                new AccountUpdate(
                        Kind.BLOCKING_UPDATE.getId(setIndex), "USD", BLOCKED_ACCOUNT, null, AccountState.BLOCKED));
        admin.submitOperation(createDefunding(Kind.BLOCKED_TRANSFER.getId(setIndex)));
        commitOperation(
                admin, createDefunding(Kind.OVERRIDE_TRANSFER.getId(setIndex)).withOverride(true));
        commitOperation(admin, createWideTransfer(Kind.WIDE_TRANSFER.getId(setIndex), MAKER_ACCOUNT));
        admin.submitOperation(createWideTransfer(Kind.REJECTED_WIDE_TRANSFER.getId(setIndex), BLOCKED_ACCOUNT));
        context.getScheduler().runFor(2 * SECOND);
    }

    /** Tells the history checker the terms of each approved transfer in order. */
    static void recordApprovals(SimulationContext context, List<LogEntry> order) {
        order.stream()
                .filter(entry -> !entry.approvedBy().isEmpty())
                .forEach(entry -> context.getHistory()
                        .getAuthorizations()
                        .recordApproval(entry.submittedOperation().id(), "maker", "maker", QUOTE));
    }

    /** Checks that the running cluster of context has the stored state, and can continue from it. order is its published order. */
    void verifyCluster(SimulationContext context, List<LogEntry> order) {
        // A gateway learns of ready replicas from the next health report, and these calls are not retried.
        context.getScheduler().runFor(SECOND);
        verifyTokens(context);
        Transfer ordered = createOrderedTransfer(ORDERED_ID_COUNT / 4);
        assertThat(new BlockingClient(context, makerSecret).submitOperation(ordered))
                .matches(retry -> retry.duplicate()
                        && retry.position() == findEntry(order, ordered.id()).position());
        var payer = new BlockingClient(context, payerSecret);
        assertThat(HoldMapper.createPage(
                                (Reply.Holds) payer.sendRequest(new Request.ListHolds(0, PAYER_ACCOUNT, 0, 100)))
                        .holds())
                .containsExactlyElementsOf(IntStream.range(0, SET_COUNT)
                        .boxed()
                        .flatMap(setIndex ->
                                Stream.of(Kind.OPEN_HOLD.getId(setIndex), Kind.OPEN_FX_HOLD.getId(setIndex)))
                        .map(id -> new HoldPage.Entry(findEntry(order, id).position(), EXPIRY, -10))
                        .toList());
        for (int setIndex = 0; setIndex < SET_COUNT; setIndex++) {
            verifyHolds(context, order, setIndex);
            verifyTransfers(context, order, setIndex);
        }
        commitOperation(
                payer, createExchange(Kind.APPROVED_TRANSFER.getId(SET_COUNT)).withApprovals(approval));
        assertThat(payer.submitOperation(createExchange(Kind.APPROVED_TRANSFER.getId(SET_COUNT + 1))
                                .withApprovals(rotatedApproval))
                        .message())
                .contains("key was rotated");
        assertThat(connectAdmin(context)
                        .submitOperation(createDefunding(Kind.BLOCKED_TRANSFER.getId(SET_COUNT)))
                        .code())
                .isEqualTo(ResultCode.ACCOUNT_BLOCKED);
    }

    /** A restore starts a new layout, so this applies only to the fixture's own cluster. */
    static void verifyLayout(SimulationContext context, int expectedClusterVersion) {
        var reply = (Reply.CurrentLayout) connectAdmin(context).sendRequest(new Request.ChangeLayout(new byte[0]));
        Layout layout = Layout.decode(new ByteReader(reply.layout()));

        assertThat(layout.clusterVersion()).isEqualTo(expectedClusterVersion);
        assertThat(layout.repair().isPaused()).isTrue();
        assertThat(layout.repair().drainedNodes())
                .containsExactly(layout.getNode("spare").index());
        assertThat(layout.removedNodes())
                .map(index -> layout.nodes().get(index).id())
                .containsExactly("sequencer-1");
        assertThat(layout.getNode("sequencer-3").role()).isEqualTo(Role.SEQUENCER);
        assertThat(layout.getNode("standby-2").ledgers()).containsExactly(0);
        assertThat(layout.getNode("ledger-gbp").ledgers()).containsExactly(2);
    }

    private static void verifyTokens(SimulationContext context) {
        assertThat(((Reply.Tokens) connectAdmin(context).sendRequest(new Request.ListTokens())).tokens())
                .map(token -> new Request.CreateToken(
                        token.principal(), token.role(), token.scope(), token.expiresAtMillis()))
                .contains(PAYER_TOKEN)
                .noneMatch(token -> token.principal().equals("revoked"));
    }

    private void verifyHolds(SimulationContext context, List<LogEntry> order, int setIndex) {
        var maker = new BlockingClient(context, makerSecret);
        Map.of(
                        Kind.OPEN_HOLD, HoldState.HELD,
                        Kind.OPEN_FX_HOLD, HoldState.HELD,
                        Kind.POSTED_HOLD, HoldState.POSTED,
                        Kind.VOIDED_HOLD, HoldState.VOIDED,
                        Kind.EXPIRED_HOLD, HoldState.EXPIRED)
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(expected -> {
                    LogEntry entry = findEntry(order, expected.getKey().getId(setIndex));
                    var reply = (Reply.Hold) maker.sendRequest(new Request.ReadHold(0, entry.position()));
                    HoldInfo hold = HoldMapper.createInfo(entry.position(), reply, context.getLedgers());
                    assertThat(hold.state()).isEqualTo(expected.getValue());
                    assertThat(hold.heldLegs())
                            .isEqualTo(((Hold) entry.operation()).transfer().legs());
                });

        Result posted = findEntry(order, Kind.POSTED_HOLD.getId(setIndex)).result();
        assertThat(resolveHold(maker, Resolution.createPost("USD", posted.position(), posted.id(), 7))
                        .duplicate())
                .isTrue();
        for (Kind kind : List.of(Kind.OPEN_HOLD, Kind.OPEN_FX_HOLD)) {
            Result open = findEntry(order, kind.getId(setIndex)).result();
            assertThat(resolveHold(maker, Resolution.createPost("USD", open.position(), open.id()))
                            .duplicate())
                    .isFalse();
        }
    }

    private void verifyTransfers(SimulationContext context, List<LogEntry> order, int setIndex) {
        Transfer exchange = createExchange(Kind.APPROVED_TRANSFER.getId(setIndex));
        LogEntry approved = findEntry(order, exchange.id());
        assertThat(approved.operation()).isEqualTo(exchange);
        assertThat(approved.approvedBy()).containsExactly("maker");
        assertThat(new BlockingClient(context, payerSecret).submitOperation(exchange.withApprovals(approval)))
                .matches(retry -> retry.duplicate() && retry.position() == approved.position());

        for (Transfer transfer : List.of(
                createDefunding(Kind.OVERRIDE_TRANSFER.getId(setIndex)).withOverride(true),
                createWideTransfer(Kind.WIDE_TRANSFER.getId(setIndex), MAKER_ACCOUNT))) {
            assertThat(findEntry(order, transfer.id()).operation()).isEqualTo(transfer);
        }
        assertThat(findEntry(order, Kind.REJECTED_WIDE_TRANSFER.getId(setIndex)).result())
                .matches(result -> result.code() == ResultCode.ACCOUNT_BLOCKED && result.leg() == WIDE_LEG_COUNT - 1);
    }

    private static LogEntry findEntry(List<LogEntry> order, TransferId id) {
        return order.stream()
                .filter(entry -> id.equals(entry.result().id()))
                .findFirst()
                .orElseThrow();
    }

    private static Transfer createPayment(TransferId id) {
        return Transfer.of(id, "USD", PAYER_ACCOUNT, MAKER_ACCOUNT, 10);
    }

    private static Transfer createOrderedTransfer(int index) {
        return Transfer.of(new TransferId(5, index), "USD", MAKER_ACCOUNT, PAYER_ACCOUNT, 1);
    }

    private static Transfer createDefunding(TransferId id) {
        return Transfer.of(id, "USD", BLOCKED_ACCOUNT, MAKER_ACCOUNT, 10);
    }

    private static Transfer createExchange(TransferId id) {
        return Transfer.of(
                        id,
                        new Leg("USD", PAYER_ACCOUNT, -10),
                        new Leg("USD", MAKER_ACCOUNT, 10),
                        new Leg("EUR", MAKER_ACCOUNT, -9),
                        new Leg("EUR", PAYER_ACCOUNT, 9))
                .withExpiry(EXPIRY)
                .withReference("invoice 17")
                .withData("remittance ".repeat(20));
    }

    /** Only the last leg, whose index needs two bytes, is on lastAccount. */
    private static Transfer createWideTransfer(TransferId id, long lastAccount) {
        return Transfer.of(
                id,
                IntStream.range(0, WIDE_LEG_COUNT)
                        .mapToObj(index -> index % 2 == 0
                                ? new Leg("USD", PAYER_ACCOUNT, -1)
                                : new Leg("USD", index == WIDE_LEG_COUNT - 1 ? lastAccount : MAKER_ACCOUNT, 1))
                        .toArray(Leg[]::new));
    }

    private static Result commitOperation(BlockingClient client, LedgerOperation operation) {
        Result result = client.submitOperation(operation);
        assertThat(result).matches(Result::isCommitted);
        return result;
    }

    private static Result resolveHold(BlockingClient client, Resolution resolution) {
        var reply = (Reply.Resolutions) client.sendRequest(new Request.ResolveHolds(
                List.of(HoldMapper.createItem(resolution, client.context().getLedgers()))));
        ResolutionResult answer =
                HoldMapper.createResult(resolution.transferId(), reply.answers().getFirst());
        assertThat(answer.result()).matches(Result::isCommitted);
        return answer.result();
    }

    private static BlockingClient connectAdmin(SimulationContext context) {
        return new BlockingClient(context, ClusterGenerator.ADMIN_TOKEN);
    }
}
