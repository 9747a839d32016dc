package com.hexmoor.server.graph;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import java.util.function.LongFunction;
import org.agrona.collections.LongHashSet;

/** Stores a replica's undecided operations in a checkpoint. */
public final class GraphCodec {
    private GraphCodec() {}

    /** Encodes a drained graph. */
    public static void encode(DependencyGraph graph, ByteWriter out) {
        graph.orderLegs(handle -> true);
        var ownReads = new ByteWriter();
        out.writeVarint(graph.getUndecidedCount());
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            out.writeVarint(decision.position).writeSignedVarint(decision.pendingIdRank);
            out.writeBoolean(decision.opensAccount).writeVarint(decision.knownOutcome);
            out.writeLong(decision.pendingLow).writeLong(decision.pendingHigh).writeInt(decision.failure);
            decision.writeOwnReads(ownReads.clear());
            out.writeVarint(ownReads.getLength()).writeBytes(ownReads);
            out.writeVarint(decision.getParticipantCount());
            for (int index = 0; index < decision.getParticipantCount(); index++) {
                out.writeVarint(decision.getParticipant(index));
            }
        }
        graph.pool.visitQueues(queue -> encodeQueue(queue, out.writeBoolean(true)));
        out.writeBoolean(false);
    }

    /** Restores into an empty graph; createQueue gives an account a queue whose balance is 0. */
    public static void decode(ByteReader in, DependencyGraph graph, LongFunction<AccountQueue> createQueue) {
        var participants = new int[Operation.MAX_PARTICIPANTS];
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            decodeDecision(in, graph.createDecision(in.readVarint()), participants);
        }
        while (in.readBoolean()) {
            decodeQueue(in, createQueue.apply(in.readVarint()), graph);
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

    private static void decodeDecision(ByteReader in, Decision decision, int[] participants) {
        decision.pendingIdRank = (byte) in.readSignedVarint();
        decision.opensAccount = in.readBoolean();
        decision.knownOutcome = (short) in.readVarint();
        decision.pendingLow = in.readLong();
        decision.pendingHigh = in.readLong();
        decision.failure = in.readInt();
        for (ByteReader ownReads = in.readSection(); ownReads.hasRemaining(); ) {
            decision.addOwnRead(ownReads.readByte(), ownReads.readSignedVarint());
        }
        int participantCount = in.readCount();
        for (int index = 0; index < participantCount; index++) {
            participants[index] = in.readVarintAsInt();
        }
        decision.setParticipants(participants, participantCount);
    }

    private static void encodeQueue(AccountQueue queue, ByteWriter out) {
        out.writeVarint(queue.account);
        long delta = 0;
        for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
            delta += entry.delta;
            if (!entry.isBalanceRead) {
                out.writeVarint(entry.position).writeSignedVarint(delta);
                out.writeSignedVarint(entry.amount).writeByte(entry.rank).writeByte(entry.code);
                out.writeSignedVarint(entry.getMinimum()).writeSignedVarint(entry.getMaximum());
                out.writeBoolean(entry.isUpdate);
                if (entry.isUpdate) {
                    out.writeSignedVarint(entry.getDetail().overdraftLimit).writeSignedVarint(entry.getDetail().state);
                }
                delta = 0;
            }
        }
        out.writeVarint(0).writeSignedVarint(delta + queue.sentinel.delta);
    }

    private static void decodeQueue(ByteReader in, AccountQueue queue, DependencyGraph graph) {
        while (true) {
            long position = in.readVarint();
            queue.addCommitted(in.readSignedVarint());
            if (position == 0) {
                queue.pool.markDirty(queue);
                return;
            }
            long amount = in.readSignedVarint();
            int rank = in.readByte();
            int code = in.readByte();
            long minimum = in.readSignedVarint();
            long maximum = in.readSignedVarint();
            boolean isUpdate = in.readBoolean();
            graph.attach(
                    requireNonNull(graph.findDecision(position)),
                    isUpdate
                            ? queue.appendUpdate(position, code, minimum, maximum, in.readSignedVarint(), (int)
                                    in.readSignedVarint())
                            : queue.append(position, amount, rank, code, minimum, maximum));
        }
    }
}
