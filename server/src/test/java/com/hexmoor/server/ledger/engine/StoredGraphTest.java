package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.scheduling.StoredGraph;
import com.hexmoor.server.scheduling.StoredGraphCheck.RecordResult;
import com.hexmoor.server.scheduling.StoredGraphCheck.Result;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Account 1 has 100. The exchanges at positions 3 and 4 pass, and that at 5 waits for its funds. The update at 6 would close it, and
 * the exchange at 7 waits for that update. A value is wrong only while the state is encoded.
 */
class StoredGraphTest {
    private final EngineHarness harness = new EngineHarness(Map.of());

    @BeforeEach
    void executeOperations() {
        var update = new Operation();
        update.type = Operation.UPDATE_ACCOUNT;
        update.idLow = 6;
        update.account = 1;
        update.overdraftLimit = 50;
        update.state = Operation.STATE_CLOSED;
        harness.executeSlice(List.of(createOpening(1, 100), createOpening(2, 0)));
        harness.executeSlice(List.of(
                createExchange(3, 10), createExchange(4, 60), createExchange(5, 40), update, createExchange(7, 20)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "3", "4", "3 4", "3 4 7"})
    void correctBytesAreConsistentWithEveryLaterState(String committedPositions) {
        assertThat(verifyAfterCommits(encodeGraph(), committedPositions)).isEqualTo(Result.CONSISTENT);
    }

    @ParameterizedTest
    @CsvSource({
        "5, firstEntry, minimum, -35, ''",
        "5, firstEntry, minimum, -35, 3 4",
        "5, firstEntry, amount, 1, ''",
        "5, firstEntry, delta, 50, ''",
        "5, firstEntry, delta, 50, 3 4",
        "6, firstEntry, minimum, 30, ''",
        "6, firstEntry.detail, overdraftLimit, 1, ''",
        "7, firstEntry, minimum, -50, 3 4",
        "7, firstEntry, amount, 1, 3 4 7"
    })
    void valueThatIsWrongOnlyInTheStoredBytesIsFound(
            long position, String ownerPath, String fieldName, long error, String committedPositions)
            throws ReflectiveOperationException {
        Object owner =
                FieldSupport.extraction().fieldValue(ownerPath, Object.class, harness.engine.findUndecided(position));
        Field field = owner.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        field.setLong(owner, field.getLong(owner) + error);
        StoredGraph stored = encodeGraph();
        field.setLong(owner, field.getLong(owner) - error);

        assertThat(verifyAfterCommits(stored, committedPositions)).isEqualTo(Result.INCONSISTENT);
    }

    private StoredGraph encodeGraph() {
        var state = new ByteWriter();
        harness.engine.getCheckpoints().encodeState(state);
        return harness.engine.getCheckpoints().wrapStoredGraph(state.toByteArray());
    }

    private Result verifyAfterCommits(StoredGraph stored, String committedPositions) {
        Arrays.stream(committedPositions.split(" "))
                .filter(position -> !position.isEmpty())
                .forEach(position -> harness.executeSlice(List.of(), Long.parseLong(position)));
        var record = new HistoryRecord();
        return stored.verifyAgainst(
                harness.engine.getHashes().captureVerdicts(7),
                (position, operation) -> {
                    harness.history.read(position, record);
                    record.decodeOperation(operation);
                    return new RecordResult(record.outcome, record.originalPosition != 0);
                },
                0);
    }
}
