package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A transport whose gateways record what they receive, and answer only when a test tells them to. */
final class FakeGateways implements GatewayTransport {
    final List<Link> links = new ArrayList<>();
    private final int gatewayCount;

    FakeGateways(int gatewayCount) {
        this.gatewayCount = gatewayCount;
    }

    Link getLastLink() {
        return links.get(links.size() - 1);
    }

    @Override
    public List<String> getGatewayNames() {
        return IntStream.range(0, gatewayCount)
                .mapToObj(index -> "gateway-" + index)
                .toList();
    }

    @Override
    public Connection connect(int gatewayIndex, Listener listener) {
        links.add(new Link(gatewayIndex, listener));
        return getLastLink();
    }

    /** One SUBMIT frame. */
    record Submission(int byteCount, List<Long> ids) {}

    /** One connection. Operations are named by the low half of their id. */
    static final class Link implements Connection {
        final int gateway;
        final Listener listener;
        final List<Long> receivedIds = new ArrayList<>();
        final List<RequestFrame> requests = new ArrayList<>();
        final List<RequestFrame> probes = new ArrayList<>();
        final List<Submission> submissions = new ArrayList<>();
        int unansweredPingCount;
        boolean isResumePending;
        boolean isClosed;
        boolean isWelcomed;
        private final Map<Long, Long> numbersById = new HashMap<>();

        Link(int gateway, Listener listener) {
            this.gateway = gateway;
            this.listener = listener;
        }

        @Override
        public void send(ByteWriter frame) {
            ByteReader in = new ByteReader(frame.toByteArray());
            switch (in.readByte()) {
                case FrameType.SUBMIT -> receiveOperations(in);
                case FrameType.REQUEST -> {
                    RequestFrame request = RequestFrame.decode(in);
                    (request.requestId() > GatewayConnection.PROBE_ID_BASE ? probes : requests).add(request);
                }
                case FrameType.PING -> unansweredPingCount++;
                case FrameType.RESUME -> isResumePending = true;
                default -> {}
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            isClosed = true;
        }

        Link sendWelcome() {
            return sendWelcome(List.of("USD"));
        }

        Link sendWelcome(List<String> ledgers) {
            isWelcomed = true;
            sendFrame(new Welcome(ledgers, "admin", TokenRole.ADMIN, List.of())::encode);
            return this;
        }

        Link sendWelcomeOfCluster(String clusterId) {
            isWelcomed = true;
            sendFrame(new Welcome(List.of("USD"), "admin", TokenRole.ADMIN, List.of(), List.of(), clusterId)::encode);
            return this;
        }

        void sendGoodbye(ErrorCode code) {
            sendFrame(out -> new Reply.Failure(code, "goodbye").encodeBody(out.writeByte(FrameType.GOODBYE)));
        }

        void answerProbes() {
            while (!probes.isEmpty()) {
                answerOneProbe();
            }
        }

        void answerOneProbe() {
            sendFrame(new ReplyFrame(probes.remove(0).requestId(), new Reply.Position(0))::encode);
        }

        void answerControlFrames() {
            answerProbes();
            answerResume();
            while (unansweredPingCount > 0) {
                answerOnePing();
            }
        }

        void answerResume() {
            if (isResumePending) {
                isResumePending = false;
                sendFrame(out -> out.writeByte(FrameType.RESUMED));
            }
        }

        void answerOnePing() {
            unansweredPingCount--;
            sendFrame(out -> out.writeByte(FrameType.PONG));
        }

        /** Commits the operation at a position equal to its id. */
        void sendCommit(long id) {
            sendCommits(id, id);
        }

        void sendCommits(long firstId, long lastId) {
            var results = new ResultFrame();
            for (long id = firstId; id <= lastId; id++) {
                results.addOutcome(numbersById.get(id), Outcome.COMMITTED, id, 0);
            }
            sendFrame(out -> out.writeBytes(results.getFrame()));
        }

        void sendError(long id, ErrorCode code) {
            sendFailure(id, new Reply.Failure(code, "error"));
        }

        void sendFailure(long id, Reply.Failure failure) {
            var results = new ResultFrame();
            results.addError(numbersById.get(id), failure);
            sendFrame(out -> out.writeBytes(results.getFrame()));
        }

        void sendReply(int requestIndex, Reply reply) {
            sendFrame(new ReplyFrame(requests.get(requestIndex).requestId(), reply)::encode);
        }

        private void sendFrame(Consumer<ByteWriter> encode) {
            ByteWriter out = new ByteWriter();
            encode.accept(out);
            listener.onFrame(new ByteReader(out.toByteArray()));
        }

        private void receiveOperations(ByteReader in) {
            var submission = new Submission(in.getRemaining(), new ArrayList<>());
            submissions.add(submission);
            long number = in.readVarint();
            in.readVarint();
            Operation operation = new Operation();
            while (in.hasRemaining()) {
                OperationCodec.decode(new ByteReader(in.readSizedBytes()), operation);
                receivedIds.add(operation.idLow);
                submission.ids().add(operation.idLow);
                numbersById.put(operation.idLow, number++);
            }
        }
    }
}
