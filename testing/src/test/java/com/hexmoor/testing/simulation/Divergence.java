package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.List;

/**
 * Makes one replica diverge in a way that no checksum of its own can detect, as a defect in its execution would: it
 * executes and stores a different opening balance than its siblings. Only the comparison of state hashes can find that.
 */
final class Divergence {
    static final long ACCOUNT = 3_000_000;
    static final long OPENING_BALANCE = 0x1234_5678_9ABC_DEF0L;

    private final SimulationContext context;
    private final SimulatedMachine target;
    private final byte[] encodedBalance =
            new ByteWriter().writeSignedVarint(OPENING_BALANCE).toByteArray();
    private boolean isAltered;

    Divergence(SimulationContext context) {
        this(
                context,
                context.getRandom()
                        .pickElement(
                                context.findMachines(node -> !node.ledgers().isEmpty())));
    }

    Divergence(SimulationContext context, SimulatedMachine target) {
        this.context = context;
        this.target = target;
    }

    /** Opens an account on ledger, whose balance the target receives altered. */
    void alterOpening(Workload workload, int ledger) {
        target.getRunningProcess().setMessageInterceptor(this::alterMessage);
        workload.submitOperations(
                workload.getAdmin(),
                List.of(new AccountOpening(context.getLedgers().getCode(ledger), ACCOUNT, OPENING_BALANCE, 0)));
    }

    /** Runs on an idle cluster until the replica starts its rebuild. */
    void runDivergence(Workload workload, Supervisor supervisor) {
        supervisor.markDamaged(target);
        alterOpening(
                workload, context.getRandom().pickElement(target.getConfig().ledgers()));
        context.requireProgress(
                "a diverged replica rebuilds",
                10 * SECOND,
                () -> supervisor.hasRebuilt(target),
                () -> "target=" + target.getConfig().id() + ", isAltered=" + isAltered);
    }

    private void alterMessage(ByteReader message) {
        byte[] bytes = message.getArray();
        if (isAltered
                || MessageType.peek(message) == MessageType.HISTORY
                || MessageType.peek(message) == MessageType.FIND_ORIGINALS) {
            return;
        }
        for (int start = 0, end = encodedBalance.length; end <= bytes.length && !isAltered; start++, end++) {
            if (Arrays.equals(bytes, start, end, encodedBalance, 0, encodedBalance.length)) {
                flipBit(bytes, start);
                isAltered = true;
            }
        }
    }

    /** A replica checks its input on receipt and executes it in a later event, so there the bit flips in between. */
    private void flipBit(byte[] bytes, int offset) {
        if (target.getConfig().ledgers().isEmpty()) {
            bytes[offset] ^= 2;
        } else {
            context.getScheduler().schedule(0, () -> bytes[offset] ^= 2);
        }
    }
}
