package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.GBP;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.Privilege;
import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes every kind of operation through a cluster, and derives what to expect from its effects alone. A new kind does not
 * compile here until it has samples.
 */
class OperationKindClusterTest {
    private static final ScopeRange UNRELATED_ACCOUNT = new ScopeRange(GBP, 99, 99);

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());

    /** Each sample commits on the fixture's accounts. */
    private static Stream<Operation> createSamples(OperationKind kind) {
        return switch (kind) {
            case TRANSFER ->
                Stream.of(
                        Operations.createTransfer(1, USD, 1, 2, 10),
                        Operations.createTransfer(1, USD, 1, 2, 10)
                                .addLeg(EUR, 3, -7)
                                .addLeg(EUR, 4, 7)
                                .addCondition(GBP, 5, 1, 1000));
            case OPEN_ACCOUNT -> Stream.of(new Operation().resetOpening(EUR, 10, 5, 3, Operation.STATE_FROZEN));
            case UPDATE_ACCOUNT -> Stream.of(new Operation().resetUpdate(0, 1, EUR, 2, 3, Operation.STATE_FROZEN));
            case HOLD ->
                Stream.of(Operations.createTransfer(1, USD, 1, 2, 10)
                        .addLeg(EUR, 3, -7)
                        .addLeg(EUR, 4, 7)
                        .convertToHold(Long.MAX_VALUE, "other"));
            // No token may submit these.
            case CREATE_LEDGER, POST_HOLD, VOID_HOLD, EXPIRE_HOLD -> Stream.of();
        };
    }

    static Stream<Operation> listSamples() {
        return Arrays.stream(OperationKind.values())
                .flatMap(kind -> createSamples(kind)
                        .peek(sample -> assertThat(sample.type).isEqualTo(kind)));
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void roleAndEachAccountOfTheScopeAreNeeded(Operation operation) {
        List<ScopeRange> scope = listRequiredScope(operation);
        TokenRole lowerRole = getRole(operation) == TokenRole.ADMIN ? TokenRole.TRANSFER : TokenRole.READ;
        assertThat(connectMember(lowerRole, scope).submitOperation(operation).code())
                .isEqualTo(ErrorCode.FORBIDDEN);
        for (ScopeRange omitted : scope) {
            List<ScopeRange> others = scope.stream()
                    .map(range -> range.equals(omitted) ? UNRELATED_ACCOUNT : range)
                    .toList();
            assertThat(connectMember(getRole(operation), others)
                            .submitOperation(operation)
                            .code())
                    .isEqualTo(ErrorCode.FORBIDDEN);
        }
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void effectsAppearOnceInEveryRead(Operation operation) {
        FrameClient member = connectMember(getRole(operation), listRequiredScope(operation));

        FrameClient.Result result = member.submitOperation(operation);
        FrameClient.Result retry = member.submitOperation(operation);

        assertThat(result.outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(retry.outcome()).isEqualTo(Outcome.markDuplicate(Outcome.COMMITTED));
        assertThat(retry.position()).isEqualTo(result.position());
        checkRecord(fixture.admin, new Request.ReadLog(result.position(), 1), operation);
        // The replicas undo the operation for this read.
        List<List<AccountRecord>> before = listAccounts(result.position() - 1);
        assertThat(before.stream().flatMap(List::stream))
                .hasSize(27)
                .allMatch(account -> account.equals(
                        new AccountRecord(account.number(), GatewayFixture.OPENING_BALANCE, 0, Operation.STATE_OPEN)));
        List<List<AccountRecord>> after = listAccounts(Request.LATEST);
        for (int ledger = 0; ledger < before.size(); ledger++) {
            assertThat(after.get(ledger)).isEqualTo(applyEffects(operation, ledger, before.get(ledger)));
            for (AccountRecord account : after.get(ledger)) {
                checkStatement(operation, ledger, account);
            }
            if (operation.getClaimedKey() == ClaimedKey.ID && operation.findParticipant(ledger) >= 0) {
                checkRecord(
                        member,
                        new Request.LookupTransfer(Request.LATEST, ledger, operation.idHigh, operation.idLow, ""),
                        operation);
            }
        }
    }

    private static TokenRole getRole(Operation operation) {
        return operation.getRequiredPrivilege() == Privilege.ADMIN ? TokenRole.ADMIN : TokenRole.TRANSFER;
    }

    private static List<ScopeRange> listRequiredScope(Operation operation) {
        var scope = new LinkedHashSet<ScopeRange>();
        if (operation.administersAccount()) {
            scope.add(createRange(operation.ledger, operation.account));
        }
        IntStream.range(0, operation.legCount)
                .filter(leg -> operation.legAmounts[leg] < 0)
                .forEach(leg -> scope.add(createRange(operation.legLedgers[leg], operation.legAccounts[leg])));
        IntStream.range(0, operation.conditionCount)
                .forEach(index ->
                        scope.add(createRange(operation.conditionLedgers[index], operation.conditionAccounts[index])));
        return List.copyOf(scope);
    }

    private static ScopeRange createRange(int ledger, long account) {
        return new ScopeRange(ledger, account, account);
    }

    private static long sumLegs(Operation operation, int ledger, long account, IntToLongFunction getChange) {
        return IntStream.range(0, operation.legCount)
                .filter(leg -> operation.legLedgers[leg] == ledger && operation.legAccounts[leg] == account)
                .mapToLong(getChange)
                .sum();
    }

    private static List<AccountRecord> applyEffects(Operation operation, int ledger, List<AccountRecord> before) {
        var accounts = new TreeMap<Long, AccountRecord>();
        before.forEach(account -> accounts.put(
                account.number(),
                account.addAmounts(
                        sumLegs(operation, ledger, account.number(), operation::getAvailableChange),
                        sumLegs(operation, ledger, account.number(), operation::getHeldChange),
                        sumLegs(operation, ledger, account.number(), operation::getIncomingChange))));
        if (operation.opensAccount() && operation.ledger == ledger) {
            accounts.put(
                    operation.account,
                    new AccountRecord(
                            operation.account, operation.openingBalance, operation.overdraftLimit, operation.state));
        }
        if (operation.updatesAccount() && operation.ledger == ledger) {
            AccountRecord account = accounts.get(operation.account);
            AccountTerms terms = new AccountTerms(account.overdraftLimit(), account.state())
                    .applyUpdate(operation.overdraftLimit, operation.state);
            accounts.put(operation.account, account.withTerms(terms.overdraftLimit(), terms.state()));
        }
        return new ArrayList<>(accounts.values());
    }

    private FrameClient connectMember(TokenRole role, List<ScopeRange> scope) {
        return fixture.connectWithNewToken("member", role, scope.toArray(ScopeRange[]::new));
    }

    /** Returns the accounts of each ledger. */
    private List<List<AccountRecord>> listAccounts(long position) {
        return IntStream.range(0, Operations.LEDGERS.size())
                .mapToObj(ledger -> fixture.admin
                        .callGateway(new Request.ListAccounts(position, ledger, 0, 100, ""), Reply.Accounts.class)
                        .accounts())
                .toList();
    }

    private void checkStatement(Operation operation, int ledger, AccountRecord account) {
        long amount = sumLegs(operation, ledger, account.number(), operation::getBalanceChange);
        var request = new Request.ReadStatement(Request.LATEST, ledger, account.number(), 0, Long.MAX_VALUE, "", 10);
        assertThat(fixture.admin.callGateway(request, Reply.Statement.class).entries())
                .map(entry -> List.of(entry.idLow(), entry.amount(), entry.balanceAfter()))
                .isEqualTo(amount == 0 ? List.of() : List.of(List.of(operation.idLow, amount, account.balance())));
    }

    private static void checkRecord(FrameClient client, Request request, Operation expected) {
        Reply.Records reply = client.callGateway(request, Reply.Records.class);
        RecordPage.Cursor cursor = reply.page().openCursor();
        assertThat(cursor.readNext()).isTrue();
        var logged = new Operation();
        cursor.decodeOperation(logged);
        assertThat(Operations.encode(logged)).isEqualTo(Operations.encode(expected));
        assertThat(cursor.getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(reply.principals().get(cursor.getPrincipal())).isEqualTo("member");
    }
}
