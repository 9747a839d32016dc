package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.GBP;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payer owns account 1 of each ledger, and the maker account 2. */
class ApprovalTest {
    private static final long EXPIRY_MICROS = Long.MAX_VALUE / 2;

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final Reply.CreatedToken makerToken = createToken("maker", 2);
    private final FrameClient maker = fixture.connectClient(0, makerToken.secret());
    private final FrameClient payer =
            fixture.connectClient(1, createToken("payer", 1).secret());

    @Test
    void approvalServesOnlyItsSubmitterIdAmountsAndExpiry() {
        String approval = createApproval(maker, createTerms(7, -92, 100));
        Operation late = createExchange(7, 92, 100, approval);
        late.expiresAtMicros++;

        assertForbidden(createExchange(7, 92, 100), "outside the token's scope");
        assertForbidden(createExchange(8, 92, 100, approval), "another transfer_id");
        assertForbidden(createExchange(7, 93, 100, approval), "legs[0].amount=-92");
        assertForbidden(createExchange(7, 92, 101, approval), "legs[1].amount=100");
        assertForbidden(
                createExchange(7, 92, 100, approval).addLeg(USD, 2, -1).addLeg(USD, 1, 1), "legs[1].amount=100");
        assertForbidden(createExchange(7, 92, 100, approval).addLeg(GBP, 2, -1).addLeg(GBP, 1, 1), "GBP:2 is outside");
        assertForbidden(createExchange(7, 92, 100, approval, approval), "an earlier approval names");
        assertForbidden(late, "expires_at no later than");
        assertThat(maker.submitOperation(createExchange(7, 92, 100, approval)).message())
                .contains("another submitter");
        assertCommitted(createExchange(7, 92, 100, approval));
        assertThat(payer.submitOperation(createExchange(7, 92, 100, approval).addCondition(USD, 1, 0, 9999))
                        .outcome())
                .isEqualTo(Outcome.ID_CONFLICT);
    }

    @Test
    void quoteAllowsItsSizeAtItsRateOrABetterOne() {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        assertCommitted(createExchange(1, 92, 100, quote));
        assertCommitted(createExchange(2, 46, 50, quote));
        assertCommitted(createExchange(3, 1, 2, quote));
        assertForbidden(createExchange(4, 1, 1, quote), "demands 100");
        assertForbidden(createExchange(4, 93, 200, quote), "from 1 to 92");
        assertForbidden(createExchange(4, -1, 200, quote), "from 1 to 92");
        assertForbidden(createExchange(4, 46, -50, quote), "demands 100");

        String large = createApproval(maker, createTerms(0, -(1L << 58), (1L << 58) + 1));
        assertForbidden(createExchange(4, 1L << 57, 1L << 57, large), "demands");
        assertForbidden(createExchange(4, 64, 64, large), "demands");
        assertCommitted(createExchange(4, 64, 65, large));
    }

    @Test
    void conditionsMustBeRepeatedAndAuthorizeNoOthers() {
        String quote = createApproval(
                maker, createTerms(0, -92, 100, new Terms.BalanceCondition(EUR, 2, 950, Long.MAX_VALUE)));
        assertForbidden(createExchange(1, 92, 100, quote), "repeat its conditions[0]");
        assertForbidden(
                createExchange(1, 92, 100, quote)
                        .addCondition(EUR, 2, 950, Long.MAX_VALUE)
                        .addCondition(EUR, 2, 0, 5),
                "EUR:2 is outside");
        assertCommitted(createExchange(1, 92, 100, quote).addCondition(EUR, 2, 950, Long.MAX_VALUE));
        assertThat(payer.submitOperation(createExchange(2, 92, 100, quote).addCondition(EUR, 2, 950, Long.MAX_VALUE))
                        .outcome())
                .isEqualTo(Outcome.REASON_WITHHELD);
        RecordPage.Cursor record = fixture.admin
                .callGateway(new Request.LookupTransfer(Request.LATEST, EUR, 0, 2, "payer"), Reply.Records.class)
                .page()
                .openCursor();
        record.readNext();
        assertThat(record.getOutcome()).isEqualTo(Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0));
    }

    @Test
    void approverNeedsTheRightToSubmitItsSide() {
        var terms = new Request.CreateApproval(createTerms(1, -92, 100));
        assertThat(payer.getFailureCode(terms)).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(fixture.connectWithNewToken("maker", TokenRole.READ).getFailureCode(terms))
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(maker.getFailureCode(
                        new Request.CreateApproval(createTerms(1, -92, 100, new Terms.BalanceCondition(EUR, 1, 0, 5)))))
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(maker.getFailureCode(new Request.RotateApprovalKey())).isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void everyAlteredCharacterInvalidatesAnApproval() {
        String approval = createApproval(maker, createTerms(1, -92, 100));
        for (int index = 0; index < approval.length(); index++) {
            var altered = new StringBuilder(approval);
            altered.setCharAt(index, approval.charAt(index) == 'B' ? 'C' : 'B');
            assertForbidden(createExchange(1, 92, 100, altered.toString()), "approvals[0]");
            assertForbidden(createExchange(1, 92, 100, approval.substring(0, index)), "approvals[0]");
        }
    }

    /** An approval starts with the id of its key, and then that of its approver's token. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void editedIdDoesNotRevealWhetherThatTokenIsRevoked(int idOffset) {
        byte[] bytes = Base64.getUrlDecoder().decode(createApproval(maker, createTerms(1, -92, 100)));
        String otherId = createToken("other", 3).token().id();
        bytes[idOffset] = Byte.parseByte(otherId);
        Operation transfer = createExchange(
                1, 92, 100, Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
        FrameClient.Result whileValid = payer.submitOperation(transfer);
        fixture.admin.callGateway(new Request.RevokeToken(otherId), Reply.Tokens.class);
        fixture.runForMillis(100);

        assertThat(whileValid.code()).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(payer.submitOperation(transfer).message()).isEqualTo(whileValid.message());
    }

    @Test
    void largestTermsFitInAnApproval() {
        var terms = new Terms(
                "p".repeat(64),
                false,
                1,
                1,
                EXPIRY_MICROS,
                IntStream.range(0, Terms.MAX_LEGS)
                        .mapToObj(index -> new Terms.NetAmount(USD, Long.MAX_VALUE - index, -Long.MAX_VALUE))
                        .toList(),
                Collections.nCopies(
                        Operation.MAX_CONDITIONS,
                        new Terms.BalanceCondition(USD, Long.MAX_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE)));
        // A ledger index can take one more byte, and each of the two ids eight.
        assertThat(createApproval(fixture.admin, terms).length()
                        + (Terms.MAX_LEGS + Operation.MAX_CONDITIONS + 16) * 4 / 3)
                .isLessThan(FrameLimits.MAX_APPROVAL_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryReturnsTheFirstResultAfterTheApprovalHasEnded(boolean rotatesKey) {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        long position = assertCommitted(createExchange(1, 92, 100, quote));
        endApprovals(rotatesKey);
        FrameClient newMaker = fixture.connectClient(0, createToken("maker", 2).secret());

        for (String approval : List.of(
                quote,
                createApproval(newMaker, createTerms(0, -92, 100)),
                createApproval(newMaker, createTerms(0, -92, 200)))) {
            FrameClient.Result retry = payer.submitOperation(createExchange(1, 92, 100, approval));
            assertThat(retry.outcome()).isEqualTo(Outcome.markDuplicate(Outcome.COMMITTED));
            assertThat(retry.position()).isEqualTo(position);
        }
        assertForbidden(createExchange(1, 46, 50, quote), "has ended");
        assertForbidden(createExchange(2, 92, 100, quote), rotatesKey ? "key was rotated" : "token was revoked");
    }

    @Test
    void retryDuringItsTokensRevocationIsNotToldThatItsApprovalHasEnded() {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        assertCommitted(createExchange(1, 92, 100, quote));
        Reply.CreatedToken token = createToken("payer", 1);
        FrameClient retrying = fixture.connectClient(1, token.secret());
        endApprovals(true);
        fixture.runForMillis(50);
        isolatePayersGateway();
        fixture.admin.callGateway(new Request.RevokeToken(token.token().id()), Reply.Tokens.class);

        long retry = retrying.sendOperations(FrameClient.TIMEOUT_MILLIS, createExchange(1, 92, 100, quote));
        fixture.runForMillis(10);
        fixture.cluster.getNetwork().heal();

        assertThat(retrying.waitForResult(retry).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayThatMissedTheEndSequencesNothing(boolean rotatesKey) {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        long position = assertCommitted(createExchange(1, 92, 100, quote));
        isolatePayersGateway();
        endApprovals(rotatesKey);
        long first = payer.sendOperations(
                FrameClient.TIMEOUT_MILLIS, createExchange(1, 92, 100, quote), createExchange(2, 92, 100, quote));
        fixture.runForMillis(50);
        fixture.cluster.getNetwork().heal();

        assertThat(List.of(payer.waitForResult(first), payer.waitForResult(first + 1)))
                .allMatch(result -> result.code().isRetryable());
        assertThat(payer.submitOperation(createExchange(1, 92, 100, quote)).position())
                .isEqualTo(position);
        assertForbidden(createExchange(2, 92, 100, quote), "has ended");
    }

    @Test
    void gatewayThatLacksTheKeyWaitsForItAndKeepsTheOrder() {
        payer.waitUntil(() -> payer.welcome != null);
        isolatePayersGateway();
        String quote = createApproval(maker, createTerms(0, -92, 100));
        long first = payer.sendOperations(
                FrameClient.TIMEOUT_MILLIS,
                createExchange(1, 92, 100, quote),
                Operations.createTransfer(2, EUR, 1, 3, 1092));
        fixture.runForMillis(50);
        fixture.cluster.getNetwork().heal();

        assertThat(List.of(payer.waitForResult(first), payer.waitForResult(first + 1)))
                .allMatch(result -> result.outcome() == Outcome.COMMITTED);
    }

    @Test
    void lookupShowsATransferOnlyToATokenThatCouldSubmitItWithItsApprovals() {
        assertCommitted(createExchange(1, 92, 100, createApproval(maker, createTerms(1, -92, 100))));
        var lookup = new Request.LookupTransfer(Request.LATEST, EUR, 0, 1, "payer");
        Reply.Records records = payer.callGateway(lookup, Reply.Records.class);
        RecordPage.Cursor record = records.page().openCursor();
        record.readNext();

        assertThat(LongStream.of(record.decodeApprovers(new Operation()))
                        .mapToObj(number -> records.principals().get((int) number)))
                .containsExactly("maker");
        assertThat(fixture.connectClient(0, createToken("payer", 3).secret()).getFailureCode(lookup))
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(fixture.connectWithNewToken("other", TokenRole.ADMIN, new ScopeRange(USD, 1, 1))
                        .getFailureCode(lookup))
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void thirdPartySubmitsPaymentVersusPayment() {
        FrameClient agent = fixture.connectClient(1, createToken("agent", 9).secret());
        String[] approvals = {
            createApproval(
                    maker,
                    new Terms(
                            "agent",
                            false,
                            0,
                            1,
                            EXPIRY_MICROS,
                            createTerms(1, -92, 100).legs(),
                            List.of())),
            createApproval(
                    payer,
                    new Terms(
                            "agent",
                            false,
                            0,
                            1,
                            EXPIRY_MICROS,
                            List.of(new Terms.NetAmount(USD, 1, -100), new Terms.NetAmount(EUR, 1, 92)),
                            List.of()))
        };
        assertThat(agent.submitOperation(createExchange(1, 92, 100, approvals[0]))
                        .code())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(agent.submitOperation(createExchange(1, 92, 100, approvals)).outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(agent.callGateway(new Request.LookupTransfer(Request.LATEST, USD, 0, 1, ""), Reply.Records.class)
                        .page()
                        .getRecordCount())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5000})
    void retryAfterTheApproversExpiryIsNotForbiddenWhileTheOriginalCanCommit(long clockOffsetMillis) {
        long expiresAtMillis = fixture.getGateway(0).getEpochMillis() + 1000;
        Reply.CreatedToken expiring = fixture.admin.callGateway(
                new Request.CreateToken("maker", TokenRole.TRANSFER, List.of(), expiresAtMillis),
                Reply.CreatedToken.class);
        String approval = createApproval(fixture.connectClient(0, expiring.secret()), createTerms(1, -92, 100));
        FrameClient retrying = fixture.connectClient(0, createToken("payer", 1).secret());
        retrying.waitUntil(() -> retrying.welcome != null);
        fixture.findMachines(Role.GATEWAY).get(0).setClockOffsetMillis(clockOffsetMillis);
        payer.waitUntil(() -> payer.welcome != null);
        // An idle log advances its time once a second. After this read, the revocation cannot overtake the original.
        fixture.runForMillis(500);
        payer.callGateway(new Request.FindPosition(expiresAtMillis - 600), Reply.Position.class);
        fixture.runForMillis(
                Math.max(20, expiresAtMillis - 20 - fixture.getGateway(0).getEpochMillis()));
        int gateway = fixture.getGateway(1).getSelf().index();
        fixture.findMachines(Role.SEQUENCER)
                .forEach(sequencer -> fixture.cluster
                        .getNetwork()
                        .block(gateway, sequencer.getConfig().index()));
        long first = payer.sendOperations(FrameClient.TIMEOUT_MILLIS, createExchange(1, 92, 100, approval));
        fixture.runForMillis(
                Math.max(20, expiresAtMillis - fixture.getGateway(0).getEpochMillis()));
        FrameClient.Result retry = retrying.submitOperation(createExchange(1, 92, 100, approval));
        fixture.cluster.getNetwork().heal();
        FrameClient.Result original = payer.waitForResult(first);

        assertThat(retry.code()).isEqualTo(ErrorCode.OVERLOADED);
        if (clockOffsetMillis == 0) {
            // The original has reached the leader after the expiry.
            assertThat(original.code()).isEqualTo(ErrorCode.OVERLOADED);
            fixture.runForMillis(2500);
            assertForbidden(createExchange(1, 92, 100, approval), "has ended");
        } else {
            assertThat(original.outcome()).isEqualTo(Outcome.COMMITTED);
            assertThat(retrying.submitOperation(createExchange(1, 92, 100, approval))
                            .position())
                    .isEqualTo(original.position());
            fixture.runForMillis(2500);
        }
        assertForbidden(createExchange(2, 92, 100, approval), "has ended");
    }

    @Test
    void offsettingLegsOnAnApprovedAccountCountAsTheirNetAmount() {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        assertCommitted(
                createExchange(1, 92, 100, quote).addLeg(EUR, 2, -1_000_000).addLeg(EUR, 2, 1_000_000));
        assertForbidden(
                createExchange(2, 92, 100, quote)
                        .addLeg(EUR, 2, -1_000_000)
                        .addLeg(EUR, 2, 999_999)
                        .addLeg(EUR, 1, 1),
                "from 1 to 92");
    }

    @Test
    void memberAdminCanRepeatARevocation() {
        FrameClient member = fixture.connectWithNewToken("bank", TokenRole.MEMBER_ADMIN, new ScopeRange(USD, 1, 1));
        var revoke = new Request.RevokeToken(member.callGateway(
                        new Request.CreateToken(
                                "bank", TokenRole.READ, List.of(new ScopeRange(USD, 1, 1)), Reply.TokenInfo.NO_EXPIRY),
                        Reply.CreatedToken.class)
                .token()
                .id());
        member.callGateway(revoke, Reply.Tokens.class);
        fixture.admin.callGateway(revoke, Reply.Tokens.class);
        assertThat(member.callGateway(revoke, Reply.class)).isInstanceOf(Reply.Tokens.class);
    }

    @Test
    void keyIsNotATokenThatAnAdminSees() {
        createApproval(maker, createTerms(1, -92, 100));
        assertThat(fixture.admin
                        .callGateway(new Request.ListTokens(), Reply.Tokens.class)
                        .tokens())
                .extracting(Reply.TokenInfo::principal)
                .containsExactly("admin", "maker", "payer");
        assertThat(fixture.admin.getFailureCode(new Request.RevokeToken("4"))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void floodOfFailingApprovalsLeavesAnotherPrincipalItsShare() {
        String quote = createApproval(maker, createTerms(0, -92, 100));
        long first = payer.sendOperations(
                FrameClient.TIMEOUT_MILLIS,
                IntStream.range(0, 5000)
                        .mapToObj(id -> createExchange(id, 92, 1, quote))
                        .toArray(Operation[]::new));
        FrameClient other = fixture.connectClient(1, makerToken.secret());
        assertThat(createApproval(other, createTerms(1, -92, 100))).isNotEmpty();
        assertThat(LongStream.range(first, first + 5000)
                        .mapToObj(number -> payer.waitForResult(number).code()))
                .containsOnly(ErrorCode.FORBIDDEN, ErrorCode.OVERLOADED);
    }

    private void isolatePayersGateway() {
        int gateway = fixture.getGateway(1).getSelf().index();
        fixture.findMachines(Role.SEQUENCER)
                .forEach(sequencer ->
                        fixture.cluster.getNetwork().block(sequencer.getConfig().index(), gateway));
    }

    private void endApprovals(boolean rotatesKey) {
        assertThat(fixture.admin.callGateway(
                        rotatesKey
                                ? new Request.RotateApprovalKey()
                                : new Request.RevokeToken(makerToken.token().id()),
                        Reply.class))
                .isNotInstanceOf(Reply.Failure.class);
    }

    private long assertCommitted(Operation transfer) {
        FrameClient.Result result = payer.submitOperation(transfer);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.COMMITTED);
        return result.position();
    }

    private void assertForbidden(Operation transfer, String expectedMessage) {
        FrameClient.Result result = payer.submitOperation(transfer);
        assertThat(result.code()).as("%s", result).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(result.message()).contains(expectedMessage);
    }

    private Reply.CreatedToken createToken(String principal, long account) {
        return fixture.createToken(
                principal,
                TokenRole.TRANSFER,
                new ScopeRange(USD, account, account),
                new ScopeRange(EUR, account, account));
    }

    private static String createApproval(FrameClient approver, Terms terms) {
        return approver.callGateway(new Request.CreateApproval(terms), Reply.Approval.class)
                .approval();
    }

    /** An id of 0 selects a standing quote. */
    private static Terms createTerms(long id, long euros, long dollars, Terms.BalanceCondition... conditions) {
        return new Terms(
                "payer",
                id == 0,
                0,
                id,
                EXPIRY_MICROS,
                List.of(new Terms.NetAmount(EUR, 2, euros), new Terms.NetAmount(USD, 2, dollars)),
                List.of(conditions));
    }

    private static Operation createExchange(long id, long euros, long dollars, String... approvals) {
        Operation transfer = new Operation()
                .resetTransfer(0, id)
                .addLeg(USD, 1, -dollars)
                .addLeg(USD, 2, dollars)
                .addLeg(EUR, 2, -euros)
                .addLeg(EUR, 1, euros);
        transfer.expiresAtMicros = EXPIRY_MICROS;
        for (String approval : approvals) {
            transfer.approvals[transfer.approvalCount++] = approval.getBytes(StandardCharsets.UTF_8);
        }
        return transfer;
    }
}
