package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Arrays;
import java.util.TreeMap;

/** Asks replicas, in bulk, for the outcomes that no relay has delivered. */
final class OutcomeFetcher {
    /** A replica that leaves this much unread is paused, and is not sent more. */
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    private final RelayViews relayViews;
    private final PeerLinks peerLinks;

    /** The requests being built, by ledger. */
    private final TreeMap<Integer, PendingFetch> fetches = new TreeMap<>();

    private final PendingFetch[] fetchesByLedger;
    private long fetchedCount;

    private static final class PendingFetch {
        final ByteWriter message = new ByteWriter(0);
        long lastPosition;
    }

    OutcomeFetcher(NodeRuntime runtime, RelayViews relayViews) {
        this.relayViews = relayViews;
        peerLinks = new PeerLinks(runtime);
        fetchesByLedger = new PendingFetch[LedgerLists.MAX_LEDGER_COUNT];
        Arrays.setAll(fetchesByLedger, _ -> new PendingFetch());
        runtime.registerMetric(
                "hexmoor_gateway_outcome_fetches_total", "Outcomes requested from replicas", () -> fetchedCount);
    }

    /**
     * Adds chunk's operations that are overdueNanos late; chunks must come in position order. Successive attempts rotate through the
     * operation's three remembered ledgers, and ask every live copy of one.
     */
    void addChunk(TrackedChunk chunk, long overdueNanos) {
        for (int index = 0; index < chunk.getEntryCount(); index++) {
            if (chunk.getSubmission(index) != null && !isExplainedByBacklog(chunk, index, overdueNanos)) {
                int ledger = chunk.getLedger(index, chunk.fetchCount % TrackedChunk.MAX_LEDGERS);
                addPosition(ledger, chunk.getPosition(index));
            }
        }
    }

    void sendRequests() {
        fetches.forEach((ledger, fetch) -> {
            for (int node : relayViews.findLiveNodes(ledger)) {
                Link link = peerLinks.getLink(node);
                if (link.getQueuedBytes() < MAX_QUEUED_BYTES) {
                    link.send(fetch.message);
                }
            }
            fetch.message.clear();
        });
        fetches.clear();
    }

    private boolean isExplainedByBacklog(TrackedChunk chunk, int index, long overdueNanos) {
        for (int ledgerRank = 0; ledgerRank < TrackedChunk.MAX_LEDGERS; ledgerRank++) {
            if (overdueNanos < relayViews.getBacklogAllowanceNanos(chunk.getLedger(index, ledgerRank))) {
                return true;
            }
        }
        return false;
    }

    private void addPosition(int ledger, long position) {
        PendingFetch fetch = fetchesByLedger[ledger];
        if (fetch.message.isEmpty()) {
            MessageType.FETCH_OUTCOMES
                    .startMessage(fetch.message)
                    .writeVarint(ledger)
                    .writeVarint(ledger)
                    .writeVarint(0);
            fetch.lastPosition = 0;
            fetches.put(ledger, fetch);
        }
        fetch.message.writeVarint(position - fetch.lastPosition);
        fetch.lastPosition = position;
        fetchedCount++;
    }
}
