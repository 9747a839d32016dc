package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.agrona.collections.LongHashSet;

/** Stores a replica's undecided operations in a checkpoint. An unordered leg is stored as a settled entry at the head of
 * its account's queue, but takes no entry or queue in memory, neither during encoding nor after decoding. */
public final class GraphCodec {
    // The flags of an entry.
    static final int IS_UPDATE = 1;
    static final int HAS_RESERVED_BOUNDS = 2;
    static final int HAS_HOLD_CHANGE = 4;

    private GraphCodec() {}

    /** Encodes a drained graph. */
    public static void encode(DependencyGraph graph, ByteWriter out) {
        var ownReads = new ByteWriter();
        out.writeVarint(graph.getUndecidedCount());
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            out.writeVarint(decision.position).writeSignedVarint(decision.pendingIdRank);
            out.writeBoolean(decision.opensAccount).writeVarint(decision.knownOutcome);
            // No sibling certifies the other ledgers' passed checks, so a replica that loads this fetches them again.
            out.writeInt(decision.failure);
            decision.writeOwnReads(ownReads.clear());
            out.writeVarint(ownReads.getLength()).writeBytes(ownReads);
            out.writeVarint(decision.getParticipantCount());
            for (int index = 0; index < decision.getParticipantCount(); index++) {
                out.writeVarint(decision.getParticipant(index));
            }
        }
        encodeAccounts(graph, out);
        out.writeBoolean(false);
    }

    /** Restores into an empty graph; createQueue gives an account a queue whose balance is 0. */
    public static void decode(ByteReader in, DependencyGraph graph, LongFunction<AccountQueue> createQueue) {
        // An operation's unordered legs must be added right after it, so the queues are decoded first.
        var decisions = new ByteReader().wrap(in.getArray(), in.getOffset(), in.getRemaining());
        long[] positions =
                decodePositions(in).stream().mapToLong(Long::longValue).sorted().toArray();
        var checksByOperation = new LegLists(positions.length, 0);
        while (in.readBoolean()) {
            decodeQueue(in, createQueue.apply(in.readVarint()), positions, checksByOperation);
        }
        var participants = new int[Operation.MAX_PARTICIPANTS];
        for (int remaining = decisions.readCount(); remaining > 0; remaining--) {
            Decision decision = graph.createDecision(decisions.readVarint());
            decodeDecision(decisions, decision, participants);
            checksByOperation.visitLegs(
                    Arrays.binarySearch(positions, decision.position),
                    (handle, rank, amount) -> graph.attachCheck(decision, rank, handle, amount));
        }
    }

    /** Returns the positions of the encoded operations, without restoring them. */
    public static LongHashSet decodePositions(ByteReader in) {
        var participants = new int[Operation.MAX_PARTICIPANTS];
        var positions = new LongHashSet();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            positions.add(in.readVarint());
            decodeDecision(in, new Decision(0), participants);
        }
        return positions;
    }

    static void decodeDecision(ByteReader in, Decision decision, int[] participants) {
        decision.pendingIdRank = (byte) in.readSignedVarint();
        decision.opensAccount = in.readBoolean();
        decision.knownOutcome = in.readVarintAsInt();
        decision.addFailure(in.readInt());
        for (ByteReader ownReads = in.readSection(); ownReads.hasRemaining(); ) {
            decision.addOwnRead(ownReads.readByte(), ownReads.readSignedVarint());
        }
        int participantCount = in.readCount();
        for (int index = 0; index < participantCount; index++) {
            participants[index] = in.readVarintAsInt();
        }
        decision.setParticipants(participants, participantCount);
    }

    private static void encodeAccounts(DependencyGraph graph, ByteWriter out) {
        PendingSums sums = requireNonNull(graph.pool.sums);
        OperationLog log = graph.log;
        var legsByTag = new LegLists(sums.getTagLimit(), log.getLiveCheckCount());
        for (int index = log.findOldest(); index != NONE; index = log.findNewer(index)) {
            for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
                if (log.getHandle(check) < 0) {
                    legsByTag.addLeg(~log.getHandle(check), index, log.getRank(check), log.getAmount(check));
                }
            }
        }
        LegLists.Visitor encodeLeg = (index, rank, amount) -> {
            out.writeVarint(log.getPosition(index)).writeSignedVarint(0);
            out.writeSignedVarint(amount).writeByte(rank).writeByte(Entry.SETTLED);
            // Zeros stand for the interval, because no release reads the interval of a settled check.
            out.writeSignedVarint(0).writeSignedVarint(0).writeBoolean(false);
        };
        sums.streamTags(false).forEach(tag -> {
            out.writeBoolean(true).writeVarint(sums.getAccount(tag));
            legsByTag.visitLegs(tag, encodeLeg);
            out.writeVarint(0).writeSignedVarint(sums.getDecidedBalance(tag));
        });
        sums.streamTags(true).forEach(tag -> {
            out.writeBoolean(true).writeVarint(sums.getAccount(tag));
            legsByTag.visitLegs(tag, encodeLeg);
            encodeEntries(requireNonNull(sums.findQueue(tag)), out);
        });
    }

    private static void encodeEntries(AccountQueue queue, ByteWriter out) {
        long delta = 0;
        for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
            delta += entry.delta;
            if (!entry.isBalanceRead) {
                out.writeVarint(entry.position).writeSignedVarint(delta);
                out.writeSignedVarint(entry.amount).writeVarint(entry.rank).writeByte(entry.getCode());
                out.writeSignedVarint(entry.getMinimum()).writeSignedVarint(entry.getMaximum());
                out.writeByte((entry.isUpdate ? IS_UPDATE : 0)
                        | (entry.reservedBounds != null ? HAS_RESERVED_BOUNDS : 0)
                        | (entry.holdChange != null ? HAS_HOLD_CHANGE : 0));
                if (entry.isUpdate) {
                    out.writeSignedVarint(entry.getDetail().overdraftLimit).writeSignedVarint(entry.getDetail().state);
                }
                if (entry.reservedBounds != null) {
                    out.writeSignedVarint(entry.reservedBounds.getLow()).writeVarint(entry.reservedBounds.addedAmount);
                }
                if (entry.holdChange != null) {
                    entry.holdChange.encode(out);
                }
                delta = 0;
            }
        }
        out.writeVarint(0).writeSignedVarint(delta + queue.sentinel.delta);
    }

    private static void decodeQueue(ByteReader in, AccountQueue queue, long[] positions, LegLists checksByOperation) {
        var entry = new StoredEntry();
        while (entry.readNext(in)) {
            queue.addCommitted(entry.delta);
            int handle;
            if (entry.isUpdate) {
                handle = queue.appendUpdate(
                        entry.position, entry.code, entry.minimum, entry.maximum, entry.overdraftLimit, entry.state);
            } else if (entry.code == Entry.SETTLED && entry.holdChange == null) {
                handle = requireNonNull(queue.pool.sums)
                        .addPassedLeg(queue.tag, 0, entry.position, entry.rank, entry.amount);
            } else {
                handle = queue.append(
                        entry.position, entry.amount, entry.rank, entry.code, entry.minimum, entry.maximum);
            }
            if (entry.hasReservedBounds) {
                var bounds = new ReservedBounds(queue, 0, entry.addedReservedAmount);
                bounds.addCommitted(entry.lowestReservedAmount - bounds.getLow());
                queue.addReservedBounds(bounds);
            }
            if (entry.holdChange != null) {
                queue.addHoldChange(entry.holdChange);
            }
            checksByOperation.addLeg(
                    Arrays.binarySearch(positions, entry.position),
                    handle,
                    Rank.getSharedRank(entry.rank),
                    entry.amount);
        }
        queue.addCommitted(entry.delta);
        if (queue.isEmpty()) {
            queue.pool.owner.onEmpty(queue);
        } else {
            queue.pool.markDirty(queue);
        }
    }
}
