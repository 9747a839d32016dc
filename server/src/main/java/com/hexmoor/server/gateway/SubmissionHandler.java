package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.auth.AccessPolicy;
import com.hexmoor.server.auth.Token;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.SequencerClient;
import org.jspecify.annotations.Nullable;

/** Decodes, validates, authorizes and admits the operations of SUBMIT frames, and packs them into chunks in order. */
final class SubmissionHandler {
    /** A record's length prefix, principal and operation. */
    private static final int MAX_RECORD_BYTES = 2 + 10 + OperationCodec.MAX_ENCODED_BYTES;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final OperationValidator validator;
    private final AccessPolicy policy;
    private final OrderedAdmission admission;
    private final OutcomeTracker tracker;
    private final ClientOutput output;
    private final Tick tick;
    private final int fullChunkBytes;

    private final Operation operation = new Operation();
    private final ByteReader item = new ByteReader();
    private final ByteWriter records = new ByteWriter();
    private final TrackedChunk.Builder openChunk = new TrackedChunk.Builder();

    SubmissionHandler(
            NodeRuntime runtime,
            GatewaySettings settings,
            SequencerClient sequencer,
            OrderedAdmission admission,
            OutcomeTracker tracker,
            ClientOutput output) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.admission = admission;
        this.tracker = tracker;
        this.output = output;
        validator = new OperationValidator(runtime.getCluster().ledgers());
        policy = new AccessPolicy(runtime.getCluster().ledgers());
        tick = new Tick(settings.tickNanos(), this::appendChunk);
        fullChunkBytes = settings.maxChunkBytes() - MAX_RECORD_BYTES;
    }

    /** Handles a SUBMIT frame after its type byte. A frame with broken framing has no effect. */
    void onSubmit(ClientConnection connection, ByteReader frame) {
        long firstNumber = frame.readVarint();
        int timeoutMillis = frame.readVarintAsInt();
        checkFraming(frame, firstNumber);
        var submission = new Submission(connection, firstNumber, runtime.getNanoTime(), timeoutMillis);
        Token token = connection.getToken();
        for (int itemIndex = 0; frame.hasRemaining(); itemIndex++) {
            int length = frame.readCount();
            item.wrap(frame.getArray(), frame.skip(length), length);
            Reply.Failure refusal = checkOperation(submission, token);
            if (refusal == null) {
                addRecord(submission, itemIndex, token.principalNumber());
            } else {
                output.addError(connection, firstNumber + itemIndex, refusal);
            }
        }
        output.flushLargeResults(connection);
    }

    long doWork(long nowNanos) {
        return tick.flushIfDue(!records.isEmpty(), nowNanos);
    }

    /** Refuses every admitted operation that no leader has been sent, so that none of them overtakes another. */
    void refuseUnsentOperations(Reply.Failure refusal) {
        if (!records.isEmpty()) {
            appendChunk();
        }
        sequencer.discardUnsentChunks();
        tracker.refuseUnsentChunks(sequencer.getLastSentSequenceNumber(), refusal);
    }

    private void checkFraming(ByteReader frame, long firstNumber) {
        if (firstNumber < 0 || firstNumber >= SubmitFrame.MAX_OPERATION_NUMBER) {
            throw new MalformedDataException("operation number=" + firstNumber + " is outside [0, 2^60)");
        }
        item.wrap(frame.getArray(), frame.getOffset(), frame.getRemaining());
        for (int itemCount = 0; item.hasRemaining(); itemCount++) {
            if (itemCount == FrameLimits.MAX_ITEMS) {
                throw new MalformedDataException("a submission has at most " + FrameLimits.MAX_ITEMS + " operations");
            }
            item.skip(item.readCount());
        }
    }

    private Reply.@Nullable Failure checkOperation(Submission submission, Token token) {
        Reply.Failure refusal = decodeOperation();
        if (refusal == null) {
            refusal = validator.findDefect(operation);
        }
        if (refusal == null) {
            refusal = policy.checkOperation(token, operation);
        }
        return refusal != null ? refusal : admission.admitOperation(submission, operation);
    }

    private Reply.@Nullable Failure decodeOperation() {
        try {
            OperationCodec.decode(item, operation);
        } catch (MalformedDataException e) {
            return new Reply.Failure(ErrorCode.INVALID_TRANSFER, "malformed operation: " + e.getMessage());
        }
        return item.hasRemaining()
                ? new Reply.Failure(ErrorCode.INVALID_TRANSFER, "operation has " + item.getRemaining() + " extra bytes")
                : null;
    }

    /** Encodes the operation again, because the id check compares bytes and a client's need not be canonical. */
    private void addRecord(Submission submission, int itemIndex, long principalNumber) {
        int prefixOffset = SubmitFrame.startItem(records);
        OperationCodec.encode(operation, records.writeVarint(principalNumber));
        SubmitFrame.finishItem(records, prefixOffset);
        openChunk.addOperation(submission, itemIndex, operation);
        if (records.getLength() > fullChunkBytes) {
            appendChunk();
        }
    }

    private void appendChunk() {
        long sequenceNumber =
                sequencer.appendChunk(openChunk.getOperationCount(), records.getArray(), 0, records.getLength());
        tracker.addChunk(openChunk.buildChunk(sequenceNumber));
        records.clear();
    }
}
