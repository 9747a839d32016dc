package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.graph.AccountQueue;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ReplicaReport;
import com.hexmoor.server.wire.ResultStream;
import com.hexmoor.server.wire.Slice;
import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** What a relay knows about one replica over one link. */
final class ReplicaPeer {
    /** Results from a replica that has executed through position, which the relay may not have reached. */
    record Publication(long position, boolean restarts, ByteReader results) {}

    final LedgerPeer node;
    final int ledger;

    // The feed to the replica.
    long subscriptionNumber;

    /** The slice being built; null without a subscription. */
    @Nullable
    Slice slice;

    /** While the feed is behind the relay's head, where it is; otherwise null. */
    @Nullable
    LogCursor backfillCursor;

    boolean accepted;

    final ResultStream results = new ResultStream();
    final ByteWriter balanceReads = new ByteWriter();

    // The replica's publication.
    boolean publishing;

    /** Whether chains are intact: a publication has restarted them since publishing was turned on. */
    boolean synchronizedChains;

    final Long2ObjectHashMap<AccountQueue> chains = new Long2ObjectHashMap<>();
    final ArrayDeque<Publication> heldPublications = new ArrayDeque<>();
    long heldBytes;

    /** When this replica was last needed as a second publisher. */
    long neededNanos;

    // The replica's reports.
    @Nullable
    ReplicaReport report;

    long reportNanos;
    long lagAtReportNanos;
    final ArrayDeque<ReplicaReport.Hash> recentHashes = new ArrayDeque<>();

    /** The monitor's latest estimate. */
    long lagNanos;

    ReplicaPeer(LedgerPeer node, int ledger) {
        this.node = node;
        this.ledger = ledger;
    }

    ByteWriter addSection(int kind) {
        return node.sections.writeByte(kind).writeVarint(ledger);
    }

    boolean hasOutput() {
        return (slice != null && slice.getByteCount() > 0) || !results.isEmpty() || !balanceReads.isEmpty();
    }

    boolean isBehind(LogCursor head) {
        return slice != null && accepted && slice.getStart().position() < head.position();
    }

    /** Writes the pending sections. The slice comes first, because the others refer to its positions. */
    void drainTo(LogCursor head, ByteWriter out) {
        LogCursor end = backfillCursor == null ? head : backfillCursor;
        if (slice != null && isBehind(end)) {
            slice.drainTo(end, out.writeByte(FeedProtocol.SLICE).writeVarint(ledger));
        }
        if (!results.isEmpty()) {
            results.drainTo(
                    out.writeByte(FeedProtocol.RESULTS).writeVarint(ledger).writeVarint(results.getByteCount()));
        }
        if (!balanceReads.isEmpty()) {
            out.writeByte(FeedProtocol.READ_BALANCES).writeVarint(ledger).writeVarint(head.position());
            out.writeVarint(balanceReads.getLength()).writeBytes(balanceReads);
            balanceReads.clear();
        }
    }
}
