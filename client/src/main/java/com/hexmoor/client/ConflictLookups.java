package com.hexmoor.client;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Adds to an id_conflict what the id's first use did. It uses ordinary lookups, so the gateway applies the token's scope.
 * Only the client's I/O thread calls it.
 */
final class ConflictLookups {
    /** A batch of conflicts must not use up the principal's share of the gateway's queries. */
    private static final int MAX_LOOKUPS_IN_FLIGHT = 32;

    /** A lookup waits for an undecided original, but the conflict is already final. */
    private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Conflict(LedgerOperation operation, Result result, long deadlineNanos, Consumer<Result> onResult) {}

    private final Dispatcher dispatcher;
    private final Queue<Conflict> waitingConflicts = new ArrayDeque<>(0);
    private int lookupCount;
    private boolean isStarting;

    ConflictLookups(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Passes result to onResult: at once, unless it is an id_conflict. */
    void completeResult(LedgerOperation operation, Result result, long deadlineNanos, Consumer<Result> onResult) {
        if (result.code() == ResultCode.ID_CONFLICT) {
            waitingConflicts.add(new Conflict(operation, result, deadlineNanos, onResult));
            startLookups();
        } else {
            onResult.accept(result);
        }
    }

    /**
     * An id can have another first use on each ledger, and claims has those that are known. A committed one is reported
     * first, and a rejected one only if no other can have committed. A claim that is itself a conflict is no first use.
     */
    static Result addOriginal(Result conflict, List<Result> claims, int ledgerCount) {
        return claims.stream()
                .filter(claim -> claim.position() < conflict.position() && claim.code() != ResultCode.ID_CONFLICT)
                .filter(claim -> claim.isCommitted() || claims.size() == ledgerCount)
                .min(Comparator.comparing((Result claim) -> !claim.isCommitted())
                        .thenComparingLong(Result::position))
                .map(conflict::withOriginal)
                .orElse(conflict);
    }

    private void startLookups() {
        // Lookups that fail at once would otherwise recurse for each waiting conflict.
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (lookupCount < MAX_LOOKUPS_IN_FLIGHT && !waitingConflicts.isEmpty()) {
            lookUpClaims(waitingConflicts.remove());
        }
        isStarting = false;
    }

    private void lookUpClaims(Conflict conflict) {
        List<Result> claims = new ArrayList<>();
        var ledgers = new BitSet();
        lookUpLedgers(conflict, conflict.operation(), ledgers, claims).whenComplete((unused, error) -> {
            lookupCount -= ledgers.cardinality();
            conflict.onResult().accept(addOriginal(conflict.result(), claims, ledgers.cardinality()));
            startLookups();
        });
    }

    /**
     * Adds to claims the id's claim on each ledger of source that is not in askedLedgers. A claim that is itself a
     * conflict leads to its own ledgers, one of which has an earlier claim.
     */
    private CompletableFuture<Void> lookUpLedgers(
            Conflict conflict, LedgerOperation source, BitSet askedLedgers, List<Result> claims) {
        var operation = new Operation();
        OperationMapper.fillOperation(source, dispatcher.getSession().getLedgers(), operation);
        operation.collectParticipants();
        List<CompletableFuture<Void>> lookups = new ArrayList<>();
        for (int index = 0; index < operation.participantCount; index++) {
            int ledger = operation.participants[index];
            if (askedLedgers.get(ledger)) {
                continue;
            }
            askedLedgers.set(ledger);
            lookupCount++;
            var request = new Request.LookupTransfer(
                    conflict.result().position(), ledger, operation.idHigh, operation.idLow, "");
            lookups.add(lookUpClaim(request, conflict.deadlineNanos()).thenCompose(claim -> {
                claims.add(claim.result());
                return claim.result().code() == ResultCode.ID_CONFLICT
                        ? lookUpLedgers(conflict, claim.submittedOperation(), askedLedgers, claims)
                        : CompletableFuture.completedFuture(null);
            }));
        }
        return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<LogEntry> lookUpClaim(Request request, long deadlineNanos) {
        long timeoutNanos = Math.min(LOOKUP_TIMEOUT_NANOS, deadlineNanos - System.nanoTime());
        if (timeoutNanos <= 0) {
            return CompletableFuture.failedFuture(new TimeoutException());
        }
        try {
            return dispatcher
                    .enqueueRequest(request, new RetrySchedule(System.nanoTime(), timeoutNanos))
                    .thenApply(reply -> ReplyMapper.createLogEntries(
                            (Reply.Records) reply, dispatcher.getSession().getLedgers()))
                    .thenApply(entries -> entries.get(0));
        } catch (HexmoorException clientClosed) {
            return CompletableFuture.failedFuture(clientClosed);
        }
    }
}
