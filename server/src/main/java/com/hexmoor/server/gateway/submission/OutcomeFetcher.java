package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Asks replicas, in bulk, for the outcomes that no relay has delivered. */
final class OutcomeFetcher {
    /** A replica that leaves this much unread is paused, and is not sent more. */
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    private final RelayViews relayViews;
    private final ReplicaClient replicas;
    private final int maxMessageBytes;

    /** The ascending positions of the next requests, by ledger. */
    private final LongArrayList[] positionsByLedger = new LongArrayList[LedgerLists.MAX_LEDGER_COUNT];

    private final BitSet requestedLedgers = new BitSet();

    /** The requested ledgers with an operation that an earlier fetch has not finished. */
    private final BitSet retriedLedgers = new BitSet();

    private long fetchedCount;

    OutcomeFetcher(NodeRuntime runtime, RelayViews relayViews) {
        this.relayViews = relayViews;
        replicas = new ReplicaClient(runtime, new PeerLinks(runtime), relayViews, MAX_QUEUED_BYTES);
        maxMessageBytes = runtime.getMaxMessageBytes();
        Arrays.setAll(positionsByLedger, _ -> new LongArrayList());
        runtime.registerMetric(
                "hexmoor_gateway_outcome_fetches_total", "Outcomes requested from replicas", () -> fetchedCount);
    }

    /**
     * Adds chunk's operations that are overdueNanos late; chunks must come in position order. Successive attempts rotate through the
     * operation's three remembered ledgers, and ask the two fastest copies of one at first, and then every live copy.
     */
    void addChunk(TrackedChunk chunk, long overdueNanos) {
        for (int index = 0; index < chunk.getEntryCount(); index++) {
            if (chunk.getSubmission(index) != null && !isExplainedByBacklog(chunk, index, overdueNanos)) {
                int ledger = chunk.getLedger(index, chunk.fetchCount % TrackedChunk.MAX_LEDGERS);
                positionsByLedger[ledger].addLong(chunk.getPosition(index));
                requestedLedgers.set(ledger);
                if (chunk.fetchCount > 0) {
                    retriedLedgers.set(ledger);
                }
                fetchedCount++;
            }
        }
    }

    void sendRequests() {
        for (int ledger = requestedLedgers.nextSetBit(0);
                ledger >= 0;
                ledger = requestedLedgers.nextSetBit(ledger + 1)) {
            List<Integer> liveNodes = relayViews.findLiveNodes(ledger);
            List<Integer> sources = retriedLedgers.get(ledger)
                    ? liveNodes
                    : liveNodes.subList(0, Math.min(Quorum.REQUIRED_COUNT, liveNodes.size()));
            for (ByteWriter request :
                    OutcomeRequests.encodeMessages(ledger, ledger, 0, positionsByLedger[ledger], maxMessageBytes)) {
                replicas.sendToAll(sources, request);
            }
            positionsByLedger[ledger].clear();
        }
        requestedLedgers.clear();
        retriedLedgers.clear();
    }

    private boolean isExplainedByBacklog(TrackedChunk chunk, int index, long overdueNanos) {
        for (int ledgerRank = 0; ledgerRank < TrackedChunk.MAX_LEDGERS; ledgerRank++) {
            if (overdueNanos < relayViews.getBacklogAllowanceNanos(chunk.getLedger(index, ledgerRank))) {
                return true;
            }
        }
        return false;
    }
}
