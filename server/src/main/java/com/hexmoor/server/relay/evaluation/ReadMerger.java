package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.gateways.OutcomeRouter;

/** A leaf's exchange. It passes its replicas' reads and chains to the root, and the root's decisions to its replicas. */
public final class ReadMerger extends Exchange {
    /** The records of the last publication that the root needs. */
    public final ResultStream forwarded = new ResultStream();

    public final ResultStream merges = new ResultStream();

    private final ResultStream.Handler rootHandler = new RootHandler();

    public ReadMerger(OperationTable table, OutcomeForwarder feeds, OutcomeRouter router) {
        super(table, feeds, router);
    }

    public void applyPublication(ByteReader results) {
        forwarded.clear();
        ResultStream.decode(results, this);
        table.evictIfFull();
    }

    /** Notes which ledgers await the root's outcomes, for a publication that the root compares. It does not consume results. */
    public void addParticipants(ByteReader results) {
        ResultStream.decode(
                new ByteReader().wrap(results.getArray(), results.getOffset(), results.getRemaining()),
                new ResultStream.Handler() {
                    @Override
                    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
                        if (position <= table.getEvictedPosition()) {
                            addParticipant(position, ledger);
                        }
                    }
                });
        table.evictIfFull();
    }

    /** Returns false if the table has an outcome at position. */
    private boolean addParticipant(long position, int ledger) {
        int operation = table.getOrCreateOperation(position);
        if (operation != NONE) {
            operations.addLedger(operation, ledger);
        }
        return operation != NONE;
    }

    public void applyRootResults(ByteReader results) {
        ResultStream.decode(results, rootHandler);
    }

    @Override
    void sendMerge(int operation) {
        super.sendMerge(operation);
        merges.addMerged(
                operations.getPosition(operation),
                operations.getPendingParticipants(operation),
                operations.getTightestRead(operation));
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (!isFinal(position)) {
            forwarded.addOutcome(position, outcome, originalPosition, originalTimeMillis);
            int operation = table.findOperation(position);
            if (needsConfirmation(operation, outcome)) {
                answerRepeats(position, operation, outcome);
            } else {
                recordOutcome(position, operation, outcome);
            }
            router.routeOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        if (table.findOperation(position) != NONE) {
            forwarded.addRepeat(position, originalPosition, originalTimeMillis);
        }
        super.onRepeat(position, originalPosition, originalTimeMillis);
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        int operation = table.findOperation(position);
        if (operation != NONE
                && operations.addPassedParticipants(operation, 1 << participantIndex, tightestRead) != 0) {
            scheduleMerge(operation);
        } else if (!isFinal(position)) {
            // The root may still have the operation's record.
            forwarded.addPassed(position, participantIndex, tightestRead);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (addParticipant(position, ledger)) {
            forwarded.addReads(position, ledger, bytes, offset, length);
        }
    }

    @Override
    public void onChainRun(long firstPosition, long account, ByteReader links) {
        forwarded.addChainRun(firstPosition, account, links);
    }

    @Override
    public void onChainEnd(long account) {
        forwarded.addChainEnd(account);
    }

    /** Receives the confirmed outcomes. The root has told the gateways. */
    private final class RootHandler implements ResultStream.Handler {
        @Override
        public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
            int operation = table.findOperation(position);
            if (operation != NONE) {
                feeds.forwardOutcome(operations, operation, outcome);
            }
            recordOutcome(position, operation, outcome);
            table.setConfirmedOutcome(position, outcome);
        }

        @Override
        public void onPassed(long position, int participantIndex, long tightestRead) {
            int operation = table.findOperation(position);
            if (operation != NONE) {
                feeds.forwardMergedRead(operations, operation, tightestRead);
            }
            recordOutcome(position, operation, Outcome.COMMITTED);
            table.setConfirmedOutcome(position, Outcome.COMMITTED);
        }
    }
}
