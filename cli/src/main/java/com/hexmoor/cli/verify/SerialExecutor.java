package com.hexmoor.cli.verify;

import com.hexmoor.cli.verify.ClaimTable.Claim;
import com.hexmoor.cli.verify.ClaimTable.HashedId;
import com.hexmoor.cli.verify.SerialLedger.Account;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reference semantics: applies operations one at a time. It shares no execution code with the engine, so that a
 * defect in either shows as a disagreement. Operations must have passed the gateway's validation. One thread executes;
 * any number may read the ledgers while nothing executes.
 */
public final class SerialExecutor {
    /** The original position of an operation that is not a duplicate. */
    public static final long NO_POSITION = 0;

    private final List<SerialLedger> ledgers = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private final NavigableMap<Long, Long> timeByFirstPosition = new TreeMap<>();
    private ClaimTable claims = new ClaimTable();
    private @Nullable ClaimTable olderClaims;
    private long lastPosition;
    private long lastTimeMillis = Long.MIN_VALUE;
    private long originalPosition;

    /** Applies operation and returns its {@link Outcome}. Positions must increase from call to call. */
    public int execute(Operation operation, long principal, long position, long timeMillis) {
        advanceTo(position, timeMillis);
        operation.collectParticipants();
        return switch (operation.type) {
            case CREATE_LEDGER -> Outcome.COMMITTED;
            case OPEN_ACCOUNT -> openAccount(operation);
            case TRANSFER, UPDATE_ACCOUNT -> executeWithId(operation, principal);
        };
    }

    /** Returns the position of the operation that the last one repeated, or NO_POSITION. */
    public long getOriginalPosition() {
        return originalPosition;
    }

    public long getLastPosition() {
        return lastPosition;
    }

    /** Returns the time of the executed operation at position. */
    public long getTimeMillis(long position) {
        return timeByFirstPosition.floorEntry(position).getValue();
    }

    /** Returns the ledger with this index; it is empty if no account was opened on it. */
    public SerialLedger getLedger(int ledger) {
        while (ledgers.size() <= ledger) {
            ledgers.add(new SerialLedger());
        }
        return ledgers.get(ledger);
    }

    /** Loads the memory that the first count operations will need, which makes them faster and changes no result. */
    public void prefetch(LogRecord[] records, int count) {
        for (int index = 0; index < count; index++) {
            prefetchOperation(records[index].operation, records[index].principal);
        }
        prefetcher.loadAll();
    }

    /** Advances to position without an effect. */
    void skipOperation(long position, long timeMillis) {
        advanceTo(position, timeMillis);
    }

    /** Drops the times, and the claims that precede the previous call. */
    void evictOlderClaims() {
        olderClaims = claims;
        claims = new ClaimTable();
        timeByFirstPosition.headMap(timeByFirstPosition.lastKey()).clear();
    }

    /** Returns the outcome that the existing claims give an operation with an id, or UNDECIDED. It claims nothing. */
    int findRepeatOutcome(Operation operation, long principal) {
        operation.collectParticipants();
        HashedId id = HashedId.hashId(principal, operation.idHigh, operation.idLow);
        int outcome = Outcome.UNDECIDED;
        for (int index = 0; index < operation.participantCount; index++) {
            Claim claim = findClaim(id, operation.participants[index]);
            if (claim != null && claim.content() != Fingerprints.hashContent(operation)) {
                return Outcome.ID_CONFLICT;
            }
            outcome = claim == null ? outcome : Outcome.markDuplicate(claim.outcome());
        }
        return outcome;
    }

    private @Nullable Claim findClaim(HashedId id, int ledger) {
        Claim claim = claims.findClaim(id, ledger);
        return claim != null || olderClaims == null ? claim : olderClaims.findClaim(id, ledger);
    }

    private void prefetchOperation(Operation operation, long principal) {
        if (operation.type != Operation.TRANSFER) {
            getLedger(operation.ledger).prefetchAccount(operation.account, prefetcher);
            claims.prefetchClaim(HashedId.hashAccount(operation.account), operation.ledger, prefetcher);
            return;
        }
        HashedId id = HashedId.hashId(principal, operation.idHigh, operation.idLow);
        for (int index = 0; index < operation.participantCount; index++) {
            claims.prefetchClaim(id, operation.participants[index], prefetcher);
            if (olderClaims != null) {
                olderClaims.prefetchClaim(id, operation.participants[index], prefetcher);
            }
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            getLedger(operation.legLedgers[leg]).prefetchAccount(operation.legAccounts[leg], prefetcher);
        }
    }

    private void advanceTo(long position, long timeMillis) {
        if (position <= lastPosition) {
            throw new IllegalArgumentException("position=" + position + " is not after lastPosition=" + lastPosition);
        }
        if (timeMillis != lastTimeMillis) {
            timeByFirstPosition.put(position, timeMillis);
        }
        lastPosition = position;
        lastTimeMillis = timeMillis;
        originalPosition = NO_POSITION;
    }

    private int openAccount(Operation open) {
        long content = Fingerprints.hashContent(open);
        HashedId id = HashedId.hashAccount(open.account);
        if (getLedger(open.ledger).findAccount(open.account) != null) {
            Claim claim = findClaim(id, open.ledger);
            return claim != null && claim.content() == content ? repeatOutcome(claim) : Outcome.ACCOUNT_EXISTS;
        }
        claims.claimId(id, open.ledger, content, lastPosition);
        getLedger(open.ledger).openAccount(open.account, open.openingBalance, open.overdraftLimit, open.state);
        return Outcome.COMMITTED;
    }

    private int executeWithId(Operation operation, long principal) {
        HashedId id = HashedId.hashId(principal, operation.idHigh, operation.idLow);
        int outcome = claimId(id, operation);
        if (outcome != Outcome.UNDECIDED) {
            return outcome;
        }
        outcome = operation.type == Operation.TRANSFER ? executeTransfer(operation) : updateAccount(operation);
        if (outcome != Outcome.COMMITTED) {
            for (int index = 0; index < operation.participantCount; index++) {
                claims.setOutcome(id, operation.participants[index], lastPosition, outcome);
            }
        }
        return outcome;
    }

    /**
     * Claims id on each participating ledger where it is free, and returns UNDECIDED if it was free on all. The outcome
     * in a conflicting operation's claims is never read, because each repeat of that operation conflicts again.
     */
    private int claimId(HashedId id, Operation operation) {
        long content = Fingerprints.hashContent(operation);
        Claim original = null;
        boolean hasConflict = false;
        for (int index = 0; index < operation.participantCount; index++) {
            Claim claim = olderClaims == null ? null : olderClaims.findClaim(id, operation.participants[index]);
            if (claim == null) {
                claim = claims.claimId(id, operation.participants[index], content, lastPosition);
            }
            if (claim != null) {
                original = claim;
                hasConflict |= claim.content() != content;
            }
        }
        if (hasConflict) {
            return Outcome.ID_CONFLICT;
        }
        return original == null ? Outcome.UNDECIDED : repeatOutcome(original);
    }

    private int repeatOutcome(Claim original) {
        originalPosition = original.position();
        return Outcome.markDuplicate(original.outcome());
    }

    private int executeTransfer(Operation transfer) {
        if (lastTimeMillis * 1000 >= transfer.expiresAtMicros) {
            return Outcome.EXPIRED;
        }
        for (int leg = 0; leg < transfer.legCount; leg++) {
            // Later legs on the same account repeat the check of the first, so the first is the one reported.
            int code = checkLeg(transfer, leg);
            if (code != Outcome.COMMITTED) {
                return Outcome.encodeLegFailure(code, leg);
            }
        }
        for (int condition = 0; condition < transfer.conditionCount; condition++) {
            int code = checkCondition(transfer, condition);
            if (code != Outcome.COMMITTED) {
                return Outcome.encodeConditionFailure(code, condition);
            }
        }
        for (int leg = 0; leg < transfer.legCount; leg++) {
            getLedger(transfer.legLedgers[leg]).addToBalance(transfer.legAccounts[leg], transfer.legAmounts[leg]);
        }
        return Outcome.COMMITTED;
    }

    private int checkLeg(Operation transfer, int leg) {
        Account account = getLedger(transfer.legLedgers[leg]).findAccount(transfer.legAccounts[leg]);
        if (account == null) {
            return Outcome.ACCOUNT_NOT_FOUND;
        }
        if (account.state() == Operation.STATE_CLOSED) {
            return Outcome.ACCOUNT_CLOSED;
        }
        long netAmount = sumLegs(transfer, transfer.legLedgers[leg], transfer.legAccounts[leg]);
        if (netAmount < 0 && account.state() == Operation.STATE_FROZEN) {
            return Outcome.ACCOUNT_FROZEN;
        }
        // Both comparisons are arranged so that no intermediate value overflows.
        if (netAmount < 0 && account.balance() < -netAmount - account.overdraftLimit()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (netAmount > 0 && account.balance() > Long.MAX_VALUE - netAmount) {
            return Outcome.BALANCE_OVERFLOW;
        }
        return Outcome.COMMITTED;
    }

    private static long sumLegs(Operation transfer, int ledger, long account) {
        long sum = 0;
        for (int leg = 0; leg < transfer.legCount; leg++) {
            if (transfer.legLedgers[leg] == ledger && transfer.legAccounts[leg] == account) {
                sum += transfer.legAmounts[leg];
            }
        }
        return sum;
    }

    private int checkCondition(Operation transfer, int condition) {
        Account account =
                getLedger(transfer.conditionLedgers[condition]).findAccount(transfer.conditionAccounts[condition]);
        if (account == null) {
            return Outcome.ACCOUNT_NOT_FOUND;
        }
        boolean isMet = account.balance() >= transfer.conditionMinimums[condition]
                && account.balance() <= transfer.conditionMaximums[condition];
        return isMet ? Outcome.COMMITTED : Outcome.CONDITION_FAILED;
    }

    private int updateAccount(Operation update) {
        SerialLedger ledger = getLedger(update.ledger);
        Account account = ledger.findAccount(update.account);
        if (account == null) {
            return Outcome.ACCOUNT_NOT_FOUND;
        }
        if (account.state() == Operation.STATE_CLOSED) {
            return Outcome.ACCOUNT_CLOSED;
        }
        if (update.state == Operation.STATE_CLOSED && account.balance() != 0) {
            return Outcome.BALANCE_NOT_ZERO;
        }
        ledger.setTerms(
                update.account,
                update.overdraftLimit == Operation.UNCHANGED ? account.overdraftLimit() : update.overdraftLimit,
                update.state == Operation.UNCHANGED ? account.state() : update.state);
        return Outcome.COMMITTED;
    }
}
