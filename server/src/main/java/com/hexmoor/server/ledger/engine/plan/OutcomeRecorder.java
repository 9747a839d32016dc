package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.engine.state.StateHashes;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.ledger.history.UnverifiedOutcomes;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.Arrays;

/** Takes every outcome to the history, the outcome hash and the publication. */
public final class OutcomeRecorder implements DependencyGraph.Listener {
    public final OutcomeHash outcomeHash;
    public final StateHashes stateHashes = new StateHashes();
    public final UnverifiedOutcomes unverifiedOutcomes;
    /** The outcomes, reads and chains that are not yet published. */
    public final ResultStream results = new ResultStream();

    private final int ledger;
    private final ByteWriter ownReads = new ByteWriter();
    private final History history;
    private final HistoryRecord storedRecord = new HistoryRecord();
    private final Accounts accounts;
    private long decidedCount;
    /** What {@link #storeDeferredOutcomes} has yet to store: triples of a position, a slot and an outcome. */
    private long[] deferredOutcomes = new long[3 * 128];

    private int deferredCount;

    public OutcomeRecorder(int ledger, History history, Accounts accounts, OutcomeHash outcomeHash) {
        this.ledger = ledger;
        this.history = history;
        unverifiedOutcomes = history.getUnverifiedOutcomes();
        this.accounts = accounts;
        this.outcomeHash = outcomeHash;
    }

    public long getDecidedCount() {
        return decidedCount;
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        stateHashes.onDecided(decision.position, outcome);
        if (decision.getParticipantCount() > 0 && !decision.hasKnownOutcome()) {
            // A relay decides from reads alone, and a publication otherwise omits those of a decided operation.
            decision.writeOwnReads(ownReads.clear());
            results.addReads(decision.position, ledger, ownReads.getArray(), 0, ownReads.getLength());
        }
        // A repeat was recorded when its id check completed, and passed through the graph only to release its amounts.
        if (outcome != Outcome.REPEAT) {
            recordOutcome(decision, outcome);
        }
    }

    /** Leaves the history to {@link #storeDeferredOutcomes}. */
    @Override
    public void onPassedDecided(long position, long historySlot, int outcome, boolean hadEntries) {
        stateHashes.onDecided(position, outcome);
        unverifiedOutcomes.verifyOutcome(position, outcome);
        int offset = 3 * deferredCount++;
        if (offset == deferredOutcomes.length) {
            deferredOutcomes = Arrays.copyOf(deferredOutcomes, 2 * offset);
        }
        deferredOutcomes[offset] = position;
        deferredOutcomes[offset + 1] = historySlot;
        deferredOutcomes[offset + 2] = outcome;
        countOutcomes(position, RecordDigest.hashOutcome(position, outcome), 1);
        // The relays know this outcome, unless a chain has kept the operation beyond their windows.
        if (hadEntries) {
            results.addOutcome(position, outcome, 0, 0);
        }
    }

    @Override
    public void onUpdateCommitted(long position, long account) {
        AccountTerms previousTerms = accounts.getTerms(account);
        history.setPreviousTermsAt(position, previousTerms);
        countDetails(position, RecordDigest.hashPreviousTerms(position, previousTerms));
    }

    @Override
    public void onChainEnd(long account) {
        results.addChainEnd(account);
    }

    /** A loop of its own overlaps the stores' cache misses. Other threads may only write new records meanwhile. */
    public void storeDeferredOutcomes() {
        for (int offset = 0; offset < 3 * deferredCount; offset += 3) {
            history.setOutcomeAt(
                    deferredOutcomes[offset], deferredOutcomes[offset + 1], (int) deferredOutcomes[offset + 2]);
        }
        deferredCount = 0;
    }

    private void recordOutcome(Decision decision, int outcome) {
        boolean isStored = unverifiedOutcomes.verifyOutcome(decision.position, outcome);
        if (!isStored && decision.historySlot != Decision.NO_HISTORY_SLOT) {
            history.setOutcomeAt(decision.position, decision.historySlot, outcome);
        } else if (!isStored) {
            history.setOutcomeAt(decision.position, outcome);
        }
        recordStoredOutcome(decision.position, outcome);
    }

    /** Like {@link #recordOutcome}, for an outcome that is already in the history. */
    void recordStoredOutcome(long position, int outcome) {
        countOutcomes(position, RecordDigest.hashOutcome(position, outcome), 1);
        results.addOutcome(position, outcome, 0, 0);
    }

    /**
     * Records an operation that equals an earlier one. Its record is final whatever the original's outcome will be, so
     * nothing waits for that here; the relay or the gateway does.
     */
    void recordRepeat(long position, long originalPosition, long originalTimeMillis, int originalOutcome) {
        recordOriginal(position, originalPosition, originalTimeMillis);
        unverifiedOutcomes.verifyOutcome(position, Outcome.REPEAT);
        history.setOutcomeAt(position, Outcome.REPEAT);
        countOutcomes(position, RecordDigest.hashOutcome(position, Outcome.REPEAT), 1);
        if (originalOutcome == Outcome.UNDECIDED) {
            results.addRepeat(position, originalPosition, originalTimeMillis);
        } else {
            results.addOutcome(position, Outcome.resolveRepeat(originalOutcome), originalPosition, originalTimeMillis);
        }
    }

    /** Records the first use of the id of an operation, before its outcome. */
    void recordOriginal(long position, long originalPosition, long originalTimeMillis) {
        history.setOriginalAt(position, originalPosition, originalTimeMillis);
        countDetails(position, RecordDigest.hashOriginal(position, originalPosition, originalTimeMillis));
    }

    /** A block that was written decided keeps its details, so those of an unverified outcome are compared too. */
    private void countDetails(long position, long term) {
        if (unverifiedOutcomes.containsPosition(position)) {
            history.read(position, storedRecord);
            if (RecordDigest.hashDetails(storedRecord) != term) {
                throw new CorruptDataException(
                        "its history has other details at position=" + position + " than execution gives");
            }
        }
        outcomeHash.addHash(position, term);
        stateHashes.onDetails(position, term);
    }

    /** Counts stored and published outcomes that lie in the hash range of position, given the sum of their hashes. */
    void countOutcomes(long position, long hashSum, int outcomeCount) {
        outcomeHash.addHash(position, hashSum);
        decidedCount += outcomeCount;
    }
}
