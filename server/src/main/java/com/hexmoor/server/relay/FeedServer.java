package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.relay.evaluation.Evaluator;
import com.hexmoor.server.relay.evaluation.Exchange;
import com.hexmoor.server.relay.evaluation.OperationTable;
import com.hexmoor.server.relay.evaluation.ReadMerger;
import com.hexmoor.server.relay.evaluation.SlicedBatch;
import com.hexmoor.server.relay.gateways.OutcomeRouter;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.relay.peers.Feeds;
import com.hexmoor.server.relay.peers.LedgerPeer;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FeedReport;
import com.hexmoor.server.schema.SubscribeFeed;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A relay's work for its ledger nodes, over one unbroken run of the log. */
final class FeedServer {
    private static final int MAX_SPARE_BATCHES = 4;

    /** Slicing a batch below this size takes less time than waking the slicer's thread and being woken by it. */
    private static final int MIN_BACKGROUND_BATCH_BYTES = 48 << 10;

    final BatchWindow window;
    final LedgerPeers peers;
    final BalanceRouter balances;
    final TreeRole role;
    final Exchange exchange;
    final FeedSender sender;
    final UnansweredRounds rounds;

    private final RelayContext context;
    private final Feeds feeds;
    private final Set<ReplicaPeer> deferringReplicas = new LinkedHashSet<>();
    private final List<SlicedBatch> spareBatches = new ArrayList<>();
    private final int minBackgroundBatchBytes;
    private LogCursor receivedCursor;
    private long unslicedBytes;
    private boolean closed;

    FeedServer(RelayContext context, LogCursor start) {
        this.context = context;
        receivedCursor = start;
        RelayLimits limits = context.limits();
        window = new BatchWindow(start, limits.windowBytes());
        minBackgroundBatchBytes = Math.min(MIN_BACKGROUND_BATCH_BYTES, limits.windowBytes() / 64);
        feeds = new Feeds(limits.queuedBytes() / 16);
        role = createRole(context, feeds, start.position());
        exchange = role.getExchange();
        peers = new LedgerPeers(
                context.runtime(), feeds, role, () -> receivedCursor.position(), context.onServedLedgersChanged());
        balances = new BalanceRouter(context.gateways(), peers, limits, context.ticks());
        rounds = new UnansweredRounds(context.ticks(), peers.getNodes());
        sender = new FeedSender(context, peers, window, balances, rounds);
    }

    private static TreeRole createRole(RelayContext context, Feeds feeds, long startPosition) {
        NodeRuntime runtime = context.runtime();
        RelayLimits limits = context.limits();
        var table = new OperationTable(startPosition, limits);
        var router = new OutcomeRouter(context.gateways(), startPosition, limits.windowPositions());
        int rootIndex = new RelayTree(runtime.getCluster())
                .getRoot(runtime.getSelf().zone())
                .index();
        if (rootIndex != runtime.getSelf().index()) {
            return new LeafRole(runtime, new ReadMerger(table, feeds, router), limits, context.ticks(), rootIndex);
        }
        var evaluator = new Evaluator(table, feeds, router, limits.chainLinkCount(), runtime::getNanoTime);
        return new RootRole(runtime, evaluator, limits, context.ticks(), context.rootLinks());
    }

    /** Returns the end of the batches added so far, which the window's head reaches a moment later. */
    LogCursor getReceivedCursor() {
        return receivedCursor;
    }

    boolean isSlicerBacklogged() {
        return unslicedBytes > context.limits().unslicedBytes();
    }

    /** Adds the batch that starts at the received cursor, and whose encoding is byteCount bytes at offset. */
    void addBatch(Batch batch, byte[] bytes, int offset, int byteCount, long receivedNanos) {
        receivedCursor = batch.end();
        long ringOffset = window.reserve(byteCount, receivedNanos);
        spareBatches.removeIf(spare -> !spare.servedLedgers.equals(peers.getServedLedgers()));
        SlicedBatch sliced = spareBatches.isEmpty()
                ? new SlicedBatch(peers.getServedLedgers(), role instanceof RootRole)
                : spareBatches.removeLast();
        Runnable split = () -> {
            window.copyBytes(ringOffset, bytes, offset, byteCount);
            sliced.split(batch);
        };
        Runnable finish = () -> {
            unslicedBytes -= byteCount;
            if (!closed) {
                window.add(batch, ringOffset, byteCount, receivedNanos);
                onSliced(batch, sliced, receivedNanos);
            }
        };
        boolean runsInline = unslicedBytes == 0 && byteCount < minBackgroundBatchBytes;
        unslicedBytes += byteCount;
        if (runsInline) {
            split.run();
            finish.run();
        } else {
            context.slicer().execute(split, finish);
        }
    }

    /** Handles a ledger node's PUBLICATION message, after its type. */
    void onNodeMessage(Link link, ByteReader message, long nowNanos) {
        LedgerPeer node = peers.getOrAddNode(link);
        SectionWriter.decodeSections(message, (kind, ledger, body) -> {
            ReplicaPeer replica = peers.getOrAttachReplica(node, ledger);
            switch (kind) {
                case FeedProtocol.PUBLICATION_NUMBER -> replica.setPublicationNumber(body.readVarint());
                case FeedProtocol.PUBLISH -> onPublication(replica, Publication.decode(ledger, body), nowNanos);
                case FeedProtocol.BALANCES -> ResultStream.decode(body, balances.votes.createHandler(link.getPeer()));
                case FeedProtocol.REPORT -> {
                    FeedReport report = SchemaMessages.parseBody(FeedReport.parser(), body);
                    peers.onReport(replica, ReplicaReport.fromProto(report.getReport()), window, nowNanos);
                    replica.allowance = HeapAllowance.fromProto(report.getAllowance());
                }
                case FeedProtocol.SUBSCRIBE -> {
                    SubscribeFeed request = SchemaMessages.parseBody(SubscribeFeed.parser(), body);
                    feeds.subscribe(
                            replica,
                            request.getSubscriptionNumber(),
                            new LogCursor(request.getPosition(), request.getChecksum()));
                }

                case FeedProtocol.UNSUBSCRIBE -> feeds.unsubscribe(replica);
                case FeedProtocol.DETACH -> peers.detachReplica(replica);
                default -> throw new IllegalStateException("unknown publication section kind=" + kind);
            }
        });
    }

    /** Handles another relay's EXCHANGE message, after its type. */
    void onRelayMessage(Link link, ByteReader message, long nowNanos) {
        role.onRelayMessage(link, message, nowNanos);
        role.applyDeferredResults(window.getHead().position());
    }

    /** Continues whatever waited for the relay to advance, and returns the time at which to call again at the latest. */
    long advance(long nowNanos) {
        deferringReplicas.removeIf(this::applyDeferredPublications);
        role.applyDeferredResults(window.getHead().position());
        if (role.pollRestartRequest()) {
            peers.restartPublications();
        }
        long deadlineNanos = exchange.doWork(nowNanos);
        context.stages().updateExchange(exchange.table, nowNanos);
        return feeds.backfill(window, exchange.table, nowNanos) ? nowNanos : deadlineNanos;
    }

    void close() {
        closed = true;
        role.close();
        peers.getNodes().forEach(node -> node.link.close());
    }

    private void onSliced(Batch batch, SlicedBatch sliced, long receivedNanos) {
        long nowNanos = context.runtime().getNanoTime();
        exchange.addBatch(batch, sliced);
        feeds.addBatch(batch, sliced, nowNanos);

        balances.onBatch(batch.end(), nowNanos);
        context.stages().onBatchSliced(batch, sliced, receivedNanos);
        if (spareBatches.size() < MAX_SPARE_BATCHES) {
            sliced.clear();
            spareBatches.add(sliced);
        }
    }

    private void onPublication(ReplicaPeer replica, Publication publication, long nowNanos) {
        boolean continuesAcrossGap =
                replica.hasPublicationGap && publication.chainMode() == Publication.ChainMode.CONTINUE;
        replica.hasPublicationGap = false;
        if (!replica.publishing) {
            return;
        }
        if (continuesAcrossGap) {
            context.runtime()
                    .log(
                            Level.WARNING,
                            "publication_gap",
                            "peer",
                            replica.node.config.id(),
                            "ledger_index",
                            replica.ledger);
            peers.setPublishing(replica, true);
            return;
        }
        rounds.onSliceAnswered(replica.recordExecution(publication.position(), context.stages(), nowNanos), nowNanos);
        context.stages().onPublication(exchange.table, replica.ledger, publication.position(), nowNanos);
        replica.deferredPublications.add(publication, nowNanos);
        if (!applyDeferredPublications(replica)) {
            deferringReplicas.add(replica);
            long deferredBytes = 0;
            for (ReplicaPeer deferring : deferringReplicas) {
                deferredBytes += deferring.deferredPublications.getByteCount();
            }
            if (deferredBytes > context.limits().deferredBytes()) {
                peers.setPublishing(replica, false);
            }
        }
    }

    /** Returns whether none remains. */
    private boolean applyDeferredPublications(ReplicaPeer replica) {
        replica.deferredPublications.applyThrough(window.getHead().position(), publication -> {
            replica.hasRestarted |= publication.chainMode() == Publication.ChainMode.RESTART;
            if (replica.hasRestarted) {
                replica.publishedPosition = publication.position();
                role.applyPublication(replica, publication);
            }
        });
        return replica.deferredPublications.isEmpty();
    }
}
