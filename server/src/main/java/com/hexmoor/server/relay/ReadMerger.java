package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.wire.ResultStream;

/** A leaf's exchange. It passes its replicas' reads and chains to the root, and the root's decisions to its replicas. */
final class ReadMerger extends Exchange {
    /** The records of the last publication that the root needs. */
    final ResultStream forwarded = new ResultStream();

    final ResultStream merges = new ResultStream();

    private final ResultStream.Handler rootHandler = new RootHandler();

    ReadMerger(OperationTable table, Feeds feeds, OutcomeRouter router) {
        super(table, feeds, router);
    }

    void applyPublication(ByteReader results) {
        forwarded.clear();
        ResultStream.decode(results, this);
        table.evictIfFull();
    }

    void applyRootResults(ByteReader results) {
        ResultStream.decode(results, rootHandler);
    }

    @Override
    void sendMerge(PendingOperation operation) {
        super.sendMerge(operation);
        merges.addMerged(operation.position, operation.pendingParticipants, operation.tightestRead);
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (!isFinal(position)) {
            forwarded.addOutcome(position, outcome, originalPosition, originalTimeMillis);
            PendingOperation operation = table.findOperation(position);
            if (operation != null && operation.ledgers.length > 1) {
                feeds.forwardOutcome(operation, outcome);
            }
            recordOutcome(position, operation, outcome);
            router.routeOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        if (table.findOperation(position) != null) {
            forwarded.addRepeat(position, originalPosition, originalTimeMillis);
        }
        super.onRepeat(position, originalPosition, originalTimeMillis);
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        PendingOperation operation = table.findOperation(position);
        if (operation != null && operation.addPassedParticipants(1 << participantIndex, tightestRead) != 0) {
            scheduleMerge(operation);
        } else if (!isFinal(position)) {
            // The root may still have the operation's record.
            forwarded.addPassed(position, participantIndex, tightestRead);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (!isFinal(position)) {
            table.getOrCreateOperation(position).addLedger(ledger);
            forwarded.addReads(position, ledger, bytes, offset, length);
        }
    }

    @Override
    public void onChainLink(
            long position, long account, long delta, long amount, int rank, int code, long minimum, long maximum) {
        forwarded.addChainLink(position, account, delta, amount, rank, code, minimum, maximum);
    }

    @Override
    public void onChainEnd(long account) {
        forwarded.addChainEnd(account);
    }

    /** Receives the results of the whole zone. The root has told the gateways. */
    private final class RootHandler implements ResultStream.Handler {
        @Override
        public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
            PendingOperation operation = table.findOperation(position);
            if (operation != null) {
                feeds.forwardOutcome(operation, outcome);
            }
            recordOutcome(position, operation, outcome);
        }

        @Override
        public void onPassed(long position, int participantIndex, long tightestRead) {
            PendingOperation operation = table.findOperation(position);
            if (operation != null) {
                feeds.forwardMergedRead(operation, tightestRead);
            }
            recordOutcome(position, operation, Outcome.COMMITTED);
        }

        @Override
        public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
            PendingOperation operation = table.findOperation(position);
            if (operation != null) {
                feeds.forwardReads(operation, ledger, bytes, offset, length);
            }
        }
    }
}
