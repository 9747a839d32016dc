package com.hexmoor.cli.bench;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each hold on its payer's connection. For FX it first asks the maker for an approval, and sends the hold in the next tick after that. */
final class MemberSender implements Sender {
    /** encoded is the hold without its approval. Exactly one of approval and error is null. */
    private record Answer(
            byte[] encoded,
            long tag,
            ResultListener listener,
            Reply.@Nullable Approval approval,
            @Nullable Throwable error) {}

    private record Call(long tag, ResultListener listener) {}

    /** Holds of several ticks, each tagged with the index of its call. */
    private record Calls(List<Call> calls) implements ResultListener {
        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            Call call = calls.get((int) tag);
            call.listener.onOutcome(call.tag, outcome, position, timeMillis);
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            Call call = calls.get((int) tag);
            call.listener.onFailure(call.tag, code, message);
        }
    }

    private final Members members;
    private final List<HexmoorClient> connections;
    private final List<OperationBatch> batches;
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final Operation approved = new Operation();
    private final ByteWriter out = new ByteWriter();
    private Calls calls = new Calls(new ArrayList<>());
    private int pendingApprovalCount;

    /** connections has one for each member, in order. */
    MemberSender(Members members, List<HexmoorClient> connections) {
        this.members = members;
        this.connections = connections;
        batches = Stream.generate(OperationBatch::new).limit(connections.size()).toList();
    }

    @Override
    public void addTransfer(Operation hold, long tag, ResultListener listener) {
        if (!Members.needsApproval(hold)) {
            addToBatch(hold, tag, listener);
            return;
        }
        OperationCodec.encode(hold, out.clear());
        byte[] encoded = out.toByteArray();
        pendingApprovalCount++;
        var _ = connections
                .get(members.findOwner(hold.legLedgers[1], hold.legAccounts[1]))
                .sendRequest(new Request.CreateApproval(createTerms(hold)), Reply.Approval.class)
                .whenComplete((approval, error) -> answers.add(new Answer(encoded, tag, listener, approval, error)));
    }

    @Override
    public boolean sendTransfers() {
        for (Answer answer = answers.poll(); answer != null; answer = answers.poll()) {
            pendingApprovalCount--;
            addApprovedHold(answer);
        }
        for (int member = 0; member < batches.size(); member++) {
            if (batches.get(member).getCount() > 0) {
                connections.get(member).submitBatch(batches.get(member), calls);
                batches.get(member).clear();
            }
        }
        calls = new Calls(new ArrayList<>(calls.calls.size()));
        return pendingApprovalCount > 0;
    }

    @Override
    public HexmoorClient getReadConnection(Request.AccountKey account) {
        return connections.get(members.findOwner(account.ledger(), account.account()));
    }

    private void addApprovedHold(Answer answer) {
        if (answer.approval == null) {
            HexmoorException failure = PayeeDriver.unwrapFailure(answer.error);
            answer.listener.onFailure(answer.tag, failure.getCode(), String.valueOf(failure.getMessage()));
            return;
        }
        OperationCodec.decode(new ByteReader(answer.encoded), approved);
        approved.approvals[0] = answer.approval.approval().getBytes(StandardCharsets.UTF_8);
        approved.approvalCount = 1;
        addToBatch(approved, answer.tag, answer.listener);
    }

    private void addToBatch(Operation hold, long tag, ResultListener listener) {
        batches.get(findPayer(hold)).add(hold, calls.calls.size());
        calls.calls.add(new Call(tag, listener));
    }

    private int findPayer(Operation hold) {
        return members.findOwner(hold.legLedgers[0], hold.legAccounts[0]);
    }

    /** The maker has the same account number on every ledger, and one leg on each. */
    private Terms createTerms(Operation hold) {
        var legs = new ArrayList<Terms.NetAmount>();
        for (int leg = 0; leg < hold.legCount; leg++) {
            if (hold.legAccounts[leg] == hold.legAccounts[1]) {
                legs.add(new Terms.NetAmount(hold.legLedgers[leg], hold.legAccounts[leg], hold.legAmounts[leg]));
            }
        }
        return new Terms(
                members.getPrincipal(findPayer(hold)),
                false,
                hold.idHigh,
                hold.idLow,
                hold.expiresAtMicros,
                legs,
                List.of(),
                new Terms.HoldTerm(hold.holdUntilMicros, hold.resolver));
    }
}
