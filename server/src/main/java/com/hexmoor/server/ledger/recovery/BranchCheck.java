package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchSlice;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an open replica's input is a prefix of the current log. <b>A copy that is not known to be answers nothing.</b>
 *
 * <p>A log loses operations only where it starts a branch. A confirmation therefore holds until the node hears of a further branch. It comes
 * from a sequencer, or from a relay that accepts the replica's subscription.
 */
public final class BranchCheck {
    private static final int UNCONFIRMED = -1;
    private static final long RETRY_INTERVAL_NANOS = 100_000_000;
    private static final long CONTRADICTED_INTERVAL_NANOS = 1_000_000_000;
    private static final long REPLY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final NodeRuntime runtime;
    private final int ledger;
    private final Supplier<LogCursor> inputEnd;
    private final LongSupplier lastUnhashedPosition;
    private final ReplicaClient client;
    private final long restoredPosition;

    /** The {@link NodeRuntime#getBranchCount} at the start of the check that has last succeeded. */
    private int confirmedBranchCount = UNCONFIRMED;

    /** The branch count of the last check that no sequencer has decided. */
    private int checkedBranchCount = UNCONFIRMED;

    /** The branch count at which another node's input has last continued the replica's. */
    private int extendedBranchCount = UNCONFIRMED;

    private boolean isContradicted;
    private @Nullable CheckCall call;
    private long nextCheckNanos;

    /** inputEnd includes the history that the replica has yet to replay. For lastUnhashedPosition, see EngineHashes.getLastUnhashedPosition. */
    public BranchCheck(
            NodeRuntime runtime,
            int ledger,
            Supplier<LogCursor> inputEnd,
            LongSupplier lastUnhashedPosition,
            PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.inputEnd = inputEnd;
        this.lastUnhashedPosition = lastUnhashedPosition;
        client = new ReplicaClient(runtime, peers, MAX_QUEUED_BYTES);
        restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
    }

    public boolean isConfirmed() {
        return confirmedBranchCount == runtime.getBranchCount();
    }

    /** Returns whether the log's last answer was that it has other operations. */
    public boolean isContradicted() {
        return isContradicted;
    }

    /**
     * Returns whether other copies' results must neither be compared with this replica's nor replace them: it is contradicted, or its first check is pending. Later
     * checks do not count, because no sequencer can confirm a replica that is behind the log's oldest segment.
     */
    public boolean isSuspect() {
        return !isConfirmed() && (isContradicted || checkedBranchCount != getBranchCount());
    }

    /** Returns whether the replica is confirmed, or the input of a confirmed source has continued its own. */
    public boolean followsLog() {
        return isConfirmed() || (!isContradicted && extendedBranchCount == getBranchCount());
    }

    /** Reports input from a sequencer or a sibling that matches the replica's input hash. */
    void onInputExtended() {
        extendedBranchCount = getBranchCount();
    }

    /** Returns the argument of {@link #confirmInput} for a check that starts now. */
    public int getBranchCount() {
        return runtime.getBranchCount();
    }

    /** Reports the success of a check that started at branchCount. */
    public void confirmInput(int branchCount) {
        if (branchCount == runtime.getBranchCount()) {
            confirmedBranchCount = branchCount;
            isContradicted = false;
        }
    }

    public void setContradicted() {
        confirmedBranchCount = UNCONFIRMED;
        isContradicted = true;
    }

    public long doWork(long nowNanos) {
        if (isConfirmed() && call == null) {
            return Long.MAX_VALUE;
        }
        LogCursor end = inputEnd.get();
        if (end.position() <= restoredPosition) {
            // Every branch starts with this input.
            confirmInput(getBranchCount());
        }
        if (call != null && (call.hasEnded() || isConfirmed() || call.branchCount != getBranchCount())) {
            call.endCall();
            call = null;
        }
        if (isConfirmed()) {
            return Long.MAX_VALUE;
        }
        if (call == null && nowNanos >= nextCheckNanos) {
            call = new CheckCall(end, nowNanos);
            client.startCall(call);
        }
        return call == null || call.hasEnded() ? nextCheckNanos : client.doWork(nowNanos);
    }

    /** Handles SLICE after its ledger without advancing message, and returns false if it answers another request. */
    public boolean onReply(ByteReader message) {
        return client.onReply(new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining()));
    }

    /** Asks one sequencer after another whether its log has cursor. */
    private final class CheckCall extends ReplicaCall {
        final int branchCount = getBranchCount();
        private final LogCursor cursor;
        private final long startNanos;

        CheckCall(LogCursor cursor, long startNanos) {
            super(BranchCheck.this.client, BranchCheck.this.ledger);
            this.cursor = cursor;
            this.startNanos = startNanos;
        }

        @Override
        protected List<Route> listRoutes() {
            return SequencerPlacement.rankVoters(
                            runtime.getCluster().layout(), runtime.getSelf().zone())
                    .stream()
                    .map(voter -> new Route(voter.index(), false))
                    .toList();
        }

        @Override
        protected int countMissingAnswers() {
            return 1;
        }

        @Override
        protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
            return SchemaMessages.encodeMessage(
                    ledger,
                    attempt.getRequestId(),
                    FetchSlice.newBuilder()
                            .setPosition(cursor.position())
                            .setChecksum(cursor.checksum())
                            .setInputHash(cursor.inputHash())
                            .setMaxBytes(1)
                            .setLastUnhashedPosition(lastUnhashedPosition.getAsLong())
                            .setIsBranchCheck(true)
                            .build());
        }

        @Override
        protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
            endAttempt(attempt);
            int status = reply.readByte();
            if (status == Slice.STATUS_OK) {
                confirmInput(branchCount);
                endCall();
            } else if (status == Slice.STATUS_CONTRADICTED) {
                setContradicted();
                nextCheckNanos = nowNanos + CONTRADICTED_INTERVAL_NANOS;
                endCall();
            }
        }

        /** A slow sequencer may still answer, but must not keep the others from being asked again. */
        @Override
        protected void onRoutesExhausted(long nowNanos) {
            if (getPendingAttempts().isEmpty() || nowNanos - startNanos >= REPLY_TIMEOUT_NANOS) {
                checkedBranchCount = branchCount;
                nextCheckNanos = nowNanos + RETRY_INTERVAL_NANOS;
                endCall();
            }
        }
    }
}
