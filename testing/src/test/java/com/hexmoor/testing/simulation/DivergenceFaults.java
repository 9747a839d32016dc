package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes one copy of one ledger compute wrong results, repeatedly, while the other faults of the run happen. No checksum of
 * that copy can detect these faults. In some runs its siblings stop at the same time. Each period of traffic has its own instance.
 */
final class DivergenceFaults {
    /** An override that only the simulator has: the kinds to inject, separated by commas. */
    static final String KINDS_OVERRIDE = "divergence";

    private enum Kind {
        /** An amount moves between two accounts. */
        STATE,
        /** An account's checks use other terms for a while. Only the outcomes show it afterwards. */
        VERDICT,
        /** A record of the input changes, before or after its receiver has checked it. */
        INPUT,
        /** The id index reports a fresh id as used, or a used one as fresh. */
        ID
    }

    /** With this value, no regression seed up to 92039191 draws these faults, as when they failed. */
    private static final long SEED_SALT = 47285L << 40;

    private static final double RUN_PROBABILITY = 0.35;
    private static final Set<MessageType> INPUT_MESSAGE_TYPES =
            Set.of(MessageType.FEED, MessageType.SLICE, MessageType.HISTORY);

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final Workload workload;
    private final DiskDamage damage;
    private final RandomChoices random;
    private final boolean isDrawn;
    private final List<String> ledgerCodes;
    private final int ledger;
    private final SimulatedMachine target;
    private final double siblingLossRate;
    private long endNanos;

    /** It has a random source of its own, which leaves the draws of a run without these faults unchanged. */
    DivergenceFaults(
            SimulationContext context, Supervisor supervisor, Workload workload, DiskDamage damage, long seed) {
        this.context = context;
        this.supervisor = supervisor;
        this.workload = workload;
        this.damage = damage;
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        isDrawn = random.drawChance(RUN_PROBABILITY);
        ledgerCodes = workload.getAccounts().getLedgers();
        DiskDamage.Copy copy = Objects.requireNonNullElseGet(damage.getDivergedCopy(), this::drawCopy);
        ledger = copy.ledger();
        target = copy.machine();
        siblingLossRate = random.drawRate(0.5);
    }

    private DiskDamage.Copy drawCopy() {
        int drawnLedger = random.drawInt(0, ledgerCodes.size() - 1);
        return new DiskDamage.Copy(
                random.pickElement(context.findMachines(
                        node -> node.ledgers().contains(drawnLedger) && damage.isDamageable(node))),
                drawnLedger);
    }

    /** No disk may be damaged between the construction and this call. */
    void scheduleFaults(long durationNanos) {
        String forcedKinds = context.getForcedDivergence();
        List<Kind> kinds = forcedKinds != null
                ? Stream.of(forcedKinds.split(",", -1)).map(Kind::valueOf).toList()
                : random.shuffleElements(List.of(Kind.values())).stream()
                        .limit(isDrawn ? random.drawLogUniform(1, Kind.values().length) : 0)
                        .toList();
        if (kinds.isEmpty()) {
            return;
        }
        markDamaged();
        endNanos = context.getScheduler().getNowNanos() + durationNanos;
        for (long remaining = random.drawLogUniform(1, 20); remaining > 0; remaining--) {
            context.getScheduler()
                    .schedule(
                            random.source().nextLong(durationNanos),
                            () -> context.runOnTrigger(
                                    Trigger.SUBMISSION, _ -> injectFault(random.pickElement(kinds))));
        }
    }

    /** A replica accepts results from its own zone, so the target's wrong ones can reach that zone's other ledgers. */
    private void markDamaged() {
        damage.recordDivergence(new DiskDamage.Copy(target, ledger));
        NodeConfig config = target.getConfig();
        if (config.role() == Role.LEDGER) {
            context.findMachines(node -> node.role() == Role.LEDGER && node.zone() == config.zone())
                    .forEach(supervisor::markDamaged);
        }
    }

    private void injectFault(Kind kind) {
        alterMemory(kind, memory -> switch (kind) {
            case STATE ->
                memory.moveAmount(
                        random.drawChance(0.5) ? drawAccount() : AccountUniverse.PROBE_ACCOUNTS.getFirst(),
                        drawAccount(),
                        random.drawLogUniform(1, 10_000) * (random.drawChance(0.5) ? 1 : -1));
            case VERDICT -> alterTerms(memory.getAccountTable(), drawAccount());
            case INPUT -> {
                submitAlteredTransfer();
                yield true;
            }
            case ID -> submitTransferWithWrongId(memory);
        });
    }

    /** alter returns whether it has changed anything. */
    private void alterMemory(Kind kind, Predicate<ReplicaMemory> alter) {
        if (isActive()
                && ReplicaMemory.findReplica(target, ledger).filter(alter).isPresent()) {
            context.getStatistics().addCount("fault.DIVERGED_" + kind, 1);
            context.getScheduler()
                    .trace(() -> "fault DIVERGED_" + kind + " of ledger=" + ledger + " on "
                            + target.getConfig().id());
            if (random.drawChance(siblingLossRate)) {
                context.getScheduler().schedule(random.drawLogUniform(1, 20 * MILLISECOND), this::stopSiblings);
            }
        }
    }

    /** Leaves the target with one sibling or none. */
    private void stopSiblings() {
        List<SimulatedMachine> siblings = random.shuffleElements(
                context.findMachines(node -> node.ledgers().contains(ledger)
                        && node.index() != target.getConfig().index()));
        for (SimulatedMachine sibling : siblings.subList(random.drawInt(0, 1), siblings.size())) {
            if (isActive()) {
                sibling.crash();
                supervisor.scheduleStart(sibling, random.drawLogUniform(300, 6000) * MILLISECOND);
            }
        }
    }

    private boolean alterTerms(AccountTable table, long account) {
        long slot = table.find(account);
        if (slot < 0) {
            return false;
        }
        long limit = table.getOverdraftLimit(slot);
        int state = table.getState(slot);
        long wrongLimit = limit ^ (1 << 20);
        int wrongState = random.drawChance(0.5) ? Operation.STATE_OPEN : Operation.STATE_FROZEN;
        table.setTerms(slot, wrongLimit, wrongState);
        context.getScheduler().schedule(random.drawLogUniform(5, 500) * MILLISECOND, () -> {
            long laterSlot = table.find(account);
            if (table.getOverdraftLimit(laterSlot) == wrongLimit && table.getState(laterSlot) == wrongState) {
                table.setTerms(laterSlot, limit, state);
            }
        });
        return true;
    }

    private void submitAlteredTransfer() {
        TransferId id = drawId();
        byte[] encodedId =
                new ByteWriter().writeLong(id.high()).writeLong(id.low()).toByteArray();
        boolean isAfterReceipt = random.drawChance(0.3);
        target.getRunningProcess().setMessageInterceptor(message -> {
            byte[] bytes = message.getArray();
            int offset = findInInput(message, encodedId);
            if (offset >= 0) {
                target.getRunningProcess().setMessageInterceptor(_ -> {});
                if (isAfterReceipt) {
                    context.getScheduler().schedule(0, () -> bytes[offset] ^= 1);
                } else {
                    bytes[offset] ^= 1;
                }
            }
        });
        submitTwice(id, () -> {});
    }

    /** Returns the offset of pattern in the array of message, or -1 unless message is input that has it. */
    private static int findInInput(ByteReader message, byte[] pattern) {
        byte[] bytes = message.getArray();
        if (INPUT_MESSAGE_TYPES.contains(MessageType.peek(message))) {
            int lastOffset = message.getOffset() + message.getRemaining() - pattern.length;
            for (int offset = message.getOffset(); offset <= lastOffset; offset++) {
                if (Arrays.equals(bytes, offset, offset + pattern.length, pattern, 0, pattern.length)) {
                    return offset;
                }
            }
        }
        return -1;
    }

    private boolean submitTransferWithWrongId(ReplicaMemory memory) {
        TransferId id = drawId();
        if (random.drawChance(0.5)) {
            submitTwice(id, () -> {});
            return memory.claimId(id);
        }
        submitTwice(id, () -> alterMemory(Kind.ID, later -> later.forgetId(id)));
        return false;
    }

    /** Submits a funded transfer on the ledger. Later it runs beforeRetry, repeats the transfer, and looks it up. */
    private void submitTwice(TransferId id, Runnable beforeRetry) {
        List<String> codes = Stream.concat(
                        Stream.of(ledgerCodes.get(ledger)), random.shuffleElements(ledgerCodes).stream())
                .distinct()
                .limit(random.drawInt(1, 3))
                .toList();
        Transfer funded = workload.getGenerator().createPairTransfer(codes, AccountUniverse.FUNDED_ACCOUNTS);
        var transfer = new Transfer(id, funded.legs(), List.of(), null, null);
        workload.submitOperations(workload.getAdmin(), List.of(transfer));
        context.getScheduler().schedule(random.drawLogUniform(5, 500) * MILLISECOND, () -> {
            if (isActive()) {
                beforeRetry.run();
                workload.submitOperations(workload.getAdmin(), List.of(transfer));
                workload.getAdmin()
                        .sendRequest(
                                new Request.LookupTransfer(Request.LATEST, ledger, id.high(), id.low(), ""), _ -> {});
            }
        });
    }

    private boolean isActive() {
        return context.getScheduler().getNowNanos() < endNanos;
    }

    private TransferId drawId() {
        return new TransferId(random.source().nextLong(), random.source().nextLong());
    }

    private long drawAccount() {
        return workload.getAccounts().drawAccount();
    }
}
