package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.client.LibraryConnection;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps history marks through a series of restores. Each cluster must refuse exactly those that one of the restores has lost. */
final class MarkCheck {
    private static final int TIMEOUT_MILLIS = 20_000;

    private final Map<HistoryMark, Boolean> isLostByMark = new LinkedHashMap<>();

    /** Records the mark of the log's end. The cluster of context must be healed. */
    void recordMark(SimulationContext context) {
        LibraryConnection client = createClient(context);
        Reply reply = sendRequest(context, client, new Request.ReadPosition());
        HistoryMark mark = client.getHistoryMark();
        client.close();
        PromiseViolation.require(
                reply instanceof Reply.Position && mark.position() >= reply.position(),
                "a mark covers its reply",
                () -> "mark=" + mark + " reply=" + reply);
        isLostByMark.putIfAbsent(mark, false);
    }

    /** The cluster of context must be healed, and the result of a restore at restoredPosition. */
    void requireVerdicts(SimulationContext context, long restoredPosition) {
        isLostByMark.replaceAll((mark, isLost) -> isLost || mark.position() > restoredPosition);
        LibraryConnection client = createClient(context);
        isLostByMark.forEach((mark, isLost) -> {
            Reply reply = sendRequest(context, client, new Request.CheckHistory(mark));
            PromiseViolation.require(
                    isLost
                            ? reply instanceof Reply.Failure failure && failure.code() == ErrorCode.HISTORY_LOST
                            : reply instanceof Reply.Position,
                    "exactly the lost marks get history_lost",
                    () -> "mark=" + mark + " isLost=" + isLost + " reply=" + reply);
            context.getStatistics().addCount(isLost ? "marks.lost" : "marks.kept", 1);
        });
        client.close();
    }

    private static LibraryConnection createClient(SimulationContext context) {
        return new LibraryConnection(
                context.getCluster(), context.getLedgers(), ClusterGenerator.ADMIN_TOKEN, () -> {}, _ -> {});
    }

    /** Repeats request while it has no reply or a retryable one. */
    private static Reply sendRequest(SimulationContext context, Connection client, Request request) {
        var replies = new ArrayList<Reply>();
        sendUntilAnswered(context, client, request, replies);
        context.requireProgress(
                "a healed cluster answers",
                ClusterRun.PROGRESS_TIMEOUT_NANOS,
                () -> !replies.isEmpty(),
                request::toString);
        return replies.getFirst();
    }

    private static void sendUntilAnswered(
            SimulationContext context, Connection client, Request request, List<Reply> replies) {
        client.sendRequest(request, TIMEOUT_MILLIS, reply -> {
            if (reply == null
                    || (reply instanceof Reply.Failure failure && failure.code().isRetryable())) {
                context.getScheduler()
                        .schedule(100 * MILLISECOND, () -> sendUntilAnswered(context, client, request, replies));
            } else {
                replies.add(reply);
            }
        });
    }
}
