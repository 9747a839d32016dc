package com.hexmoor.server.gateway.read;

import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Starts a principal's large balance reads a few at a time. Relays and replicas serve reads in line with transfers, so
 * every member would wait for all the reads that one has started.
 */
public final class LargeReads {
    private static final int MIN_ACCOUNT_COUNT = 100;
    private static final int MAX_RUNNING_ACCOUNT_COUNT = 8192;

    /** A read that takes longer waits for an undecided transfer, and must not hold up the principal's others. */
    private static final long TURN_TIMEOUT_NANOS = 100_000_000;

    /** A read that waits for its turn, or has it. */
    public static final class Turn {
        private final PendingCall call;
        private final Runnable startRead;

        /** 0 once the turn has ended. */
        private int accountCount;

        private Turn(PendingCall call, int accountCount, Runnable startRead) {
            this.call = call;
            this.accountCount = accountCount;
            this.startRead = startRead;
        }
    }

    private final NodeRuntime runtime;
    private final Timers timers;

    LargeReads(NodeRuntime runtime, Timers timers) {
        this.runtime = runtime;
        this.timers = timers;
    }

    /** Runs startRead at once or in its turn, unless call is answered before that. */
    void scheduleRead(PrincipalUsage principal, PendingCall call, int accountCount, Runnable startRead) {
        if (accountCount < MIN_ACCOUNT_COUNT) {
            startRead.run();
            return;
        }
        var turn = new Turn(call, accountCount, startRead);
        principal.waitingReads.add(turn);
        call.addCleanup(() -> principal.waitingReads.remove(turn));
        startTurns(principal);
    }

    private void startTurns(PrincipalUsage principal) {
        while (principal.runningReadAccountCount < MAX_RUNNING_ACCOUNT_COUNT && !principal.waitingReads.isEmpty()) {
            Turn turn = principal.waitingReads.removeFirst();
            turn.startRead.run();
            if (!turn.call.isAnswered()) {
                principal.runningReadAccountCount += turn.accountCount;
                Timers.Timer timer =
                        timers.scheduleAt(runtime.getNanoTime() + TURN_TIMEOUT_NANOS, () -> endTurn(principal, turn));
                turn.call.addCleanup(() -> {
                    timers.cancelTimer(timer);
                    endTurn(principal, turn);
                });
            }
        }
    }

    private void endTurn(PrincipalUsage principal, Turn turn) {
        principal.runningReadAccountCount -= turn.accountCount;
        turn.accountCount = 0;
        startTurns(principal);
    }
}
