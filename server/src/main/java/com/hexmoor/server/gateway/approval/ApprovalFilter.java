package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.connection.QueuedFrame;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/** Checks the approvals of a connection's next operation, and answers an operation whose approvals fail. */
public final class ApprovalFilter {
    /** Checking this many bytes of approvals counts as one operation of a connection's turn. */
    private static final int BYTES_PER_WORK_UNIT = 32;

    /** Runs a request as if connection had sent it, with its token's rights and its share of the read permits. */
    public interface RequestRunner {
        void runRequest(ClientConnection connection, int timeoutMillis, Request request, Consumer<Reply> onReply);
    }

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final RequestRunner requests;
    private final ApprovalVerifier verifier = new ApprovalVerifier();
    private final Operation original = new Operation();
    private long duplicateCount;

    public ApprovalFilter(
            NodeRuntime runtime,
            SequencerClient sequencer,
            AdmissionControl admission,
            ClientOutput output,
            RequestRunner requests) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.admission = admission;
        this.output = output;
        this.requests = requests;
        runtime.registerMetric(
                "hexmoor_gateway_approval_duplicates_total",
                "Retries whose approvals no longer applied, and that a lookup answered",
                () -> duplicateCount);
    }

    /** Checks a valid operation of frame, and adds the cost to the frame's turn. */
    public ApprovalVerifier.Verdict checkOperation(Token token, QueuedFrame frame, Operation operation) {
        for (int index = 0; index < operation.approvalCount; index++) {
            frame.extraWork += operation.approvals[index].length / BYTES_PER_WORK_UNIT;
        }
        return verifyOperation(token, operation);
    }

    public boolean isApproved(Token token, Operation operation) {
        return verifyOperation(token, operation) instanceof ApprovalVerifier.Approved;
    }

    private ApprovalVerifier.Verdict verifyOperation(Token token, Operation operation) {
        return verifier.checkOperation(
                token,
                operation,
                Objects.requireNonNull(sequencer.getTokenTable()),
                runtime.getCluster().ledgers(),
                sequencer.getTokenTimeMillis());
    }

    /**
     * Answers operation, the next item of frame, now or after a lookup. Later operations may pass it, because it has no effect.
     *
     * @return false if the item must keep its turn and be checked again, which happens only if mayWait
     */
    public boolean tryAnswerDenied(
            ClientConnection connection,
            QueuedFrame frame,
            Operation operation,
            ApprovalVerifier.Denied denial,
            boolean mayWait) {
        long operationNumber = frame.firstOperationNumber + frame.nextItemIndex;
        if (!denial.isTableSuspect() || frame.isTokenTableCurrent) {
            answerFromOriginal(connection, frame, operationNumber, operation, denial.failure());
            return true;
        }
        if (!frame.awaitsTokenTable) {
            frame.awaitsTokenTable = true;
            // The leader's token table precedes its answer.
            sequencer.requestReadPosition(position -> {
                frame.awaitsTokenTable = false;
                frame.isTokenTableCurrent = position != SequencerClient.NO_POSITION;
            });
        }
        if (!mayWait) {
            output.addRefusal(connection, operationNumber, admission.getSequencerOutageCause());
        }
        return !mayWait;
    }

    private void answerFromOriginal(
            ClientConnection connection,
            QueuedFrame frame,
            long operationNumber,
            Operation operation,
            Reply.Failure refusal) {
        if (!operation.allowsApprovals() || !connection.getToken().role().includes(TokenRole.TRANSFER)) {
            output.addError(connection, operationNumber, refusal);
            return;
        }
        byte[] content = encodeContent(operation);
        long elapsedMillis = (runtime.getNanoTime() - frame.arrivalNanos) / GatewaySettings.NANOS_PER_MILLI;
        int timeoutMillis =
                (int) Math.max(1, Math.min(frame.timeoutMillis, FrameLimits.MAX_TIMEOUT_MILLIS) - elapsedMillis);
        var lookup = new Request.LookupTransfer(
                Request.LATEST, operation.participants[0], operation.idHigh, operation.idLow, "");
        requests.runRequest(connection, timeoutMillis, lookup, reply -> {
            if (reply instanceof Reply.Failure failure && !provesNoVisibleOriginal(failure)) {
                output.addError(connection, operationNumber, failure);
            } else if (!(reply instanceof Reply.Records records
                    && tryAnswerDuplicate(
                            connection, operationNumber, content, records.page().openCursor()))) {
                output.addError(connection, operationNumber, refusal);
            }
            output.flushLargeResults(connection);
        });
    }

    /** After any other failure of the lookup, such as the token's revocation, the id may have a first result. */
    private static boolean provesNoVisibleOriginal(Reply.Failure failure) {
        return failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.FORBIDDEN;
    }

    private boolean tryAnswerDuplicate(
            ClientConnection connection, long operationNumber, byte[] content, RecordPage.Cursor record) {
        if (!record.readNext() || !Outcome.isFirstUse(record.getOutcome())) {
            return false;
        }
        record.decodeOperation(original);
        if (!Arrays.equals(content, encodeContent(original))) {
            return false;
        }
        duplicateCount++;
        output.addOutcome(
                connection,
                operationNumber,
                Outcome.markDuplicate(record.getOutcome()),
                record.getPosition(),
                record.getTimeMillis());
        return true;
    }

    private static byte[] encodeContent(Operation operation) {
        var out = new ByteWriter();
        OperationCodec.encode(operation, out);
        return out.toByteArray();
    }
}
