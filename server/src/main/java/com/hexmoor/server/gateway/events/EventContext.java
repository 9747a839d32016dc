package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.common.TokenLease;
import com.hexmoor.server.gateway.read.QueryService;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.Consumer;

/**
 * What the feeds and reads of one gateway share.
 *
 * @param budget the bytes of subscriptions, reads and their history, by principal number
 * @param turns the reads that have work, by principal number
 */
record EventContext(
        NodeRuntime runtime,
        SequencerClient sequencer,
        TokenLease lease,
        QueryService queries,
        Timers timers,
        BackgroundQueue chunkQueue,
        FairBudget<Long> budget,
        FairQueue<Long, EventTurn> turns,
        PagePacer pacer,
        EventMetrics metrics) {
    /** A smaller part takes less time on the node thread than its handoff would. */
    private static final int MAX_INLINE_BYTES = 2048;

    /** Passes onChunk the chunk of part, possibly before returning. */
    void buildChunk(int ledger, long afterPosition, Reply.Records part, Consumer<EventChunk> onChunk) {
        if (part.page().getByteCount() <= MAX_INLINE_BYTES) {
            onChunk.accept(new EventChunk(ledger, afterPosition, part));
        } else {
            chunkQueue.compute(() -> new EventChunk(ledger, afterPosition, part), onChunk);
        }
    }
}
