package com.hexmoor.server.scheduling;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lists the amounts that a replica's undecided operations add to accounts if they commit. */
public final class UndecidedLegs {
    @FunctionalInterface
    public interface Visitor {
        void visitLeg(long position, long account, long amount, @Nullable HoldChange holdChange);
    }

    private UndecidedLegs() {}

    /** Must follow {@link DependencyGraph#resolveDecidedChecks}. It may omit the legs of an operation that is certain to be rejected. */
    public static void visitLegs(DependencyGraph graph, Visitor visitor) {
        PendingSums sums = Objects.requireNonNull(graph.pool.sums);
        OperationLog log = graph.log;
        for (int index = log.findOldest(); index != IdAllocator.NONE; index = log.findNewer(index)) {
            for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
                if (log.getHandle(check) < 0) {
                    visitor.visitLeg(
                            log.getPosition(index), sums.getAccount(~log.getHandle(check)), log.getAmount(check), null);
                }
            }
        }
        sums.streamTags(true).forEach(tag -> {
            AccountQueue queue = Objects.requireNonNull(sums.findQueue(tag));
            for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
                if (!entry.isBalanceRead) {
                    visitor.visitLeg(entry.position, queue.account, entry.amount, entry.holdChange);
                }
            }
        });
    }
}
