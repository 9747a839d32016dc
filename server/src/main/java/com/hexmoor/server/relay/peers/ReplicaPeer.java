package com.hexmoor.server.relay.peers;

import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.relay.timing.StageTimes;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What a relay knows about one replica over one link. */
public final class ReplicaPeer {
    /** A replica checks its memory limits only between slices. */
    private static final int BACKFILL_SLICE_BYTES = 32 << 10;

    /** Estimates the operation count of a slice, which the relay does not count. */
    private static final int TYPICAL_ITEM_BYTES = 44;

    private static final int MAX_TIMED_SLICES = 64;

    private record SentSlice(long endPosition, int byteCount, long sentNanos) {}

    public final LedgerPeer node;
    public final int ledger;

    /** Names the replica on a leaf's link to its root; never {@link FeedProtocol#NO_SUBJECT}. */
    public final int number;

    /** Whether the replica is a voter whose leaf hears no other voter. */
    public boolean needsRoot;

    // The feed to the replica.
    public long subscriptionNumber;

    /** The slice being built; null without a subscription. */
    public @Nullable Slice slice;

    /** While the feed is behind the relay's head, where it is; otherwise null. */
    public @Nullable LogCursor backfillCursor;

    public boolean accepted;
    public final ResultStream results = new ResultStream();
    public final ByteWriter balanceReads = new ByteWriter();

    // The replica's publication.
    public boolean publishing;

    /** Whether a publication has restarted since publishing was turned on. */
    public boolean hasRestarted;
    /** 0 before the first. */
    private long publicationNumber;
    /** Whether the last number did not follow its predecessor. */
    public boolean hasPublicationGap;

    /** The executed position of the last publication that was applied. */
    public long publishedPosition;

    public final PublicationQueue deferredPublications = new PublicationQueue();

    /** When this replica was last needed as a publisher. */
    public long neededNanos;

    // The replica's reports.
    public @Nullable ReplicaReport report;

    public HeapAllowance allowance = HeapAllowance.UNKNOWN;
    public long reportNanos;
    public long lagAtReportNanos;

    public final ArrayDeque<ReplicaReport.Hash> recentHashes = new ArrayDeque<>();

    /** The monitor's latest estimate. */
    public long lagNanos;

    private final ArrayDeque<SentSlice> unansweredSlices = new ArrayDeque<>(2);

    public ReplicaPeer(LedgerPeer node, int ledger, int number) {
        this.node = node;
        this.ledger = ledger;
        this.number = number;
    }

    /** Returns whether this copy belongs to the computation of zone. A standby or a shadow belongs to none. */
    public boolean isInZone(int zone) {
        return node.config.role() == Role.LEDGER && node.config.zone() == zone;
    }

    public Publication.Origin getOrigin() {
        return new Publication.Origin(node.link.getPeer(), ledger);
    }

    public ByteWriter addSection(int kind) {
        return node.output.addSection(kind, ledger);
    }

    public void addSection(int kind, MessageLite body) {
        SchemaMessages.appendBody(body, addSection(kind));
    }

    /** Returns whether the replica has, or is being sent, the operation at position. */
    public boolean needsResult(long position) {
        if (!accepted) {
            // A publisher that is still catching up has no feed, and may be unable to reach one without its results.
            return publishing && position <= publishedPosition;
        }
        return backfillCursor == null || position <= backfillCursor.position();
    }

    boolean hasOutput() {
        return (slice != null && slice.getByteCount() > 0) || !results.isEmpty() || !balanceReads.isEmpty();
    }

    boolean isBehind(LogCursor head) {
        return slice != null && accepted && slice.getStart().position() < head.position();
    }

    /** Sends the slice before its tick if one more batch could make it exceed a message, or if it is a backfill's piece. */
    public void sendSliceIfLarge(LogCursor head, long nowNanos) {
        if (slice != null
                && (slice.getByteCount() >= node.getMaxSliceBytes()
                        || (backfillCursor != null && slice.getByteCount() >= BACKFILL_SLICE_BYTES))) {
            writeSections(head, nowNanos);
            node.output.flush();
        }
    }

    /** Writes the pending sections. The slice comes first, because the others refer to its positions. */
    public void writeSections(LogCursor head, long nowNanos) {
        SectionWriter out = node.output;
        LogCursor end = backfillCursor == null ? head : backfillCursor;
        if (slice != null && isBehind(end)) {
            if (publishing && slice.getByteCount() > 0 && unansweredSlices.size() < MAX_TIMED_SLICES) {
                unansweredSlices.add(new SentSlice(end.position(), slice.getByteCount(), nowNanos));
            }
            slice.drainTo(end, out.addSection(FeedProtocol.SLICE, ledger, slice.getByteCount()));
        }
        if (!results.isEmpty()) {
            results.splitIntoParts(
                    out.getMaxPayloadBytes(),
                    part -> out.addSection(FeedProtocol.RESULTS, ledger, part.getLength())
                            .writeBytes(part));
            results.clear();
        }
        writeBalanceReads(head.position());
    }

    /** Writes the pending reads, which the replica answers once it has executed position. */
    public void writeBalanceReads(long position) {
        if (!balanceReads.isEmpty()) {
            node.output
                    .addSection(FeedProtocol.READ_BALANCES, ledger, balanceReads.getLength())
                    .writeVarint(position)
                    .writeBytes(balanceReads);
            balanceReads.clear();
        }
    }

    /** Returns the end of the oldest slice that no publication has answered, or Long.MAX_VALUE. */
    public long getOldestUnansweredPosition() {
        return unansweredSlices.isEmpty() ? Long.MAX_VALUE : unansweredSlices.element().endPosition;
    }

    /** Returns the end of the newest slice that a publication at executedPosition answers, or 0. */
    public long recordExecution(long executedPosition, StageTimes stages, long nowNanos) {
        long answeredPosition = 0;
        while (!unansweredSlices.isEmpty() && unansweredSlices.element().endPosition <= executedPosition) {
            SentSlice sent = unansweredSlices.remove();
            stages.onExecuted(nowNanos - sent.sentNanos, Math.ceilDiv(sent.byteCount, TYPICAL_ITEM_BYTES));
            answeredPosition = sent.endPosition;
        }
        return answeredPosition;
    }

    public void setPublicationNumber(long newNumber) {
        hasPublicationGap = publicationNumber != 0 && newNumber != publicationNumber + 1;
        publicationNumber = newNumber;
    }

    public void resetPublication(boolean isPublishing) {
        publishing = isPublishing;
        hasRestarted = false;
        publishedPosition = 0;
        deferredPublications.trimTo(0);
        unansweredSlices.clear();
    }
}
