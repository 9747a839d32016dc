package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.HistoryChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;

/** On a healed, idle cluster: waits for the replicas to agree, reads each of them, and checks the whole history. */
final class FinalAudit {
    private static final long TIMEOUT_NANOS = 60 * SECOND;
    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    private final SimulationContext context;
    private final SimulatedClient admin;
    /** Drawn for a few runs, because the warnings about log retention take seconds to clear. */
    private final boolean awaitsNoProblems;

    private long nextPollNanos;

    FinalAudit(SimulationContext context, SimulatedClient admin) {
        this.context = context;
        this.admin = admin;
        awaitsNoProblems = context.getRandom().drawChance(0.2);
    }

    /** Returns the position at which all replicas agree. */
    long waitForAgreement() {
        return waitForAgreement(_ -> !awaitsNoProblems);
    }

    /** Also waits until every problem of every node matches isProblemAllowed. */
    long waitForAgreement(Predicate<String> isProblemAllowed) {
        long position = ((Reply.Position)
                        sendRequests(List.of(new Request.ReadPosition())).getFirst())
                .position();
        context.requireProgress(
                "all replicas agree",
                TIMEOUT_NANOS,
                () -> pollAgreement(position, isProblemAllowed),
                () -> "position=" + position);
        return position;
    }

    /** Returns the published order. */
    List<LogEntry> auditCluster() {
        long position = waitForAgreement();
        var requests = new ArrayList<Request>();
        for (NodeConfig node : context.getCluster().getConfig().nodes()) {
            for (int ledger : node.ledgers()) {
                requests.add(new Request.ListAccounts(position, ledger, 0, FrameLimits.MAX_ITEMS, node.id()));
            }
        }
        requests.add(new Request.ReadTotals(position, Request.ALL_LEDGERS, ""));
        sendRequests(requests);
        List<LogEntry> log = readLog();
        context.getStatistics().addCount("log.entries", log.size());
        context.getStatistics()
                .addCount(
                        "log.duplicates",
                        log.stream().filter(entry -> entry.result().duplicate()).count());
        context.getHistory()
                .setLookupDuplicateCount(context.getCluster().getConfig().nodes().stream()
                        .map(node -> context.getCluster().getMachine(node.index()))
                        .mapToLong(SimulatedMachine::countLookupDuplicates)
                        .sum());
        HistoryChecker.checkHistory(context.getLedgers(), context.getHistory(), log);
        return log;
    }

    private boolean pollAgreement(long position, Predicate<String> isProblemAllowed) {
        if (context.getScheduler().getNowNanos() < nextPollNanos) {
            return false;
        }
        nextPollNanos = context.getScheduler().getNowNanos() + POLL_INTERVAL_NANOS;
        var hashes = new HashMap<String, Long>();
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            if (!machine.isActive()) {
                return false;
            }
            NodeStatus status = machine.getStatus();
            if (!status.ready()
                    || !status.problems().stream().allMatch(isProblemAllowed)
                    || status.replicas().size() != machine.getConfig().ledgers().size()) {
                return false;
            }
            for (NodeStatus.Replica replica : status.replicas()) {
                long expectedHash = hashes.computeIfAbsent(replica.ledger(), ledger -> replica.stateHash());
                if (replica.position() < position
                        || replica.waitingCount() > 0
                        || replica.stateHash() != expectedHash) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Reads to the end, and on if a read that was still in flight has meanwhile seen more. */
    List<LogEntry> readLog() {
        var log = new ArrayList<LogEntry>();
        int limit = context.getRandom().drawInt(200, FrameLimits.MAX_ITEMS);
        while (true) {
            long observedPosition = context.getHistory().getObservedPosition();
            Reply reply = sendRequests(List.of(new Request.ReadLog(log.size() + 1, limit)))
                    .getFirst();
            boolean hasGrown = log.addAll(ReplyMapper.createLogEntries((Reply.Records) reply, context.getLedgers()));
            if (!hasGrown && observedPosition == context.getHistory().getObservedPosition()) {
                return log;
            }
        }
    }

    /** Returns the replies in the order of their arrival. */
    List<Reply> sendRequests(List<Request> requests) {
        var replies = new ArrayList<Reply>();
        var unanswered = new ArrayList<>(requests);
        for (Request request : requests) {
            admin.sendRequestWithRetries(request, reply -> {
                replies.add(reply);
                unanswered.remove(request);
            });
        }
        context.requireProgress(
                "a healed cluster answers reads", TIMEOUT_NANOS, unanswered::isEmpty, unanswered::toString);
        return replies;
    }
}
