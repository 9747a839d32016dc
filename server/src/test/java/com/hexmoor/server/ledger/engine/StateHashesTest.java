package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.runtime.CorruptDataException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Positions 3 to 6 are FX transfers, of which the last waits in a queue for its funds. Position 6 is a common position. */
class StateHashesTest {
    @Test
    void replicasThatDecideInDifferentOrdersReachEqualHashesWhileOperationsStayUndecided() {
        EngineHarness early = executeExchanges(3);
        EngineHarness late = executeExchanges();
        assertThat(getCommonHash(late)).isNotEqualTo(getCommonHash(early));

        late.executeSlice(List.of(createOpening(3, 9)), 3);

        assertThat(late.engine.getUndecidedCount()).isEqualTo(3);
        assertThat(getCommonHash(late)).isEqualTo(getCommonHash(early));
    }

    @Test
    void hashAtACommonPositionIgnoresLaterOperations() {
        EngineHarness busy = executeExchanges();
        EngineHarness idle = executeExchanges();

        busy.executeSlice(List.of(createExchange(7, 1)), 3, 5, 7);
        idle.executeSlice(List.of(), 3, 5);

        assertThat(getCommonHash(busy)).isEqualTo(idle.engine.getHashes().computeDecidedHash());
    }

    @Test
    void checkpointWithAnAlteredAccountIsRefused() {
        EngineHarness source = executeExchanges(3);
        var state = new ByteWriter();
        source.engine.getCheckpoints().encodeState(state);
        var loader = new EngineHarness(Map.of());
        loader.accounts.restoreAccount(new AccountRecord(1, source.accounts.getBalance(1), 0, Operation.STATE_OPEN));
        loader.accounts.restoreAccount(new AccountRecord(2, source.accounts.getBalance(2), 1000, Operation.STATE_OPEN));

        assertThatThrownBy(() -> loader.engine.getCheckpoints().restoreState(new ByteReader(state.toByteArray())))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("certified state hash");
    }

    @Test
    void undecidedHashDoesNotDependOnTheOrderOfDecisions() {
        EngineHarness early = executeExchanges(3);
        EngineHarness late = executeExchanges();
        late.executeSlice(List.of(createExchange(7, 1)), 3);

        assertThat(late.engine.getHashes().hashUndecided(6))
                .isEqualTo(early.engine.getHashes().hashUndecided(6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"minimum", "maximum", "amount"})
    void undecidedHashCoversAWaitingCheck(String fieldName) throws ReflectiveOperationException {
        LedgerEngine engine = executeExchanges().engine;
        long initialHash = engine.getHashes().hashUndecided(6);

        alterField(
                FieldSupport.extraction().fieldValue("firstEntry", Object.class, engine.findUndecided(6)), fieldName);

        assertThat(engine.getHashes().hashUndecided(6)).isNotEqualTo(initialHash);
    }

    @Test
    void undecidedHashCoversTheTermsOfAWaitingUpdate() throws ReflectiveOperationException {
        EngineHarness harness = executeExchanges();
        var update = new Operation();
        update.type = Operation.UPDATE_ACCOUNT;
        update.idLow = 7;
        update.account = 1;
        update.overdraftLimit = 5;
        update.state = Operation.STATE_CLOSED;
        harness.executeSlice(List.of(update));
        long initialHash = harness.engine.getHashes().hashUndecided(7);

        alterField(
                FieldSupport.extraction()
                        .fieldValue("firstEntry.detail", Object.class, harness.engine.findUndecided(7)),
                "overdraftLimit");

        assertThat(harness.engine.getHashes().hashUndecided(7)).isNotEqualTo(initialHash);
    }

    private static void alterField(Object owner, String fieldName) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        field.setLong(owner, field.getLong(owner) ^ 1);
    }

    private static EngineHarness executeExchanges(long... committedPositions) {
        var harness = new EngineHarness(Map.of());
        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0)));
        harness.executeSlice(
                List.of(createExchange(3, 10), createExchange(4, 50), createExchange(5, 20)), committedPositions);
        harness.engine.getHashes().announceRecord(7, 1000);
        harness.executeSlice(List.of(createExchange(6, 40)));
        return harness;
    }

    private static long getCommonHash(EngineHarness harness) {
        return harness.engine
                .getHashes()
                .getCommonHashes()
                .streamHashesSince(0)
                .findFirst()
                .orElseThrow();
    }
}
