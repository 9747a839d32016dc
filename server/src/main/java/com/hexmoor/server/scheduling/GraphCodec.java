package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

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
        encodeDecisions(graph, graph.listResidentPositions(), out);
        encodeAccounts(graph, null, out);
    }

    /** Like {@link #encode}, for the consecutive operations at positions and their accounts. */
    static void encodeOperations(DependencyGraph graph, long[] positions, ByteWriter out) {
        encodeDecisions(graph, positions, out);
        encodeAccounts(graph, position -> position >= positions[0] && position <= positions[positions.length - 1], out);
    }

    private static void encodeDecisions(DependencyGraph graph, long[] positions, ByteWriter out) {
        var ownReads = new ByteWriter();
        out.writeVarint(positions.length);
        for (long position : positions) {
            Decision decision = requireNonNull(graph.findDecision(position));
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
    }

    /** Restores into an empty graph; createQueue gives an account a queue whose balance is 0. */
    public static void decode(ByteReader in, DependencyGraph graph, LongFunction<AccountQueue> createQueue) {
        decode(in, graph, createQueue, () -> 0);
    }

    /** getReservedIncrease gives what to add to the stored reserved amounts of the account whose queue was created last. */
    static void decode(
            ByteReader in,
            DependencyGraph graph,
            LongFunction<AccountQueue> createQueue,
            LongSupplier getReservedIncrease) {
        // An operation's unordered legs must be added right after it, so the queues are decoded first.
        var decisions = new ByteReader().wrap(in.getArray(), in.getOffset(), in.getRemaining());
        long[] positions =
                decodePositions(in).stream().mapToLong(Long::longValue).sorted().toArray();
        var checksByOperation = new LegLists(positions.length, 0);
        while (in.readBoolean()) {
            decodeQueue(
                    in,
                    createQueue.apply(in.readVarint()),
                    getReservedIncrease.getAsLong(),
                    positions,
                    checksByOperation);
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
        var positions = new LongHashSet();
        visitDecisions(in, decision -> positions.add(decision.position));
        return positions;
    }

    /** Passes visitor each encoded operation without its entries, in one reused object. */
    static void visitDecisions(ByteReader in, Consumer<Decision> visitor) {
        var participants = new int[Operation.MAX_PARTICIPANTS];
        var decision = new Decision(0);
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            decision.reset(in.readVarint());
            decodeDecision(in, decision, participants);
            visitor.accept(decision);
        }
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

    /** With isSelected, it encodes only the entries at those positions, and omits the accounts that have none. */
    private static void encodeAccounts(DependencyGraph graph, @Nullable LongPredicate isSelected, ByteWriter out) {
        PendingSums sums = requireNonNull(graph.pool.sums);
        OperationLog log = graph.log;
        var legsByTag = new LegLists(sums.getTagLimit(), log.getLiveCheckCount());
        for (int index = log.findOldest(); index != NONE; index = log.findNewer(index)) {
            for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
                if (log.getHandle(check) < 0 && (isSelected == null || isSelected.test(log.getPosition(index)))) {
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
        IntStream.concat(sums.streamTags(false), sums.streamTags(true)).forEach(tag -> {
            int accountOffset = out.getLength();
            int entriesOffset =
                    out.writeBoolean(true).writeVarint(sums.getAccount(tag)).getLength();
            legsByTag.visitLegs(tag, encodeLeg);
            AccountQueue queue = sums.findQueue(tag);
            long lastDelta = queue == null ? sums.getDecidedBalance(tag) : encodeEntries(queue, isSelected, out);
            if (isSelected != null && out.getLength() == entriesOffset) {
                out.truncate(accountOffset);
            } else {
                out.writeVarint(0).writeSignedVarint(lastDelta);
            }
        });
        out.writeBoolean(false);
    }

    /** Returns the committed amounts after the last entry that it has encoded. */
    private static long encodeEntries(AccountQueue queue, @Nullable LongPredicate isSelected, ByteWriter out) {
        long delta = 0;
        for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
            delta += entry.delta;
            if (!entry.isBalanceRead && (isSelected == null || isSelected.test(entry.position))) {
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
        return delta + queue.sentinel.delta;
    }

    private static void decodeQueue(
            ByteReader in, AccountQueue queue, long reservedIncrease, long[] positions, LegLists checksByOperation) {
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
                bounds.addCommitted(entry.lowestReservedAmount + reservedIncrease - bounds.getLow());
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
        if (queue.isEmpty() && !queue.dirty) {
            queue.pool.owner.onEmpty(queue);
        } else {
            queue.pool.markDirty(queue);
        }
    }
}
