package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import com.hexmoor.server.scheduling.rules.BalanceCheck;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks a {@link StoredGraph} against what a sibling has confirmed later, and reads nothing of the live graph. Each stored check that
 * has a verdict by now is evaluated from its stored interval and balances, and must give that verdict. The stored amounts of a committed
 * operation must be those of its record. All that is still undecided must have the confirmed {@link UndecidedHash}.
 */
public final class StoredGraphCheck {
    /** The result of a check. */
    public enum Result {
        CONSISTENT,
        /** A stored check depends on operations that are still undecided, although its own operation is decided. */
        INCONCLUSIVE,
        INCONSISTENT
    }

    /** The stored results of a record. hasOriginal says that its id was used before on this ledger. */
    public record RecordResult(int outcome, boolean hasOriginal) {}

    /** A ledger's history. */
    @FunctionalInterface
    public interface RecordSource {
        /** Decodes the record at position into operation. Positions ascend from call to call. */
        RecordResult readRecord(long position, Operation operation);
    }

    /** The failure of an operation whose id was used before. It precedes each of its checks. */
    private static final int REUSED_ID = 0;

    private final Verdicts confirmed;
    private final Map<Long, AccountTerms> termsByAccount;
    private final Map<Long, EvictedSums> evictedByAccount;
    private final int ledger;
    private final Operation operation = new Operation();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final StoredEntry entry = new StoredEntry();
    private final BalanceCheck rule = new BalanceCheck();

    // For each stored operation: its position, its confirmed first failure, and its index in confirmed, or a negative
    // value if it is decided.
    private long[] positions = {};
    private int[] failures = {};
    private int[] confirmedIndexes = {};

    private long undecidedHash;
    /** The hash of the committed operations' stored effects, less that of their records' effects. */
    private long effectDifference;

    /** The local checks that have failed since they were stored, and whose entries have not been read. */
    private int missingLocalCheckCount;

    private boolean isContradicted;
    private boolean isInconclusive;

    StoredGraphCheck(
            Verdicts confirmed,
            Map<Long, AccountTerms> termsByAccount,
            Map<Long, EvictedSums> evictedByAccount,
            int ledger) {
        this.evictedByAccount = evictedByAccount;
        this.confirmed = confirmed;
        this.termsByAccount = termsByAccount;
        this.ledger = ledger;
    }

    Result verifyGraph(ByteReader in, RecordSource records) {
        positions = new long[in.readCount()];
        failures = new int[positions.length];
        confirmedIndexes = new int[positions.length];
        var stored = new Decision(0);
        for (int index = 0; index < positions.length; index++) {
            positions[index] = in.readVarint();
            stored.reset(positions[index]);
            GraphCodec.decodeDecision(in, stored, participants);
            verifyDecision(index, stored, records.readRecord(stored.position, operation));
        }
        while (!isContradicted && in.readBoolean()) {
            new QueueCheck(in.readVarint()).verifyEntries(in);
        }
        if (isContradicted
                || effectDifference != 0
                || missingLocalCheckCount != 0
                || undecidedHash != confirmed.getHash()) {
            return Result.INCONSISTENT;
        }
        return isInconclusive ? Result.INCONCLUSIVE : Result.CONSISTENT;
    }

    private void verifyDecision(int index, Decision stored, RecordResult result) {
        int confirmedIndex = Arrays.binarySearch(confirmed.positions, stored.position);
        confirmedIndexes[index] = confirmedIndex;
        int outcome = confirmedIndex < 0 ? result.outcome() : confirmed.knownOutcomes[confirmedIndex];
        if (confirmedIndex >= 0) {
            failures[index] = confirmed.failures[confirmedIndex];
            verifyOwnPassedChecks(stored, confirmedIndex);
        } else if (Outcome.isFirstUse(outcome)) {
            var implied = new ReadSet();
            implied.setOutcome(outcome);
            int conditionIndex = Outcome.getConditionIndex(outcome);
            failures[index] = conditionIndex < 0
                    ? implied.failure
                    : ReadSet.encodeFailure(
                            Rank.getConditionRank(conditionIndex, operation.isWide()),
                            LegRead.encodeFailure(Outcome.getCode(outcome)));
            effectDifference -= outcome == Outcome.COMMITTED ? hashRecordEffects(stored.position) : 0;
        }
        if (outcome == Outcome.UNDECIDED || Outcome.isFirstUse(outcome)) {
            int failedRank = failures[index] >> Outcome.CODE_BITS;
            checkCondition(stored.failure == failures[index]
                    || (stored.failure > failures[index] && stored.lacksRead(failedRank)));
            missingLocalCheckCount += stored.failure > failures[index] && failedRank >= Rank.FIRST_LOCAL ? 1 : 0;
            checkCondition(!stored.hasKnownOutcome() || stored.knownOutcome == outcome);
        } else {
            failures[index] = REUSED_ID;
            checkCondition(!Outcome.isFirstUse(stored.knownOutcome));
            checkCondition(
                    !result.hasOriginal() || (stored.pendingIdRank >= 0 && !stored.hasOwnRead(stored.pendingIdRank)));
        }
        verifyShape(stored);
    }

    private void verifyOwnPassedChecks(Decision stored, int confirmedIndex) {
        int failure = confirmed.failures[confirmedIndex];
        long passedLow = confirmed.ownPassedLow[confirmedIndex];
        long passedHigh = confirmed.ownPassedHigh[confirmedIndex];
        int failedRank = failure >> Outcome.CODE_BITS;
        checkCondition((stored.getOwnPassedLow() & ReadSet.getMaskBelow(failedRank) & ~passedLow) == 0);
        checkCondition((stored.getOwnPassedHigh() & ReadSet.getMaskBelow(failedRank - Long.SIZE) & ~passedHigh) == 0);
        undecidedHash += UndecidedHash.hashTerm(stored.position, failure, passedLow, passedHigh);
    }

    private void verifyShape(Decision stored) {
        checkCondition(stored.shape == 0 || stored.shape == OperationCodec.getShape(operation));
        checkCondition(stored.pendingIdRank < 0 || stored.opensAccount == operation.opensAccount());
        checkCondition(Math.max(1, stored.getParticipantCount()) == operation.participantCount);
        for (int index = 0; index < Math.min(stored.getParticipantCount(), operation.participantCount); index++) {
            checkCondition(stored.getParticipant(index) == operation.participants[index]);
        }
    }

    private long hashRecordEffects(long position) {
        long sum = operation.updatesAccount()
                ? UndecidedHash.hashTerm(position, operation.account, operation.overdraftLimit, operation.state)
                : 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                sum += UndecidedHash.hashAmount(
                        position, operation.legAccounts[leg], operation.getAvailableChange(leg));
                if (operation.getHoldEffect() != HoldEffect.NONE && operation.isFirstLegOfAccount(leg)) {
                    sum += UndecidedHash.hashHoldChange(
                            position, operation.legAccounts[leg], HoldChange.createForLeg(operation, leg, position, 0));
                }
            }
        }
        return sum;
    }

    private void checkCondition(boolean condition) {
        isContradicted |= !condition;
    }

    /** One pass over an account's stored entries. The fields hold what precedes the current entry, given the confirmed outcomes. */
    private final class QueueCheck {
        private final long account;
        private final ClampedBounds available = new ClampedBounds();
        /** By how much the reserved amount can exceed the lowest one that was possible when the entry was stored. */
        private final Bounds reservedExcess = new Bounds();

        /** The read of a resolution's leg, by the hash of each part that a stored hold opens. */
        private final Map<Long, Long> readsByPartHash = new HashMap<>();

        private long decidedBalance;
        private AccountTerms terms;
        private boolean followsUndecidedUpdate;

        QueueCheck(long account) {
            this.account = account;
            terms = termsByAccount.getOrDefault(account, AccountTerms.DEFAULT);
            EvictedSums evicted = evictedByAccount.get(account);
            if (evicted != null) {
                available.copyFromEvicted(evicted);
                reservedExcess.copyFrom(evicted.reserved);
                reservedExcess.addCommitted(-evicted.reserved.getLow());
                followsUndecidedUpdate = evicted.barrierCount > 0;
            }
        }

        void verifyEntries(ByteReader in) {
            while (entry.readNext(in)) {
                int index = Arrays.binarySearch(positions, entry.position);
                if (index < 0) {
                    isContradicted = true;
                    return;
                }
                addCommitted(entry.delta);
                if (entry.code != Entry.SETTLED) {
                    bindTerms();
                    verifyCheck(index, bindReservedAmount());
                }
                long reservedChange = entry.holdChange == null ? 0 : entry.holdChange.getReservedChange();
                reservedExcess.addCommitted(-Math.min(0, reservedChange));
                if (failures[index] == ReadSet.NO_FAILURE) {
                    if (entry.holdChange != null && entry.holdChange.opens()) {
                        readsByPartHash.put(
                                entry.holdChange.computePartHash(account),
                                confirmedIndexes[index] < 0 ? LegRead.PASSED : LegRead.UNSETTLED);
                    }
                    addEffects(confirmedIndexes[index] < 0, reservedChange);
                }
            }
        }

        private void addEffects(boolean isCommitted, long reservedChange) {
            if (isCommitted) {
                effectDifference += entry.hashEffects(account);
                addCommitted(entry.amount);
                reservedExcess.addCommitted(reservedChange);
                terms = entry.isUpdate ? terms.applyUpdate(entry.overdraftLimit, entry.state) : terms;
            } else {
                undecidedHash += entry.hashEffects(account);
                boolean hasInterval = entry.code != Entry.UNBOUND && entry.code != Entry.SETTLED;
                available.addConditional(entry.amount, hasInterval ? entry.minimum : Long.MIN_VALUE);
                reservedExcess.addUndecided(reservedChange);
                followsUndecidedUpdate |= entry.isUpdate;
            }
        }

        private void addCommitted(long amount) {
            decidedBalance += amount;
            available.addCommitted(amount);
        }

        private void bindTerms() {
            if (entry.code != Entry.UNBOUND || followsUndecidedUpdate) {
                return;
            }
            checkCondition(termsByAccount.containsKey(account));
            if (entry.isUpdate) {
                rule.setForUpdate(terms.state(), entry.state);
            } else {
                rule.setForLeg(terms.overdraftLimit(), terms.state(), entry.minimum, entry.maximum != 0);
            }
            entry.setCheck(rule.code, rule.minimum, rule.maximum);
        }

        /** Like {@link Entry#bindReservedAmount}. Returns the bounds on which the check still depends. */
        private @Nullable ReservedBounds bindReservedAmount() {
            if (!entry.hasReservedBounds) {
                return null;
            }
            var reserved = new ReservedBounds(null, 0, entry.addedReservedAmount);
            reserved.copyFrom(reservedExcess);
            reserved.addCommitted(entry.lowestReservedAmount);
            if (entry.code != Entry.UNBOUND && reserved.narrowCheck(entry.minimum, entry.maximum, entry.code)) {
                entry.setCheck(reserved.code, reserved.minimum, reserved.maximum);
                return null;
            }
            return reserved.isZero() ? null : reserved;
        }

        private void verifyCheck(int index, @Nullable ReservedBounds reserved) {
            int failedRank = failures[index] >> Outcome.CODE_BITS;
            if (entry.rank < failedRank
                    && confirmedIndexes[index] >= 0
                    && confirmed.isWaiting(confirmedIndexes[index], entry.rank)) {
                undecidedHash += entry.hashWaitingCheck(account, decidedBalance, reserved);
            } else if (entry.rank <= failedRank) {
                missingLocalCheckCount -= entry.rank == failedRank && failedRank >= Rank.FIRST_LOCAL ? 1 : 0;
                long read = evaluateCheck(reserved);
                int expectedFailure = entry.rank == failedRank ? failures[index] : ReadSet.NO_FAILURE;
                isInconclusive |= read == LegRead.UNSETTLED;
                checkCondition(read == LegRead.UNSETTLED || ReadSet.encodeFailure(entry.rank, read) == expectedFailure);
            }
        }

        private long evaluateCheck(@Nullable ReservedBounds reserved) {
            if (entry.code == Entry.UNBOUND) {
                return LegRead.UNSETTLED;
            }
            if (entry.code == Outcome.HOLD_NOT_OPEN) {
                return readsByPartHash.getOrDefault(entry.maximum, LegRead.HOLD_NOT_OPEN);
            }
            if (reserved == null) {
                return available.evaluate(entry.minimum, entry.maximum, entry.code, false);
            }
            long read = available.evaluate(reserved.minimum, reserved.maximum, reserved.code, false);
            return read < 0 ? LegRead.UNSETTLED : read;
        }
    }
}
