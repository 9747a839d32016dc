package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.admission.ActivePrincipals;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.AdmissionWindow;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.admission.TickIntervals;
import com.hexmoor.server.gateway.admission.WaitProbes;
import com.hexmoor.server.gateway.approval.ApprovalFilter;
import com.hexmoor.server.gateway.approval.ResultRedactor;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.common.TokenLease;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientConnections;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.events.EventService;
import com.hexmoor.server.gateway.read.ApprovalIssuer;
import com.hexmoor.server.gateway.read.BalanceReads;
import com.hexmoor.server.gateway.read.HoldExpirer;
import com.hexmoor.server.gateway.read.HoldRequests;
import com.hexmoor.server.gateway.read.QueryService;
import com.hexmoor.server.gateway.read.ReadPositions;
import com.hexmoor.server.gateway.read.RequestHandler;
import com.hexmoor.server.gateway.read.ScopedQueries;
import com.hexmoor.server.gateway.read.TokenAdministration;
import com.hexmoor.server.gateway.retry.RetryLookups;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.gateway.sequencing.TokenExpiry;
import com.hexmoor.server.gateway.submission.HoldDeadlines;
import com.hexmoor.server.gateway.submission.OutcomeListener;
import com.hexmoor.server.gateway.submission.OutcomeTracker;
import com.hexmoor.server.gateway.submission.RetryFilter;
import com.hexmoor.server.gateway.submission.SubmissionHandler;
import com.hexmoor.server.gateway.submission.SubmissionQueues;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The node that clients talk to. It keeps no durable state. This class connects the gateway's parts and routes
 * messages to them.
 */
public final class GatewayNode implements Node {
    /** How long a graceful stop waits for the results of admitted work. */
    private static final long DRAIN_TIMEOUT_NANOS = 3_000_000_000L;

    private static final long DRAIN_POLL_NANOS = 20_000_000;

    private final NodeRuntime runtime;
    private final Timers timers = new Timers();
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final ActivePrincipals activePrincipals;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final OutcomeTracker tracker;
    private final RetryLookups lookups;
    private final RetryFilter retries;
    private final WaitProbes probes;
    private final SubmissionHandler submissions;
    private final SubmissionQueues queues;
    private final TokenLease tokenLease;
    private final SlownessDetector slowness;
    private final ReadPositions positions;
    private final BalanceReads balanceReads;
    private final QueryService queryService;
    private final EventService eventService;
    private final RequestHandler requests;
    private final HoldRequests holds;
    private final HoldExpirer expirer;
    private final ClientConnections connections;
    private final TokenExpiry tokenExpiry;
    private final Events events = new Events();
    private boolean isShuttingDown;

    public GatewayNode(NodeRuntime runtime) {
        this.runtime = runtime;
        GatewaySettings settings = GatewaySettings.readFrom(runtime);
        long session = runtime.getRandom().nextLong() | 1;
        var peerLinks = new PeerLinks(runtime);
        sequencer = new SequencerClient(runtime, peerLinks, session, events);
        relayViews = new RelayViews(runtime, peerLinks, session);
        activePrincipals = new ActivePrincipals(runtime, peerLinks);
        var window = new AdmissionWindow(runtime, settings, activePrincipals);
        admission = new AdmissionControl(runtime, settings, sequencer, relayViews, window);
        var ticks = new TickIntervals(runtime, settings, window);
        output = new ClientOutput(runtime, settings, timers, ticks::findClientTickEnd, sequencer.getHistory());
        var redactor = new ResultRedactor(runtime, timers, admission, output, this::runRequest);
        tracker = new OutcomeTracker(runtime, settings, admission, output, redactor, relayViews);
        tokenLease = new TokenLease(runtime, settings, sequencer);
        lookups = new RetryLookups(runtime, settings, relayViews::getLedger, relayViews);
        retries = new RetryFilter(runtime, settings, lookups, admission, output, redactor, tokenLease);
        probes = new WaitProbes(runtime, admission, relayViews);

        slowness = new SlownessDetector(sequencer, runtime.getNanoTime());
        positions = new ReadPositions(sequencer, relayViews, tracker, tokenLease);
        balanceReads = new BalanceReads(runtime, settings, relayViews, timers, ticks);
        queryService = new QueryService(runtime, relayViews::getMergedHealth, relayViews);
        var queries = new ScopedQueries(runtime, queryService, sequencer, positions, timers);
        var tokens = new TokenAdministration(runtime, timers, sequencer, positions);
        eventService = new EventService(runtime, sequencer, positions, tokenLease, queryService, timers);
        var holdServices = new HoldRequests.Services(
                runtime,
                sequencer,
                positions,
                queryService,
                eventService::findCommittedPayload,
                resolution -> lookups.mayNeedArchive(TokenTable.SYSTEM_PRINCIPAL, resolution),
                this::tryAdmitResolution);
        holds = new HoldRequests(holdServices);
        expirer = new HoldExpirer(holdServices, relayViews, admission);
        requests = new RequestHandler(
                runtime,
                settings,
                timers,
                output,
                admission,
                positions,
                balanceReads,
                queries,
                tokens,
                holds,
                new ApprovalIssuer(runtime, sequencer, positions),
                eventService::readEvents);
        var approvals = new ApprovalFilter(runtime, sequencer, admission, output, requests::runRequest);
        submissions = new SubmissionHandler(
                runtime,
                settings,
                sequencer,
                admission,
                window,
                tracker,
                retries,
                approvals,
                probes,
                new HoldDeadlines(runtime, sequencer, eventService::estimateDelayNanos),
                output,
                ticks);
        queues = new SubmissionQueues(runtime, settings, admission, submissions, output);
        connections = new ClientConnections(
                runtime,
                settings,
                sequencer,
                timers,
                output,
                new ClientCalls(runtime, queues, requests, activePrincipals));
        tokenExpiry = new TokenExpiry(runtime, sequencer, connections::endRevokedConnections);
    }

    private void runRequest(ClientConnection connection, int timeoutMillis, Request request, Consumer<Reply> onReply) {
        requests.runRequest(connection, timeoutMillis, request, onReply);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.getPeer() == Link.CLIENT) {
            connections.onFrame(link, message);
            return;
        }
        MessageType type = MessageType.read(message);
        switch (type) {
            case LEADER_STATE, PLACEMENTS, READ_POSITION, TOKEN_TABLE, COMMAND_DONE, TOKEN_VERSION, CHUNK_REFUSED ->
                sequencer.onMessage(link, type, message);
            case RESULTS -> events.handleResults(getZone(link), message);
            case CONFIRMED_RESULTS -> events.handleResults(OutcomeTracker.CONFIRMED, message);
            case HEALTH -> {
                RelayHealth health = RelayHealth.decode(message);
                relayViews.onHealth(link, health);
                sequencer.getCopier().setServedLedgers(link.getPeer(), health.servedLedgers());
            }
            case ACTIVE_PRINCIPAL -> activePrincipals.onMessage(message);
            case WAITS -> probes.onWaits(message);
            case ORIGINALS -> lookups.onOriginals(message);
            case ID_INTERVALS -> lookups.onIntervals(message);
            case QUERY_REPLY -> queryService.onReply(message);
            case OUTCOMES -> {
                // Only replicas use the ledger and the send time.
                message.readVarint();
                message.readVarint();
                tracker.onFetchedOutcomes(runtime.getCluster().getPeer(link.getPeer()), message, runtime.getNanoTime());
            }
            default -> throw new MalformedDataException("a gateway does not handle message type=" + type);
        }
    }

    @Override
    public void onClosed(Link link) {
        connections.onClosed(link);
    }

    @Override
    public void onClusterChanged(ClusterConfig previous) {
        relayViews.updateConfiguration();
        admission.onClusterChanged();
        lookups.onClusterChanged();
        submissions.onClusterChanged();
        connections.onClusterChanged(previous);
        if (runtime.getCluster().ledgers().size() != previous.ledgers().size()) {
            eventService.discardState();
        }
    }

    @Override
    public long doWork(long nowNanos) {
        timers.runExpired(nowNanos);
        long expiryNanos = tokenExpiry.doWork(nowNanos);
        tokenLease.recordPosition(positions.getKnownPosition(), nowNanos);
        sequencer.getHistory().setObservedPosition(positions.getKnownPosition());
        slowness.doWork(nowNanos);
        admission.applyReports();
        if (!isShuttingDown) {
            expirer.doWork(nowNanos);
        }
        long deadlineNanos = holds.doWork(nowNanos);
        deadlineNanos = Math.min(deadlineNanos, Math.min(queues.doWork(nowNanos), submissions.doWork(nowNanos)));
        admission.doWork(nowNanos);
        refuseDeferredOperations();
        deadlineNanos = Math.min(deadlineNanos, sequencer.doWork(nowNanos));
        relayViews.doWork(nowNanos, sequencer.getCommittedPosition());
        deadlineNanos = Math.min(deadlineNanos, Math.min(lookups.doWork(nowNanos), retries.doWork(nowNanos)));
        deadlineNanos = Math.min(deadlineNanos, tracker.doWork(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, balanceReads.doWork(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, eventService.doWork(nowNanos, queues.isCongested(nowNanos)));
        deadlineNanos = Math.min(deadlineNanos, queryService.doWork(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, output.doWork(nowNanos));
        return Math.min(Math.min(deadlineNanos, expiryNanos), timers.getNextDeadline());
    }

    @Override
    public boolean isTokenLeaseExpired() {
        return !tokenLease.isValid();
    }

    @Override
    public NodeStatus getStatus() {
        var problems = new ArrayList<String>();
        if (isShuttingDown) {
            problems.add("the gateway is shutting down");
        }
        if (!sequencer.isLeaderKnown()) {
            problems.add("waiting for a sequencer leader");
        } else if (sequencer.getTokenTable() == null || !tokenLease.isValid()) {
            problems.add("waiting for the token table from the sequencer leader");
        } else if (slowness.isSlow(runtime.getNanoTime())) {
            problems.add(SlownessDetector.PROBLEM);
        }
        if (relayViews.getLastReportNanos() == 0 || admission.isRelayOutage()) {
            problems.add("waiting for a health report from any relay");
        }
        boolean isReady = problems.isEmpty();
        problems.addAll(admission.describeProblems());
        problems.addAll(submissions.describeProblems());
        return new NodeStatus(isReady, false, positions.getKnownPosition(), List.of(), problems);
    }

    @Override
    public void shutDown(Runnable onStopped) {
        isShuttingDown = true;
        admission.refuseAllOperations();
        eventService.discardState();
        drainWork(runtime.getNanoTime() + DRAIN_TIMEOUT_NANOS, onStopped);
    }

    private @Nullable RefusalCause tryAdmitResolution(
            ClientConnection connection,
            byte[] resolution,
            long branchId,
            int timeoutMillis,
            OutcomeListener listener) {
        return submissions.tryAdmitResolution(connection, resolution, branchId, timeoutMillis, listener);
    }

    private int getZone(Link link) {
        return runtime.getCluster().getPeer(link.getPeer()).zone();
    }

    private void drainWork(long deadlineNanos, Runnable onStopped) {
        long nowNanos = runtime.getNanoTime();
        boolean isDrained =
                nowNanos >= deadlineNanos || (queues.isEmpty() && admission.isDrained() && requests.isIdle());
        // One more interval after the last result lets the transport deliver it.
        timers.scheduleAt(
                nowNanos + DRAIN_POLL_NANOS, isDrained ? onStopped : () -> drainWork(deadlineNanos, onStopped));
    }

    private void refuseDeferredOperations() {
        RefusalCause refusal = admission.getSequencerRefusal();
        if (refusal != null) {
            submissions.refuseUnsentOperations(refusal);
        }
    }

    /** Receives what the sequencer leader, the relays and the replicas report. */
    private final class Events implements SequencerClient.Listener, ResultStream.Handler {
        private long messageNanos;
        private int messageZone;

        void handleResults(int zone, ByteReader message) {
            messageZone = zone;
            messageNanos = runtime.getNanoTime();
            ResultStream.decode(message, this);
        }

        @Override
        public void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis) {
            tracker.onPlacement(sequenceNumber, firstPosition, timeMillis);
        }

        @Override
        public void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced) {
            // The leader sends its token table before a refusal.
            TokenTable tokens = Objects.requireNonNull(sequencer.getTokenTable());
            tracker.removeRevokedOperations(sequenceNumber, offsets, tokens, mayBeSequenced);
        }

        @Override
        public void onBranchesChanged() {
            connections.endRolledBackConnections(
                    () -> submissions.refuseUnsentOperations(admission.getSequencerOutageCause()));
            eventService.discardState();
        }

        @Override
        public void onTokenTableChanged(TokenTable table) {
            connections.endRevokedConnections(table);
            tokenExpiry.onTokenTableChanged(table);
        }

        @Override
        public void onPlacement(long sequenceNumber, long firstPosition, long timeMillis) {
            tracker.onPlacement(sequenceNumber, firstPosition, timeMillis);
        }

        @Override
        public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
            tracker.onOutcome(messageZone, position, outcome, originalPosition, originalTimeMillis, messageNanos);
        }

        @Override
        public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
            tracker.onCommittedRange(messageZone, ledger, firstPosition, lastPosition, messageNanos);
        }

        @Override
        public void onMerged(long position, int pendingParticipants, long tightestRead) {
            tracker.onMerged(messageZone, position, pendingParticipants, messageNanos);
        }

        @Override
        public void onBalance(long itemId, long position, AccountRecord account) {
            balanceReads.onBalance(itemId, position, account);
        }
    }
}
