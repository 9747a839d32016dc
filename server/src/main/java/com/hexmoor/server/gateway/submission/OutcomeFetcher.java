package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Arrays;
import java.util.BitSet;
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
     * operation's three remembered ledgers, and ask every live copy of one.
     */
    void addChunk(TrackedChunk chunk, long overdueNanos) {
        for (int index = 0; index < chunk.getEntryCount(); index++) {
            if (chunk.getSubmission(index) != null && !isExplainedByBacklog(chunk, index, overdueNanos)) {
                int ledger = chunk.getLedger(index, chunk.fetchCount % TrackedChunk.MAX_LEDGERS);
                positionsByLedger[ledger].addLong(chunk.getPosition(index));
                requestedLedgers.set(ledger);
                fetchedCount++;
            }
        }
    }

    void sendRequests() {
        for (int ledger = requestedLedgers.nextSetBit(0);
                ledger >= 0;
                ledger = requestedLedgers.nextSetBit(ledger + 1)) {
            for (ByteWriter request :
                    OutcomeRequests.encodeMessages(ledger, ledger, 0, positionsByLedger[ledger], maxMessageBytes)) {
                replicas.sendToAll(relayViews.findLiveNodes(ledger), request);
            }
            positionsByLedger[ledger].clear();
        }
        requestedLedgers.clear();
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
