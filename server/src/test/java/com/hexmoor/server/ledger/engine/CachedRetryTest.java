package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.SimulatedDisk.PageCache;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries whose ids and records have left the heap. Transfer n has position n. */
class CachedRetryTest {
    private static final long SECOND = 1_000_000_000;
    private static final int LAST_NUMBER = 6000;
    private static final String FIRST_SEGMENT = "history/0000000000000000.segment";

    private static final class Fixture {
        final ComponentHarness node = new ComponentHarness(
                1,
                Map.of(
                        "history_page_bytes", "4096",
                        "history_segment_bytes", "65536",
                        "id_buffer_entries", "256",
                        "id_partition_positions", "1024"));
        final EngineHarness harness = new EngineHarness(node.getRuntime());
        final LedgerEngine engine = harness.engine;
        final boolean hasOrderedIds;

        Fixture(PageCache pageCache, boolean hasOrderedIds, Operation third) {
            this.hasOrderedIds = hasOrderedIds;
            node.getDisk().setPageCache(pageCache);
            node.setWork(nowNanos -> {
                harness.idIndex.deliverChecks(engine.getIdCheckListener());
                return Math.min(
                        Math.min(engine.doWork(nowNanos), harness.idIndex.doWork(nowNanos)),
                        harness.history.doWork(nowNanos, engine.getDecidedPosition()));
            });
            harness.executeSlice(List.of(createOpening(1, 1_000_000), createOpening(2, 0), third));
            for (long first = 4; first <= LAST_NUMBER; first += 100) {
                harness.executeSlice(LongStream.rangeClosed(first, Math.min(first + 99, LAST_NUMBER))
                        .mapToObj(number -> createTransfer(number, 1))
                        .toList());
                node.runFor(SECOND);
            }
        }

        Fixture(PageCache pageCache, boolean hasOrderedIds) {
            this(pageCache, hasOrderedIds, createOpening(3, 0));
        }

        Operation createTransfer(long number, long amount) {
            return new Operation()
                    .resetTransfer(hasOrderedIds ? 0 : BitMixer.mix(number), number)
                    .addLeg(0, 1, -amount)
                    .addLeg(0, 2, amount);
        }

        /** Returns the number of operations that the slice has left undecided. */
        long executeRetries(Operation... retries) {
            long initialCount = engine.getUndecidedCount();
            harness.executeSlice(List.of(retries));
            long addedCount = engine.getUndecidedCount() - initialCount;
            node.runFor(SECOND);
            return addedCount;
        }

        void assertRecord(long position, int expectedOutcome, long expectedOriginalPosition) {
            var record = new HistoryRecord();
            harness.history.read(position, record);
            assertThat(record.outcome).isEqualTo(expectedOutcome);
            assertThat(record.originalPosition).isEqualTo(expectedOriginalPosition);
        }
    }

    @Test
    void cachedRetriesAreDecidedAtOnceWithTheStateOfColdChecks() {
        var cached = new Fixture(PageCache.FULL, false);
        var uncached = new Fixture(PageCache.EMPTY, false);
        Operation[] retries = {
            cached.createTransfer(10, 1), cached.createTransfer(3000, 2), cached.createTransfer(10, 1)
        };

        assertThat(cached.executeRetries(retries)).isZero();
        assertThat(uncached.executeRetries(retries)).isEqualTo(3);

        for (Fixture fixture : List.of(cached, uncached)) {
            fixture.assertRecord(LAST_NUMBER + 1, Outcome.REPEAT, 10);
            fixture.assertRecord(LAST_NUMBER + 2, Outcome.ID_CONFLICT, 3000);
            fixture.assertRecord(LAST_NUMBER + 3, Outcome.REPEAT, 10);
        }
        assertThat(cached.engine.getHashes().getStateHash())
                .isEqualTo(uncached.engine.getHashes().getStateHash());
        assertThat(cached.harness.idIndex.getStateHash()).isEqualTo(uncached.harness.idIndex.getStateHash());
    }

    @Test
    void onlyTheFirstRetryInASealedPartitionNeedsAColdCheck() {
        var fixture = new Fixture(PageCache.FULL, true);

        assertThat(fixture.executeRetries(fixture.createTransfer(1500, 1))).isEqualTo(1);
        assertThat(fixture.executeRetries(fixture.createTransfer(1600, 1), fixture.createTransfer(2000, 2)))
                .isZero();

        fixture.assertRecord(LAST_NUMBER + 2, Outcome.REPEAT, 1600);
        fixture.assertRecord(LAST_NUMBER + 3, Outcome.ID_CONFLICT, 2000);
        fixture.harness.idIndex.close();
        fixture.harness.history.close();
        fixture.node.setWork(_ -> Long.MAX_VALUE);
        fixture.node.runFor(SECOND);
        assertThat(fixture.node.getDisk().countOpenFiles()).isZero();
    }

    @Test
    void retryOfAnUndecidedRecordOnDiskTakesAColdCheck() {
        var fixture = new Fixture(PageCache.FULL, false, createExchange(3, 1));

        assertThat(fixture.executeRetries(createExchange(3, 1))).isEqualTo(1);

        fixture.assertRecord(LAST_NUMBER + 1, Outcome.REPEAT, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedBlockLeavesTheRetryUndecided(boolean isUnreadable) {
        var fixture = new Fixture(PageCache.FULL, false);
        if (isUnreadable) {
            fixture.node.getDisk().makeSectorUnreadable(FIRST_SEGMENT, 2000);
        } else {
            fixture.node.getDisk().flipBit(FIRST_SEGMENT, 2000, 0);
        }

        assertThat(fixture.executeRetries(fixture.createTransfer(10, 1), fixture.createTransfer(3000, 1)))
                .isEqualTo(1);

        assertThat(fixture.engine.isUndecided(LAST_NUMBER + 1)).isTrue();
        fixture.assertRecord(LAST_NUMBER + 2, Outcome.REPEAT, 3000);
    }
}
