package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static com.hexmoor.server.gateway.Operations.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class AccessControlTest {
    private static final ScopeRange USD_2_TO_4 = new ScopeRange(USD, 2, 4);

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());

    @Test
    void unknownTokenIsRefusedAndItsFramesAreDiscarded() {
        FrameClient client = fixture.connectClient(0, "wrong");
        client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 10));

        assertThat(client.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        client.waitUntil(() -> !client.link.isOpen());
        assertThat(client.results).isEmpty();
        assertThat(readBalance(fixture.admin, 1)).isEqualTo(GatewayFixture.OPENING_BALANCE);
    }

    @Test
    void firstFrameMustBeHelloOfThisVersion() {
        FrameClient anonymous = fixture.openLink(0);
        anonymous.sendRequest(FrameClient.TIMEOUT_MILLIS, new Request.ListTokens());
        FrameClient newer = fixture.openLink(0);
        newer.sendFrame(new Hello(Hello.VERSION + 1, GatewayFixture.ADMIN_SECRET, false)::encode);

        assertThat(anonymous.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(newer.waitForGoodbye().code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    }

    @Test
    void newTokenWorksOnAGatewayThatHasNotYetReceivedIt() {
        int leader = fixture.findLeader().getConfig().index();
        int otherGateway = fixture.getGateway(1).getSelf().index();
        fixture.cluster.getNetwork().block(leader, otherGateway);
        FrameClient client = fixture.connectClient(
                1, fixture.createToken("bank", TokenRole.TRANSFER).secret());
        long number = client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 10));
        fixture.runForMillis(100);
        assertThat(client.welcome).isNull();

        fixture.cluster.getNetwork().unblock(leader, otherGateway);

        assertThat(client.waitForResult(number).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(client.welcome)
                .isEqualTo(new Welcome(
                        Operations.LEDGERS,
                        "bank",
                        TokenRole.TRANSFER,
                        List.of(),
                        List.of("127.0.0.1:0", "127.0.0.1:0"),
                        fixture.cluster.getConfig().clusterId().toString()));
    }

    @Test
    void revocationEndsOpenConnectionsOnEveryGateway() {
        Reply.CreatedToken created = fixture.createToken("bank", TokenRole.TRANSFER);
        List<FrameClient> clients =
                List.of(fixture.connectClient(0, created.secret()), fixture.connectClient(1, created.secret()));
        clients.forEach(client -> client.waitUntil(() -> client.welcome != null));

        fixture.admin.callGateway(new Request.RevokeToken(created.token().id()), Reply.Tokens.class);

        assertThat(clients).allMatch(client -> client.waitForGoodbye().code() == ErrorCode.UNAUTHENTICATED);
        assertThat(fixture.connectClient(1, created.secret()).waitForGoodbye().code())
                .isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(fixture.admin
                        .callGateway(new Request.ListTokens(), Reply.Tokens.class)
                        .tokens())
                .extracting(Reply.TokenInfo::principal)
                .containsExactly("admin");
    }

    @Test
    void adminTokenCanRevokeItselfOnceItHasASuccessor() {
        var revocation = new Request.RevokeToken("1");
        assertThat(fixture.admin.getFailureCode(revocation)).isEqualTo(ErrorCode.INVALID_REQUEST);
        FrameClient successor = fixture.connectWithNewToken("admin", TokenRole.ADMIN);

        fixture.admin.callGateway(revocation, Reply.Tokens.class);

        assertThat(fixture.admin.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(successor.getFailureCode(new Request.RevokeToken("99"))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void scopedTokenCannotReadABalanceThroughOverflow() {
        FrameClient member = fixture.connectWithNewToken("bank", TokenRole.TRANSFER, USD_2_TO_4);
        long fittingAmount = Long.MAX_VALUE - GatewayFixture.OPENING_BALANCE;

        for (long amount : List.of(fittingAmount, fittingAmount + 1)) {
            Operation whole = new Operation()
                    .resetTransfer(1, amount)
                    .addLeg(USD, 1, amount)
                    .addLeg(USD, 2, -amount);
            Operation split = new Operation().resetTransfer(2, amount).addLeg(USD, 1, amount - 15 * (amount / 16));
            IntStream.range(0, 15).forEach(_ -> split.addLeg(USD, 1, amount / 16));
            assertThat(member.submitOperations(whole, split.addLeg(USD, 2, -amount)))
                    .allMatch(result -> result.code() == ErrorCode.FORBIDDEN);
        }
        assertThat(member.submitOperation(createTransfer(3, USD, 2, 3, Long.MAX_VALUE))
                        .code())
                .as("a credit within the scope")
                .isNull();
    }

    @Test
    void forgedCursorPastTheEndOfTheLogIsInvalid() {
        ByteWriter cursor =
                new ByteWriter().writeVarint(1L << 50).writeBoolean(true).writeSignedVarint(0);
        var crc = new CRC32C();
        crc.update(
                new ByteWriter().writeInt(USD).writeLong(1).writeBytes(cursor).toByteArray());
        String text = Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(cursor.writeInt((int) crc.getValue()).toByteArray());

        Reply.Failure failure = fixture.admin.callGateway(
                new Request.ReadStatement(0, USD, 1, 0, Long.MAX_VALUE, text, 10), Reply.Failure.class);
        assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(failure.message()).contains("past the log's end");
    }

    @Test
    void roleLimitsOperationsAndRequests() {
        FrameClient reader = fixture.connectWithNewToken("auditor", TokenRole.READ);
        FrameClient member = fixture.connectWithNewToken("bank", TokenRole.TRANSFER);

        assertThat(reader.submitOperation(createTransfer(1, USD, 1, 2, 1)).code())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(readBalance(reader, 1)).isEqualTo(GatewayFixture.OPENING_BALANCE);
        assertThat(member.submitOperations(
                        createOpening(USD, 50, 1), createUpdate(1, USD, 1, 500, Operation.UNCHANGED)))
                .allMatch(result -> result.code() == ErrorCode.FORBIDDEN);
        assertThat(List.of(
                        new Request.CreateToken("bank", TokenRole.ADMIN, List.of()),
                        new Request.ListTokens(),
                        new Request.RevokeToken("1"),
                        new Request.LookupTransfer(Request.LATEST, USD, 0, 1, "admin")))
                .allMatch(request -> member.getFailureCode(request) == ErrorCode.FORBIDDEN);
    }

    @Test
    void scopeLimitsDebitsAndConditionsButNotCredits() {
        FrameClient client = fixture.connectWithNewToken("bank", TokenRole.ADMIN, USD_2_TO_4);

        assertThat(client.submitOperations(
                        createTransfer(1, USD, 5, 2, 1),
                        createTransfer(2, EUR, 2, 3, 1),
                        createTransfer(3, USD, 1, 1, 1),
                        createTransfer(4, USD, 2, 3, 1).addCondition(USD, 1, 0, Long.MAX_VALUE),
                        createOpening(USD, 50, 1),
                        createUpdate(5, USD, 1, 500, Operation.UNCHANGED)))
                .allMatch(result -> result.code() == ErrorCode.FORBIDDEN);
        assertThat(client.submitOperations(
                        createTransfer(1, USD, 4, 9, 1).addCondition(USD, 2, 0, Long.MAX_VALUE),
                        createUpdate(2, USD, 2, 500, Operation.UNCHANGED)))
                .allMatch(result -> result.outcome() == Outcome.COMMITTED);
    }

    @Test
    void scopedTokenReadsNothingOutsideItsScope() {
        FrameClient client = fixture.connectWithNewToken("bank", TokenRole.ADMIN, USD_2_TO_4);

        assertThat(List.of(
                        createBalanceRead(Request.LATEST, USD, 2, 5),
                        createBalanceRead(Request.LATEST, USD, 12_345),
                        new Request.ReadStatement(Request.LATEST, USD, 1, 0, Long.MAX_VALUE, "", 10),
                        new Request.ListAccounts(Request.LATEST, EUR, 0, 10, ""),
                        new Request.ReadTotals(Request.LATEST, USD, ""),
                        new Request.ReadLog(1, 10),
                        new Request.ListNodes(),
                        new Request.CreateToken("bank", TokenRole.READ, List.of())))
                .allMatch(request -> client.getFailureCode(request) == ErrorCode.FORBIDDEN);
        Reply.Accounts page =
                client.callGateway(new Request.ListAccounts(Request.LATEST, USD, 0, 3, ""), Reply.Accounts.class);
        assertThat(page.accounts()).extracting(AccountRecord::number).containsExactly(2L, 3L, 4L);
        assertThat(page.nextAccount()).isEqualTo(-1);
    }

    @Test
    void lookupHidesOtherPrincipalsAndTransfersOutsideTheScope() {
        FrameClient other = fixture.connectWithNewToken("other", TokenRole.TRANSFER);
        FrameClient unscoped = fixture.connectWithNewToken("bank", TokenRole.TRANSFER);
        FrameClient scoped = fixture.connectWithNewToken("bank", TokenRole.READ, USD_2_TO_4);
        unscoped.submitOperations(createTransfer(1, USD, 2, 9, 1), createTransfer(2, USD, 9, 2, 1));

        assertThat(scoped.callGateway(createLookup(1, ""), Reply.Records.class).principals())
                .containsOnly("", "bank");
        Reply.Failure absent = scoped.callGateway(createLookup(3, ""), Reply.Failure.class);
        assertThat(absent.code()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(scoped.callGateway(createLookup(2, ""), Reply.Failure.class)).isEqualTo(absent);
        assertThat(other.callGateway(createLookup(1, ""), Reply.Failure.class)).isEqualTo(absent);
        assertThat(fixture.admin
                        .callGateway(createLookup(2, "bank"), Reply.Records.class)
                        .page()
                        .getRecordCount())
                .isEqualTo(1);
    }

    @Test
    void tokenThatCanReuseAnIdIsNeverToldThatItIsUnused() {
        FrameClient unscoped = fixture.connectWithNewToken("bank", TokenRole.TRANSFER);
        FrameClient scoped = fixture.connectWithNewToken("bank", TokenRole.TRANSFER, USD_2_TO_4);
        FrameClient otherAdmin = fixture.connectWithNewToken("other", TokenRole.ADMIN, USD_2_TO_4);
        unscoped.submitOperations(createTransfer(2, USD, 9, 2, 1));

        assertThat(scoped.getFailureCode(createLookup(2, ""))).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(scoped.getFailureCode(createLookup(3, ""))).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(otherAdmin.getFailureCode(createLookup(2, "bank"))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    private static Request createLookup(long id, String principal) {
        return new Request.LookupTransfer(Request.LATEST, USD, 0, id, principal);
    }

    private static long readBalance(FrameClient client, long account) {
        Reply.Balances reply =
                client.callGateway(createBalanceRead(Request.LATEST, USD, account), Reply.Balances.class);
        return reply.accounts().getFirst().balance();
    }
}
