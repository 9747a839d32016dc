package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.SequencerClient;

/** Runs the queries that replicas answer, and removes from their answers what the token's scope does not cover. */
final class ScopedQueries {
    private final SequencerClient sequencer;
    private final ReadPositions positions;
    private final AccessPolicy policy;

    ScopedQueries(NodeRuntime runtime, SequencerClient sequencer, ReadPositions positions) {
        this.sequencer = sequencer;
        this.positions = positions;
        policy = new AccessPolicy(runtime.getCluster().ledgers());
    }

    void lookUpTransfer(PendingCall call, Request.LookupTransfer request) { fail(call); }
    void readStatement(PendingCall call, Request.ReadStatement request) { fail(call); }
    void listAccounts(PendingCall call, Request.ListAccounts request) { fail(call); }
    void readTotals(PendingCall call, Request.ReadTotals request) { fail(call); }
    void readLog(PendingCall call, Request.ReadLog request) { fail(call); }

    private void fail(PendingCall call) {
        call.sendFailure(ErrorCode.LEDGER_UNAVAILABLE, "replica queries are not connected yet");
    }
}
