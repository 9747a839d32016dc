package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.gateway.approval.ApprovalCodec;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Issues approvals, and rotates their key. A key is an entry of the token table, so that it is replicated, archived, restored and
 * checked by the leader as a token is. The first approval after a start or a rotation creates it.
 */
public final class ApprovalIssuer {
    private record WaitingCall(PendingCall call, Terms terms) {}

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final ReadPositions positions;
    private final ApprovalCodec codec = new ApprovalCodec();

    /** The calls that wait for the creation of a key, which is in flight unless this is empty. */
    private final List<WaitingCall> waitingCalls = new ArrayList<>();

    public ApprovalIssuer(NodeRuntime runtime, SequencerClient sequencer, ReadPositions positions) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.positions = positions;
    }

    /** Waits for the leader's table, because an approval under a key that is already rotated would be useless. */
    void createApproval(PendingCall call, Terms terms) {
        positions.resolvePosition(call, Request.LATEST, _ -> issueApproval(call, terms));
    }

    void rotateKey(PendingCall call) {
        positions.resolvePosition(call, Request.LATEST, _ -> revokeKeys(call, getKeys()));
    }

    private void issueApproval(PendingCall call, Terms terms) {
        if (!getKeys().isEmpty()) {
            call.sendReply(new Reply.Approval(codec.encodeApproval(
                    getKeys().getFirst(),
                    call.getToken(),
                    terms,
                    runtime.getCluster().ledgers())));
            return;
        }
        if (waitingCalls.isEmpty()) {
            createKey(call);
        }
        waitingCalls.removeIf(waiting -> waiting.call.isAnswered());
        waitingCalls.add(new WaitingCall(call, terms));
    }

    private void createKey(PendingCall creator) {
        String key = TokenSecrets.hashSecret(TokenSecrets.createSecret(runtime.getRandom()));
        sequencer.changeTokens(creator.getToken().id(), TokenCommand.createApprovalKey(key), refusal -> {
            if (refusal != null) {
                creator.sendReply(refusal);
            }
            List<WaitingCall> calls = List.copyOf(waitingCalls);
            waitingCalls.clear();
            calls.stream()
                    .filter(waiting -> !waiting.call.isAnswered())
                    .forEach(waiting -> issueApproval(waiting.call, waiting.terms));
        });
    }

    private void revokeKeys(PendingCall call, List<Token> keys) {
        if (keys.isEmpty()) {
            positions.resolvePosition(call, Request.LATEST, position -> call.sendReply(new Reply.Position(position)));
            return;
        }
        sequencer.changeTokens(
                call.getToken().id(), new TokenCommand.Revoke(keys.getLast().id()), refusal -> {
                    if (refusal != null) {
                        call.sendReply(refusal);
                    } else {
                        revokeKeys(call, keys.subList(0, keys.size() - 1));
                    }
                });
    }

    private List<Token> getKeys() {
        return Objects.requireNonNull(sequencer.getTokenTable()).getApprovalKeys();
    }
}
