package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.client.LibraryConnection;
import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.Submission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member's system: it fails over between gateways, retries with the same id, and records every attempt. */
final class SimulatedClient {
    /** An operation that is retried until it has a final result or a permanent refusal. */
    static final class Call {
        private final LedgerOperation operation;
        private final boolean mayBeAbandoned;
        private final long startNanos;
        private int attemptCount;
        private boolean finished;
        private long finishNanos;
        private @Nullable Result lastResult;

        Call(LedgerOperation operation, boolean mayBeAbandoned, long startNanos) {
            this.startNanos = startNanos;
            this.operation = operation;
            this.mayBeAbandoned = mayBeAbandoned;
        }

        LedgerOperation getOperation() {
            return operation;
        }

        int getAttemptCount() {
            return attemptCount;
        }

        long getStartNanos() {
            return startNanos;
        }

        /** Returns the time of the final result or permanent refusal, or 0. */
        long getFinishNanos() {
            return finishNanos;
        }

        boolean isFinished() {
            return finished;
        }

        @Nullable
        Result getLastResult() {
            return lastResult;
        }

        @Override
        public String toString() {
            return operation + " after attemptCount=" + attemptCount + " with lastResult=" + lastResult;
        }
    }

    private static final long MAX_RETRY_DELAY_MILLIS = 300;

    private final SimulationContext context;
    private final RandomChoices random;
    private final String principal;
    private final String token;
    private final int timeoutMillis;
    private final List<Call> retries = new ArrayList<>();
    private final Map<Set<Integer>, Long> orderIdsByLedgers = new HashMap<>();
    private @Nullable Connection connection;
    private long connectionId;
    private long seenPosition;

    SimulatedClient(SimulationContext context, String principal, String token, int timeoutMillis) {
        this.context = context;
        this.principal = principal;
        this.token = token;
        this.timeoutMillis = timeoutMillis;
        random = context.getRandom();
    }

    String getPrincipal() {
        return principal;
    }

    /** Returns the highest position in this client's own results and reads. */
    long getSeenPosition() {
        return seenPosition;
    }

    /** Sends calls in one frame. */
    void submitCalls(List<Call> calls) {
        Connection current = getConnection();
        long submissionMillis = context.getClockCheck().getTrueEpochMillis();
        var items = new ArrayList<Connection.Item>();
        for (Call call : calls) {
            call.attemptCount++;
            Submission submission =
                    context.getHistory().recordSubmission(getOrderId(call.operation), principal, call.operation);
            items.add(new Connection.Item(
                    call.operation, result -> onResult(call, submission, submissionMillis, result)));
        }
        current.submitItems(items, timeoutMillis);
        context.fireTrigger(Trigger.SUBMISSION, null);
    }

    /** Sends request once, records what it observes, and passes on the reply, or null if there was none. */
    void sendRequest(Request request, Consumer<@Nullable Reply> onReply) {
        long observedPosition = context.getHistory().getObservedPosition();
        getConnection().sendRequest(request, timeoutMillis, reply -> {
            context.getScheduler().trace(() -> "client " + request + " -> " + describeReply(reply));
            if (reply != null) {
                var recorder = new ReadRecorder(context, principal, observedPosition);
                seenPosition = Math.max(seenPosition, recorder.recordReply(request, reply));
            }
            onReply.accept(reply);
        });
    }

    /** Repeats request until a reply is not a retryable failure. */
    void sendRequestWithRetries(Request request, Consumer<Reply> onReply) {
        sendRequest(request, reply -> {
            if (reply == null
                    || (reply instanceof Reply.Failure failure && failure.code().isRetryable())) {
                context.getScheduler().schedule(drawRetryDelay(), () -> sendRequestWithRetries(request, onReply));
            } else {
                onReply.accept(reply);
            }
        });
    }

    /** Drops the connection, so that the next call goes to a random gateway. */
    void disconnect() {
        if (connection != null) {
            connection.close();
        }
    }

    private void onResult(Call call, Submission submission, long submissionMillis, @Nullable Result result) {
        context.getScheduler().trace(() -> "client " + principal + " " + call.operation + " -> " + result);
        context.getStatistics().addCount("attempt." + (result == null ? "disconnected" : result.code()), 1);
        if (result != null) {
            call.lastResult = result;
            context.getHistory().recordResult(submission, result);
            seenPosition = Math.max(seenPosition, result.position());
            if (result.time() != null && !result.duplicate()) {
                context.getClockCheck().checkBatchTime(result.time().toEpochMilli(), submissionMillis);
            }
            if (!result.code().isRetryable()) {
                require(
                        result.status().isFinal() == OperationGenerator.isValid(call.operation),
                        "exactly the valid operations are accepted",
                        call::toString);
                call.finished = true;
                call.finishNanos = context.getScheduler().getNowNanos();
                context.getStatistics()
                        .addSample(
                                "latency_ms", (context.getScheduler().getNowNanos() - call.startNanos) / MILLISECOND);
                context.fireTrigger(Trigger.ACKNOWLEDGEMENT, null);
                return;
            }
        }
        if (call.mayBeAbandoned && random.drawChance(0.5)) {
            call.finished = true;
            return;
        }
        if (retries.isEmpty()) {
            context.getScheduler().schedule(drawRetryDelay(), this::sendRetries);
        }
        retries.add(call);
    }

    /** A page of records prints its identity hash, which would differ between two runs of one seed. */
    private String describeReply(@Nullable Reply reply) {
        return String.valueOf(
                reply instanceof Reply.Records records
                        ? ReplyMapper.createLogEntries(records, context.getLedgers())
                        : reply);
    }

    private void sendRetries() {
        List<Call> calls = List.copyOf(retries);
        retries.clear();
        submitCalls(calls);
    }

    private long drawRetryDelay() {
        return random.drawLogUniform(10, MAX_RETRY_DELAY_MILLIS) * MILLISECOND;
    }

    /** The library's retry of a refusal may follow operations on other ledgers, so each set of ledgers has its order. */
    private long getOrderId(LedgerOperation operation) {
        if (!(connection instanceof LibraryConnection library)) {
            return connectionId;
        }
        return library.retriesRefusals() && OperationGenerator.isValid(operation)
                ? orderIdsByLedgers.computeIfAbsent(
                        context.findParticipants(operation), _ -> context.createConnectionId())
                : ClientHistory.UNORDERED;
    }

    private Connection getConnection() {
        if (connection != null && connection.isOpen()) {
            return connection;
        }
        SimulatedCluster cluster = context.getCluster();
        if (context.usesClientLibrary()) {
            orderIdsByLedgers.clear();
            connection = new LibraryConnection(
                    cluster,
                    context.getLedgers(),
                    token,
                    context.getHistory()::waiveConnectionOrder,
                    context.getHistory()::recordResentDuplicate);
        } else {
            NodeConfig gateway = random.pickElement(cluster.getConfig().findNodes(Role.GATEWAY));
            connectionId = context.createConnectionId();
            connection = new FrameConnection(context, gateway.index(), token);
        }
        return connection;
    }
}
