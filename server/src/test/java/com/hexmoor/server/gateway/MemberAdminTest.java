package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Ancestors;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberAdminTest {
    private static final long EXPIRY_MILLIS = Long.MAX_VALUE / 2;
    private static final ScopeRange OWN_RANGE = new ScopeRange(USD, 100, 199);

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final Reply.CreatedToken token = fixture.admin.callGateway(
            createRequest(
                    "bank",
                    TokenRole.MEMBER_ADMIN,
                    EXPIRY_MILLIS,
                    OWN_RANGE,
                    new ScopeRange(ScopeRange.EVERY_LEDGER, 200, Long.MAX_VALUE)),
            Reply.CreatedToken.class);
    private final FrameClient member = fixture.connectClient(1, token.secret());

    @Test
    void opensOnlyEmptyAccountsInItsScope() {
        assertThat(member.submitOperation(Operations.createOpening(USD, 100, 0)).outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(member.submitOperations(
                        Operations.createOpening(EUR, 100, 0),
                        Operations.createOpening(USD, 101, 1),
                        Operations.createOpening(USD, 101, -1),
                        new Operation().resetOpening(USD, 101, 0, 1, Operation.STATE_OPEN),
                        new Operation().resetOpening(USD, 101, 0, 0, Operation.STATE_FROZEN),
                        Operations.createUpdate(1, USD, 100, 0, Operation.UNCHANGED),
                        Operations.createUpdate(2, USD, 100, Operation.UNCHANGED, Operation.STATE_OPEN)))
                .allMatch(result -> result.code() == ErrorCode.FORBIDDEN);
        fixture.admin.submitOperation(Operations.createTransfer(1, USD, 1, 100, 5));
        assertThat(member.submitOperation(Operations.createTransfer(3, USD, 100, 1, 5))
                        .outcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void createsOnlyTokensWithinItsOwnRights() {
        member.callGateway(
                createRequest("bank", TokenRole.MEMBER_ADMIN, EXPIRY_MILLIS, new ScopeRange(USD, 100, Long.MAX_VALUE)),
                Reply.CreatedToken.class);
        member.callGateway(
                createRequest(
                        "bank", TokenRole.READ, EXPIRY_MILLIS - 1, new ScopeRange(ScopeRange.EVERY_LEDGER, 200, 300)),
                Reply.CreatedToken.class);

        assertExcess("principal", createRequest("other", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE));
        assertExcess("role", createRequest("bank", TokenRole.ADMIN, EXPIRY_MILLIS, OWN_RANGE));
        assertExcess("expires_at", createRequest("bank", TokenRole.READ, EXPIRY_MILLIS + 1, OWN_RANGE));
        assertExcess("expires_at", new Request.CreateToken("bank", TokenRole.READ, List.of(OWN_RANGE)));
        assertExcess("scope", createRequest("bank", TokenRole.READ, EXPIRY_MILLIS));
        assertExcess(
                "scope", createRequest("bank", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE, new ScopeRange(USD, 99, 100)));
        assertExcess("scope", createRequest("bank", TokenRole.READ, EXPIRY_MILLIS, new ScopeRange(EUR, 199, 200)));
        assertExcess(
                "scope",
                createRequest(
                        "bank", TokenRole.READ, EXPIRY_MILLIS, new ScopeRange(ScopeRange.EVERY_LEDGER, 100, 199)));
        assertThat(Stream.of(
                                new Request.RotateApprovalKey(),
                                new Request.ChangeLayout(new byte[0]),
                                new Request.LookupTransfer(Request.LATEST, USD, 0, 1, "admin"))
                        .map(member::getFailureCode))
                .containsOnly(ErrorCode.FORBIDDEN);
    }

    @Test
    void listsAndRevokesOnlyTokensThatItCouldCreate() {
        Reply.TokenInfo narrower = createAsAdmin(createRequest("bank", TokenRole.TRANSFER, EXPIRY_MILLIS, OWN_RANGE));
        List<Reply.TokenInfo> others = List.of(
                createAsAdmin(createRequest("other", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE)),
                createAsAdmin(createRequest("bank", TokenRole.ADMIN, EXPIRY_MILLIS, OWN_RANGE)),
                createAsAdmin(createRequest("bank", TokenRole.READ, EXPIRY_MILLIS + 1, OWN_RANGE)),
                createAsAdmin(createRequest("bank", TokenRole.READ, EXPIRY_MILLIS)));

        assertThat(member.callGateway(new Request.ListTokens(), Reply.Tokens.class)
                        .tokens())
                .containsExactly(token.token(), narrower);
        assertThat(others)
                .allMatch(other -> member.getFailureCode(new Request.RevokeToken(other.id())) == ErrorCode.NOT_FOUND);
        member.callGateway(new Request.RevokeToken(narrower.id()), Reply.Tokens.class);
        assertThat(fixture.admin
                        .callGateway(new Request.ListTokens(), Reply.Tokens.class)
                        .tokens())
                .containsAll(others)
                .doesNotContain(narrower);
    }

    @Test
    void listIsPagedAndShowsAMemberNoOtherPrincipal() {
        Reply.TokenInfo other = createAsAdmin(createRequest("other", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE));
        Reply.TokenInfo own = createAsAdmin(createRequest("bank", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE));
        long firstId = Long.parseLong(token.token().id());

        assertThat(listTokens(fixture.admin, "", firstId, 1)).containsExactly(other);
        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(token.token(), own);
        assertThat(listTokens(fixture.admin, "unknown", 0, 9)).isEmpty();
        assertThat(listTokens(member, "", firstId, 9)).containsExactly(own);
        assertThat(listTokens(member, "other", 0, 9)).isEmpty();
    }

    @Test
    void listThatWouldNotFitTheHeapIsRefusedWithALimitThatDoes() {
        ScopeRange[] scope = LongStream.range(0, FrameLimits.MAX_SCOPE_RANGES / 2)
                .mapToObj(index -> new ScopeRange(ScopeRange.EVERY_LEDGER, 2 * index, 2 * index))
                .toArray(ScopeRange[]::new);
        for (int count = 0; count < 70; count++) {
            createAsAdmin(createRequest("wide", TokenRole.READ, EXPIRY_MILLIS, scope));
        }

        assertThat(fixture.admin
                        .callGateway(new Request.ListTokens("wide", 0, 70), Reply.Failure.class)
                        .message())
                .contains("limit=63");
        assertThat(listTokens(fixture.admin, "wide", 0, 63)).hasSize(63);
    }

    @Test
    void largeListsOfOnePrincipalAreSpreadOverTime() {
        ScopeRange[] scope = LongStream.range(0, FrameLimits.MAX_SCOPE_RANGES)
                .mapToObj(index -> new ScopeRange(USD, 2 * index, 2 * index))
                .toArray(ScopeRange[]::new);
        for (int index = 0; index < 20; index++) {
            createAsAdmin(createRequest("wide", TokenRole.READ, EXPIRY_MILLIS, scope));
        }
        long startNanos = fixture.getGateway(0).getNanoTime();
        long[] requestIds = LongStream.range(0, 8)
                .map(_ -> fixture.admin.sendRequest(10_000, new Request.ListTokens("wide", 0, 20)))
                .toArray();

        assertThat(listTokens(member, "", 0, 9)).hasSize(1);
        assertThat(fixture.getGateway(0).getNanoTime() - startNanos).isLessThan(100_000_000);
        for (long requestId : requestIds) {
            assertThat(((Reply.Tokens) fixture.admin.waitForReply(requestId)).tokens())
                    .hasSize(20);
        }
        assertThat(fixture.getGateway(0).getNanoTime() - startNanos).isGreaterThan(250_000_000);
    }

    @Test
    void oneMemberCannotFillTheTokenTable() {
        ScopeRange[] scope = LongStream.range(0, FrameLimits.MAX_SCOPE_RANGES)
                .mapToObj(index -> new ScopeRange(USD, (1L << 62) + 2 * index, (1L << 62) + 2 * index))
                .toArray(ScopeRange[]::new);
        Reply reply;
        do {
            reply = member.callGateway(createRequest("bank", TokenRole.READ, EXPIRY_MILLIS, scope), Reply.class);
        } while (reply instanceof Reply.CreatedToken);

        assertThat(((Reply.Failure) reply).message()).contains("its share");
        fixture.connectWithNewToken("other", TokenRole.MEMBER_ADMIN)
                .callGateway(createRequest("other", TokenRole.READ, EXPIRY_MILLIS, scope), Reply.CreatedToken.class);
    }

    @Test
    void revocationEndsTheTokensThatWereCreatedThroughIt() {
        Reply.CreatedToken child = createToken(member, TokenRole.MEMBER_ADMIN);
        FrameClient grandchild = connectClient(createToken(connectClient(child), TokenRole.TRANSFER));
        Reply.TokenInfo unrelated = createAsAdmin(createRequest("bank", TokenRole.READ, EXPIRY_MILLIS, OWN_RANGE));

        revokeToken(fixture.admin, token);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(unrelated);
        assertThat(grandchild.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void memberEndsALeakedTokenWithItsDescendants() {
        Reply.CreatedToken leaked = createToken(member, TokenRole.MEMBER_ADMIN);
        createToken(connectClient(leaked), TokenRole.TRANSFER);
        Reply.CreatedToken sibling = createToken(member, TokenRole.TRANSFER);

        revokeToken(member, leaked);

        assertThat(listTokens(member, "", 0, 9)).containsExactly(token.token(), sibling.token());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 11})
    void rotationsKeepAccessUntilAnAdminRevokesAnEarlierToken(int leakedIndex) {
        Reply.CreatedToken application = createToken(member, TokenRole.TRANSFER);
        var chain = new ArrayList<>(List.of(token));
        FrameClient current = member;
        for (int rotation = 0; rotation < 12; rotation++) {
            Reply.CreatedToken next = createToken(current, TokenRole.MEMBER_ADMIN);
            FrameClient previous = current;
            current = connectClient(next);
            // A token's revocation of itself can end its connection before the reply.
            (rotation % 2 == 0 ? current : previous)
                    .sendRequest(
                            1000,
                            new Request.RevokeToken(chain.getLast().token().id()));
            fixture.runForMillis(200);
            chain.add(next);
        }
        assertThat(listTokens(current, "", 0, 9))
                .containsExactly(application.token(), chain.getLast().token());

        revokeToken(fixture.admin, chain.get(leakedIndex));

        assertThat(listTokens(fixture.admin, "bank", 0, 9))
                .isEqualTo(leakedIndex == 0 ? List.of() : List.of(application.token()));
    }

    @Test
    void evictionOfARotatedTokenDoesNotHideItsDescendants() {
        revokeToken(connectClient(createToken(member, TokenRole.MEMBER_ADMIN)), token);
        for (int count = 0; count < TokenTable.RETAINED_REVOCATION_COUNT; count++) {
            revokeToken(fixture.admin, fixture.createToken("other", TokenRole.READ));
        }

        revokeToken(fixture.admin, token);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).isEmpty();
        assertThat(fixture.admin.getFailureCode(
                        new Request.RevokeToken(token.token().id())))
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void narrowTokenCannotEndTheDescendantsOfARotatedOne() {
        Reply.CreatedToken successor = createToken(member, TokenRole.MEMBER_ADMIN);
        revokeToken(connectClient(successor), token);

        revokeToken(fixture.connectWithNewToken("bank", TokenRole.MEMBER_ADMIN, new ScopeRange(USD, 100, 100)), token);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).contains(successor.token());
    }

    @Test
    void oftenRotatedMemberEndsALeakedTokensDescendantsAndKeepsItsOwn() {
        Reply.CreatedToken leaked = createToken(member, TokenRole.MEMBER_ADMIN);
        createToken(connectClient(leaked), TokenRole.TRANSFER);
        Reply.CreatedToken latest = rotateToken(token, 9);
        FrameClient current = connectClient(latest);
        Reply.CreatedToken application = createToken(current, TokenRole.TRANSFER);

        revokeToken(current, leaked);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(latest.token(), application.token());
    }

    @Test
    void repeatedRevocationEndsNoWiderToken() {
        Reply.CreatedToken target = createNarrowToken(member);
        Reply.CreatedToken latest = rotateToken(token, 9);

        revokeToken(fixture.admin, target);
        revokeToken(fixture.admin, target);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(latest.token());
    }

    @Test
    void revocationThatFollowsAConcurrentRotationEndsNoWiderToken() {
        var narrowScope = new Scope(List.of(OWN_RANGE));
        TokenTable table = addChild(TokenTable.EMPTY, 0, Scope.UNRESTRICTED);
        table = addChild(addChild(table, 1, narrowScope), 2, narrowScope);
        for (long id = 4; id <= 13; id++) {
            table = addChild(table, id == 4 ? 1 : id - 1, Scope.UNRESTRICTED);
        }

        table = new TokenCommand.RevokeWithDescendants(3).applyTo(new TokenCommand.Revoke(3).applyTo(table));

        assertThat(table.getTokens())
                .filteredOn(Token::revoked)
                .extracting(Token::id)
                .containsExactly(3L);
    }

    private static TokenTable addChild(TokenTable table, long creatorId, Scope scope) {
        Token creator = table.findById(creatorId);
        return new TokenCommand.Create(
                        "hash" + table.getVersion(),
                        "bank",
                        TokenRole.MEMBER_ADMIN,
                        scope,
                        Token.NO_EXPIRY,
                        creator == null ? Ancestors.NONE : Ancestors.createForChild(creator, table::isValid))
                .applyTo(table);
    }

    @Test
    void revocationOfAnEvictedTokenEndsItsDeepDescendants() {
        Reply.CreatedToken leaked = createToken(member, TokenRole.MEMBER_ADMIN);
        Reply.CreatedToken successor = rotateToken(leaked, 1);
        rotateToken(createToken(connectClient(successor), TokenRole.MEMBER_ADMIN), 9);
        for (int count = 0; count < TokenTable.RETAINED_REVOCATION_COUNT; count++) {
            revokeToken(fixture.admin, fixture.createToken("other", TokenRole.READ));
        }

        revokeToken(fixture.admin, leaked);

        assertThat(listTokens(fixture.admin, "bank", 0, 9))
                .as("descendants of the evicted token")
                .containsExactly(token.token());
    }

    @Test
    void revocationSparesADeepSiblingWithTheSameLimits() {
        Reply.CreatedToken leaked = createToken(member, TokenRole.MEMBER_ADMIN);
        Reply.CreatedToken latest = rotateToken(token, 9);

        revokeToken(fixture.admin, leaked);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(latest.token());
    }

    @Test
    void revocationOfAValidTokenIsExactBeyondTheRecordedDepth() {
        Reply.CreatedToken leaked = createToken(member, TokenRole.MEMBER_ADMIN);
        rotateBeyondRecordedDepth(createToken(connectClient(leaked), TokenRole.MEMBER_ADMIN));
        Reply.CreatedToken latest = rotateBeyondRecordedDepth(token);

        revokeToken(fixture.admin, leaked);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(latest.token());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, TokenTable.RETAINED_REVOCATION_COUNT})
    void revocationOfADroppedAncestorFailsAndNamesTheRoot(int laterRevocationCount) {
        Reply.CreatedToken leaked = rotateToken(token, 1);
        createToken(connectClient(leaked), TokenRole.TRANSFER);
        Reply.CreatedToken latest = rotateBeyondRecordedDepth(leaked);
        for (int count = 0; count < laterRevocationCount; count++) {
            revokeToken(fixture.admin, fixture.createToken("other", TokenRole.READ));
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            var revocation = new Request.RevokeToken(leaked.token().id());
            assertThat(fixture.admin
                            .callGateway(revocation, Reply.Failure.class)
                            .message())
                    .endsWith("[" + token.token().id() + "]");
            assertThat(listTokens(fixture.admin, "bank", 0, 9)).containsExactly(latest.token());
        }
        revokeToken(fixture.admin, token);

        assertThat(listTokens(fixture.admin, "bank", 0, 9)).isEmpty();
    }

    private Reply.CreatedToken rotateBeyondRecordedDepth(Reply.CreatedToken first) {
        Reply.CreatedToken current = first;
        for (int rotation = 0; rotation < Ancestors.MAX_COUNT + 2; rotation++) {
            // A member may create one token a second.
            fixture.runForMillis(1000);
            current = rotateToken(current, 1);
        }
        return current;
    }

    private Reply.CreatedToken rotateToken(Reply.CreatedToken first, int rotationCount) {
        Reply.CreatedToken current = first;
        for (int rotation = 0; rotation < rotationCount; rotation++) {
            Reply.CreatedToken next = createToken(connectClient(current), TokenRole.MEMBER_ADMIN);
            revokeToken(connectClient(next), current);
            current = next;
        }
        return current;
    }

    private static Reply.CreatedToken createNarrowToken(FrameClient creator) {
        return creator.callGateway(
                createRequest("bank", TokenRole.MEMBER_ADMIN, EXPIRY_MILLIS, OWN_RANGE), Reply.CreatedToken.class);
    }

    private FrameClient connectClient(Reply.CreatedToken created) {
        return fixture.connectClient(0, created.secret());
    }

    private Reply.CreatedToken createToken(FrameClient creator, TokenRole role) {
        return creator.callGateway(
                new Request.CreateToken("bank", role, token.token().scope(), EXPIRY_MILLIS), Reply.CreatedToken.class);
    }

    private static void revokeToken(FrameClient caller, Reply.CreatedToken created) {
        caller.callGateway(new Request.RevokeToken(created.token().id()), Reply.Tokens.class);
    }

    private void assertExcess(String expectedField, Request request) {
        Reply.Failure failure = member.callGateway(request, Reply.Failure.class);
        assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(failure.message()).contains("token's " + expectedField);
    }

    private Reply.TokenInfo createAsAdmin(Request request) {
        return fixture.admin.callGateway(request, Reply.CreatedToken.class).token();
    }

    private static Request createRequest(String principal, TokenRole role, long expiresAtMillis, ScopeRange... scope) {
        return new Request.CreateToken(principal, role, List.of(scope), expiresAtMillis);
    }

    private static List<Reply.TokenInfo> listTokens(FrameClient client, String principal, long afterId, int limit) {
        return client.callGateway(new Request.ListTokens(principal, afterId, limit), Reply.Tokens.class)
                .tokens();
    }
}
