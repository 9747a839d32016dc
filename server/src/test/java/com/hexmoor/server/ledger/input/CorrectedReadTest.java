package com.hexmoor.server.ledger.input;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.engine.EngineHarness;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One stalled transfer keeps the segments unsealed. Later ones are written undecided, and rewritten after they commit. */
class CorrectedReadTest {
    private static final long OPENING_BALANCE = 1_000_000;
    private static final long STALLED_POSITION = 5;
    private static final long END_POSITION = 8000;
    private static final long REFUSED = -1;

    private final ComponentHarness component =
            new ComponentHarness(1, Map.of("history_segment_bytes", "4096", "history_page_bytes", "4096"));
    private final EngineHarness harness = new EngineHarness(component.getRuntime());
    private final SimulatedDisk undecidedFiles;

    CorrectedReadTest() {
        component.setWork(nowNanos -> harness.history.doWork(nowNanos, harness.engine.getDecidedPosition()));
        harness.executeSlice(LongStream.range(1, STALLED_POSITION)
                .mapToObj(account -> EngineHarness.createOpening(account, OPENING_BALANCE))
                .toList());
        harness.executeSlice(LongStream.rangeClosed(STALLED_POSITION, END_POSITION)
                .mapToObj(position -> createExchange(position, position == STALLED_POSITION ? 3 : 1))
                .toList());
        component.runFor(5 * SECOND);
        undecidedFiles = component.getDisk().copy();
        harness.executeSlice(
                List.of(),
                LongStream.rangeClosed(STALLED_POSITION + 1, END_POSITION).toArray());
        component.runFor(5 * SECOND);
    }

    @Test
    void rewrittenSegmentsGiveTheEarlierBalance() {
        assertThat(readEarlierBalance()).containsExactly(OPENING_BALANCE);
    }

    @Test
    void rolledBackSegmentGivesNoBalance() {
        String path = "history/%016x.segment".formatted(1);
        assertThat(component.getDisk().readFile(path)).isNotEqualTo(undecidedFiles.readFile(path));
        component.getDisk().replaceFile(path, undecidedFiles.readFile(path));
        assertThat(readEarlierBalance()).containsExactly(REFUSED);
    }

    private static Operation createExchange(long id, long payer) {
        return new Operation()
                .resetTransfer(0, id)
                .addLeg(0, payer, -1)
                .addLeg(0, payer + 1, 1)
                .addLeg(1, Long.MAX_VALUE - 1, -1)
                .addLeg(1, Long.MAX_VALUE, 1);
    }

    /** Returns the answers to one read of account 1 at STALLED_POSITION. */
    private List<Long> readEarlierBalance() {
        var reader = new BalanceReader(
                0,
                harness.engine,
                harness.history,
                component.getRuntime().createBackgroundQueue("undo"),
                new HeapBudget(component.getRuntime()).getShare(0));
        var out = new ResultStream();
        byte[] items = new ByteWriter().writeVarint(1).writeVarint(1).toByteArray();
        reader.addRequest(new BalanceReader.Request(STALLED_POSITION, new ByteReader(items), out, 0));
        reader.startDueReads();
        reader.doWork();
        component.runFor(SECOND);

        var balances = new ArrayList<Long>();
        var encoded = new ByteWriter();
        out.drainTo(encoded);
        ResultStream.decode(new ByteReader(encoded.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onBalance(long itemId, long position, AccountRecord account) {
                balances.add(account.state() == ResultStream.STATE_RETRY ? REFUSED : account.balance());
            }
        });
        return balances;
    }
}
