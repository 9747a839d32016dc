package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The payer owns account 1 of each ledger, the maker account 2, and the payer's partner account 3. */
class QuoteRejectionTest {
    private static final long EXPIRY_MICROS = Long.MAX_VALUE / 2;
    private static final long UNFUNDED_AMOUNT = 1_000_000;

    /** A check that follows the maker's, and that the payer can make fail. */
    enum LaterFailure {
        OWN_DEBIT,
        ABSENT_PAYEE,
        CONDITION,
        SECOND_APPROVAL,
        /** The maker's account is checked at a credit that precedes the payer's debit. */
        DEBIT_BEFORE_THE_MAKERS
    }

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of("gateway_lookup_retries", "0"));
    private final FrameClient payer = connectMember("payer", 1);
    private final FrameClient maker = connectMember("maker", 2);

    @ParameterizedTest
    @EnumSource
    void resultsRetriesLookupsAndEventsDoNotDependOnTheMakersFunds(LaterFailure failure) {
        for (long euros : new long[] {1, UNFUNDED_AMOUNT}) {
            Operation probe = createProbe(euros, failure);
            FrameClient.Result result = payer.submitOperation(probe);
            var lookup = new Request.LookupTransfer(Request.LATEST, EUR, 0, euros, "payer");

            assertThat(result.outcome()).isEqualTo(Outcome.REASON_WITHHELD);
            assertThat(payer.submitOperation(probe).outcome())
                    .isEqualTo(Outcome.markDuplicate(Outcome.REASON_WITHHELD));
            assertThat(getOutcome(payer.callGateway(lookup, Reply.Records.class).page()))
                    .isEqualTo(Outcome.REASON_WITHHELD);
            assertThat(getOutcome(payer.callGateway(
                                    new Request.ReadEvents("", result.position(), List.of(), 1, 1000),
                                    Reply.Events.class)
                            .page()))
                    .isEqualTo(Outcome.REASON_WITHHELD);
            int loggedOutcome = getOutcome(
                    fixture.admin.callGateway(lookup, Reply.Records.class).page());
            assertThat(Outcome.getLegIndex(loggedOutcome) == 0).isEqualTo(euros == UNFUNDED_AMOUNT);
        }
    }

    @Test
    void failureBeforeTheMakersCheckIsNamed() {
        Operation exchange = new Operation()
                .resetTransfer(0, 1)
                .addLeg(USD, 1, -UNFUNDED_AMOUNT)
                .addLeg(USD, 2, UNFUNDED_AMOUNT)
                .addLeg(EUR, 2, -1)
                .addLeg(EUR, 1, 1);
        addQuote(exchange);

        assertThat(payer.submitOperation(exchange).outcome())
                .isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0));
    }

    @Test
    void failureUnderAnApprovalForOneIdIsNamed() {
        Operation debit = new Operation()
                .resetTransfer(0, 1)
                .addLeg(EUR, 2, -UNFUNDED_AMOUNT)
                .addLeg(EUR, 1, UNFUNDED_AMOUNT);
        addApproval(debit, maker, false, new Terms.NetAmount(EUR, 2, -UNFUNDED_AMOUNT));

        assertThat(payer.submitOperation(debit).outcome())
                .isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0));
    }

    @Test
    void retryWithAnotherKindOfApprovalReturnsTheFirstResult() {
        Operation debit = createUnfundedExchange(1);
        addApprovalForId(debit);
        int firstOutcome = payer.submitOperation(debit).outcome();
        debit.approvalCount = 0;
        addQuote(debit);

        assertThat(payer.submitOperation(debit).outcome())
                .as("result of the retry")
                .isEqualTo(Outcome.markDuplicate(firstOutcome));
    }

    @Test
    void retryWithAnApprovalForItsIdDoesNotRevealAWithheldCode() {
        Operation debit = createUnfundedExchange(1);
        addQuote(debit);
        assertThat(payer.submitOperation(debit).outcome()).isEqualTo(Outcome.REASON_WITHHELD);
        debit.approvalCount = 0;
        addApprovalForId(debit);

        assertThat(payer.submitOperation(debit).outcome()).isEqualTo(Outcome.markDuplicate(Outcome.REASON_WITHHELD));
    }

    @Test
    void frameOfMoreRetriesThanQueryPermitsGetsTheFirstResults() {
        var debits = new Operation[1500];
        for (int index = 0; index < debits.length; index++) {
            debits[index] = createUnfundedExchange(index + 1);
            addApprovalForId(debits[index]);
        }
        payer.submitOperations(debits);

        assertThat(payer.submitOperations(debits))
                .extracting(FrameClient.Result::outcome)
                .containsOnly(Outcome.markDuplicate(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0)));
    }

    private static Operation createUnfundedExchange(long id) {
        return new Operation()
                .resetTransfer(0, id)
                .addLeg(EUR, 2, -UNFUNDED_AMOUNT)
                .addLeg(EUR, 1, UNFUNDED_AMOUNT)
                .addLeg(USD, 1, -1)
                .addLeg(USD, 2, 1);
    }

    private void addApprovalForId(Operation exchange) {
        addApproval(
                exchange, maker, false, new Terms.NetAmount(EUR, 2, -UNFUNDED_AMOUNT), new Terms.NetAmount(USD, 2, 1));
    }

    /** Its id is euros. */
    private Operation createProbe(long euros, LaterFailure failure) {
        Operation probe = new Operation().resetTransfer(0, euros);
        if (failure == LaterFailure.DEBIT_BEFORE_THE_MAKERS) {
            probe.addLeg(EUR, 2, 1)
                    .addLeg(USD, 1, -UNFUNDED_AMOUNT)
                    .addLeg(USD, 2, UNFUNDED_AMOUNT)
                    .addLeg(EUR, 2, -1);
        }
        probe.addLeg(EUR, 2, -euros).addLeg(EUR, 1, euros).addLeg(USD, 1, -1).addLeg(USD, 2, 1);
        switch (failure) {
            case OWN_DEBIT -> probe.addLeg(USD, 1, -UNFUNDED_AMOUNT).addLeg(USD, 2, UNFUNDED_AMOUNT);
            case ABSENT_PAYEE -> probe.addLeg(USD, 1, -1).addLeg(USD, 999_999, 1);
            case CONDITION -> probe.addCondition(USD, 1, UNFUNDED_AMOUNT, Long.MAX_VALUE);
            case SECOND_APPROVAL ->
                addApproval(
                        probe.addLeg(USD, 3, -UNFUNDED_AMOUNT).addLeg(USD, 1, UNFUNDED_AMOUNT),
                        connectMember("partner", 3),
                        false,
                        new Terms.NetAmount(USD, 3, -UNFUNDED_AMOUNT));
            case DEBIT_BEFORE_THE_MAKERS -> {}
        }
        addQuote(probe);
        return probe;
    }

    private void addQuote(Operation transfer) {
        addApproval(
                transfer, maker, true, new Terms.NetAmount(EUR, 2, -UNFUNDED_AMOUNT), new Terms.NetAmount(USD, 2, 1));
    }

    private static void addApproval(
            Operation transfer, FrameClient approver, boolean isReusable, Terms.NetAmount... legs) {
        var terms = new Terms(
                "payer", isReusable, 0, isReusable ? 0 : transfer.idLow, EXPIRY_MICROS, List.of(legs), List.of());
        transfer.expiresAtMicros = EXPIRY_MICROS;
        transfer.approvals[transfer.approvalCount++] = approver.callGateway(
                        new Request.CreateApproval(terms), Reply.Approval.class)
                .approval()
                .getBytes(StandardCharsets.UTF_8);
    }

    private FrameClient connectMember(String principal, long account) {
        return fixture.connectWithNewToken(
                principal, TokenRole.TRANSFER, new ScopeRange(ScopeRange.EVERY_LEDGER, account, account));
    }

    private static int getOutcome(RecordPage page) {
        RecordPage.Cursor record = page.openCursor();
        assertThat(record.readNext()).isTrue();
        return record.getOutcome();
    }
}
