package com.hexmoor.cli.verify;

import com.hexmoor.cli.verify.ClaimTable.HashedId;
import com.hexmoor.cli.verify.ClaimTable.Resolution;
import com.hexmoor.cli.verify.SerialLedger.Account;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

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
    private final ClaimTable claims = new ClaimTable();
    private final SerialHolds holds = new SerialHolds(this::getLedger);
    private boolean keepsTimes = true;
    private long lastPosition;
    private long lastTimeMillis = Long.MIN_VALUE;
    private long originalPosition;

    /** Returns an executor without {@link #getTimeMillis}, whose memory would grow with the log. */
    public static SerialExecutor createWithoutTimes() {
        var executor = new SerialExecutor();
        executor.keepsTimes = false;
        return executor;
    }

    /** Applies operation and returns its {@link Outcome}. Positions must increase from call to call. */
    public int execute(Operation operation, long principal, long position, long timeMillis) {
        if (operation.type == Operation.CREATE_LEDGER) {
            return executeFirstUse(operation, position, timeMillis);
        }
        advanceTo(position, timeMillis);
        operation.collectParticipants();
        HashedId id = HashedId.hashOperation(operation, principal);
        long content = Fingerprints.hashContent(operation);
        Resolution resolution = claims.findResolution(id, operation, content);
        originalPosition = resolution.originalPosition();
        int outcome = resolution.isFirstUse() ? applyOperation(operation) : resolution.outcome();
        claims.addClaims(id, operation, content, position, outcome);
        return outcome;
    }

    /** Returns the position of the operation that the last one repeated, or NO_POSITION. */
    public long getOriginalPosition() {
        return originalPosition;
    }

    /** Returns the positions of the holds that this executor has committed and not resolved. */
    public Set<Long> getOpenHoldPositions() {
        return holds.getOpenPositions();
    }

    /** Declares that the ledgers were loaded at position, so that the holds through it are unknown. */
    void setStartPosition(long position) {
        holds.setStartPosition(position);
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
            Operation operation = records[index].operation;
            HashedId id = HashedId.hashOperation(operation, records[index].principal);
            for (int participant = 0; participant < operation.participantCount; participant++) {
                claims.prefetchClaim(id, operation.participants[participant], prefetcher);
            }
        }
        prefetchAccounts(records, count);
    }

    /** Like {@link #prefetch}, for {@link #executeFirstUse}. */
    void prefetchAccounts(LogRecord[] records, int count) {
        for (int index = 0; index < count; index++) {
            prefetchOperation(records[index].operation);
        }
        prefetcher.loadAll();
    }

    /** Like {@link #execute} for an operation whose id the caller checks. It does not store the id. */
    int executeFirstUse(Operation operation, long position, long timeMillis) {
        advanceTo(position, timeMillis);
        return applyOperation(operation);
    }

    /** Advances to position without an effect. */
    void skipOperation(long position, long timeMillis) {
        advanceTo(position, timeMillis);
    }

    private void prefetchOperation(Operation operation) {
        if (operation.administersAccount()) {
            getLedger(operation.ledger).prefetchAccount(operation.account, prefetcher);
            return;
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            getLedger(operation.legLedgers[leg]).prefetchAccount(operation.legAccounts[leg], prefetcher);
        }
    }

    private void advanceTo(long position, long timeMillis) {
        if (position <= lastPosition) {
            throw new IllegalArgumentException("position=" + position + " is not after lastPosition=" + lastPosition);
        }
        if (keepsTimes && timeMillis != lastTimeMillis) {
            timeByFirstPosition.put(position, timeMillis);
        }
        lastPosition = position;
        lastTimeMillis = timeMillis;
        originalPosition = NO_POSITION;
    }

    private int applyOperation(Operation operation) {
        return switch (operation.type) {
            case CREATE_LEDGER -> Outcome.COMMITTED;
            case OPEN_ACCOUNT -> openAccount(operation);
            case TRANSFER, HOLD -> executeTransfer(operation);
            case POST_HOLD, VOID_HOLD, EXPIRE_HOLD -> holds.resolveHold(operation, lastTimeMillis);
            case UPDATE_ACCOUNT -> updateAccount(operation);
        };
    }

    private int openAccount(Operation open) {
        if (getLedger(open.ledger).findAccount(open.account) != null) {
            return Outcome.ACCOUNT_EXISTS;
        }
        getLedger(open.ledger).openAccount(open.account, open.openingBalance, open.overdraftLimit, open.state);
        return Outcome.COMMITTED;
    }

    private int executeTransfer(Operation transfer) {
        boolean isHold = transfer.type == OperationKind.HOLD;
        if (lastTimeMillis * 1000 >= transfer.expiresAtMicros
                || (isHold && lastTimeMillis * 1000 >= transfer.holdUntilMicros)) {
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
        if (isHold) {
            holds.openHold(transfer, lastPosition);
            return Outcome.COMMITTED;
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
        if (account.state() == Operation.STATE_BLOCKED && !transfer.overridesState) {
            return Outcome.ACCOUNT_BLOCKED;
        }
        long netAmount = sumLegs(transfer, transfer.legLedgers[leg], transfer.legAccounts[leg]);
        if (netAmount < 0 && account.state() == Operation.STATE_FROZEN && !transfer.overridesState) {
            return Outcome.ACCOUNT_FROZEN;
        }
        if (transfer.type == OperationKind.HOLD
                && account.held() + account.incoming() + Math.abs(netAmount) > Operation.MAX_RESERVED_AMOUNT) {
            return Outcome.BALANCE_OVERFLOW;
        }
        // Both comparisons are arranged so that no intermediate value overflows.
        if (netAmount < 0 && account.getAvailable() < -netAmount - account.overdraftLimit()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (netAmount > 0 && account.getHighestBalance() > Long.MAX_VALUE - netAmount) {
            return Outcome.BALANCE_OVERFLOW;
        }
        return Outcome.COMMITTED;
    }

    static long sumLegs(Operation transfer, int ledger, long account) {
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
        boolean isMet = account.getAvailable() >= transfer.conditionMinimums[condition]
                && account.getHighestBalance() <= transfer.conditionMaximums[condition];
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
        if (update.state == Operation.STATE_CLOSED
                && (account.balance() != 0 || account.held() != 0 || account.incoming() != 0)) {
            return Outcome.BALANCE_NOT_ZERO;
        }
        ledger.setTerms(
                update.account,
                update.overdraftLimit == Operation.UNCHANGED ? account.overdraftLimit() : update.overdraftLimit,
                update.state == Operation.UNCHANGED ? account.state() : update.state);
        return Outcome.COMMITTED;
    }
}
