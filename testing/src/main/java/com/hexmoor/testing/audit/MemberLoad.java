package com.hexmoor.testing.audit;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Calls of scoped tokens beside an audit's main load. They use only accounts from {@link #FIRST_ACCOUNT} on. */
interface MemberLoad extends AutoCloseable {
    long FIRST_ACCOUNT = 1L << 57;

    /** Returns the entries from firstPosition on that name an account from FIRST_ACCOUNT on, or are another principal's than admin's. */
    static List<LogEntry> readEntries(HexmoorClient admin, long firstPosition) {
        var entries = new ArrayList<LogEntry>();
        var operation = new Operation();
        LogReader log = admin.openLogReader(firstPosition, HexmoorClient.await(admin.readPosition()));
        while (log.readNext()) {
            log.getRecord().decodeOperation(operation);
            boolean hasNoLegs = operation.type == Operation.OPEN_ACCOUNT || operation.type == Operation.UPDATE_ACCOUNT;
            boolean hasMemberAccount = hasNoLegs
                    ? operation.account >= FIRST_ACCOUNT
                    : Arrays.stream(operation.legAccounts, 0, operation.legCount)
                            .anyMatch(account -> account >= FIRST_ACCOUNT);
            if (hasMemberAccount || !log.getPrincipalName().equals(admin.getPrincipal())) {
                entries.add(log.createEntry());
            }
        }
        return entries;
    }

    /** Repeats a token command after a retryable failure, which the client library does not, for up to {@link Audit#CONNECT_TIMEOUT}. */
    static AccessToken runTokenCommand(Supplier<CompletableFuture<AccessToken>> command) {
        long deadlineNanos = System.nanoTime() + Audit.CONNECT_TIMEOUT.toNanos();
        while (true) {
            try {
                return HexmoorClient.await(command.get());
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }

    /** Returns the promise that an unexpected failure of this load violates. */
    Promise getPromise();

    /** Starts no further calls, and returns at once. */
    void requestStop();

    /** Waits for the calls on a recovering cluster, and makes the last ones. It may throw their failures. */
    void finishCalls(AuditReport report, Duration recoveryTimeout);

    /** Compares the calls with log, a later result of {@link #readEntries}. It may throw the first violation. */
    void checkLog(List<LogEntry> log, AuditReport report);

    @Override
    void close();
}
