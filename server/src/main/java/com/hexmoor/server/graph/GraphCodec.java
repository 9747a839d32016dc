package com.hexmoor.server.graph;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import java.util.function.LongFunction;

/** Stores a replica's undecided operations in a checkpoint, in a form that any worker count can restore. */
public final class GraphCodec {
    private GraphCodec() {}

    /** Encodes a drained graph. */
    public static void encode(DependencyGraph graph, ByteWriter out) {
        out.writeVarint(graph.getUndecidedCount());
        for (Decision decision = graph.getOldest(); decision != null; decision = decision.newer) {
            out.writeVarint(decision.position).writeVarint(decision.location);
            out.writeVarint(decision.originalPosition).writeVarint(decision.originalTimeMillis);
            out.writeLong(decision.pendingLow).writeLong(decision.pendingHigh).writeInt(decision.failure);
            out.writeVarint(decision.ownReads.getLength()).writeBytes(decision.ownReads);
            out.writeVarint(decision.participantCount);
            for (int index = 0; index < decision.participantCount; index++) {
                out.writeVarint(decision.participants[index]);
            }
        }
        for (QueuePool pool : graph.pools) {
            pool.visitQueues(queue -> encodeQueue(queue, out.writeBoolean(true)));
        }
        out.writeBoolean(false);
    }

    /** Restores into an empty graph; createQueue gives an account a queue whose balance is 0. */
    public static void decode(ByteReader in, DependencyGraph graph, LongFunction<AccountQueue> createQueue) {
        var participants = new int[Operation.MAX_PARTICIPANTS];
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            Decision decision = graph.createDecision(in.readVarint());
            decision.location = in.readVarint();
            decision.originalPosition = in.readVarint();
            decision.originalTimeMillis = in.readVarint();
            decision.pendingLow = in.readLong();
            decision.pendingHigh = in.readLong();
            decision.failure = in.readInt();
            byte[] ownReads = in.readSizedBytes();
            decision.ownReads.writeBytes(ownReads, 0, ownReads.length);
            int participantCount = in.readCount();
            for (int index = 0; index < participantCount; index++) {
                participants[index] = in.readVarintAsInt();
            }
            decision.setParticipants(participants, participantCount);
        }
        while (in.readBoolean()) {
            decodeQueue(in, createQueue.apply(in.readVarint()), graph);
        }
    }

    private static void encodeQueue(AccountQueue queue, ByteWriter out) {
        out.writeVarint(queue.account);
        long delta = 0;
        for (Entry entry = queue.head; entry != null; entry = entry.next) {
            delta += entry.delta;
            if (entry.decision != null) {
                out.writeVarint(entry.decision.position).writeSignedVarint(delta);
                out.writeSignedVarint(entry.amount).writeByte(entry.rank).writeByte(entry.code);
                out.writeSignedVarint(entry.minimum).writeSignedVarint(entry.maximum);
                out.writeBoolean(entry.closes).writeVarint(entry.closes ? entry.overdraftLimit : 0);
                delta = 0;
            }
        }
        out.writeVarint(0).writeSignedVarint(delta + queue.tailDelta);
    }

    private static void decodeQueue(ByteReader in, AccountQueue queue, DependencyGraph graph) {
        while (true) {
            long position = in.readVarint();
            queue.addCommitted(in.readSignedVarint());
            if (position == 0) {
                queue.pool.markDirty(queue);
                return;
            }
            Entry entry = queue.append(
                    in.readSignedVarint(),
                    in.readByte(),
                    in.readByte(),
                    in.readSignedVarint(),
                    in.readSignedVarint(),
                    in.readBoolean());
            entry.overdraftLimit = in.readVarint();
            graph.attach(requireNonNull(graph.findDecision(position)), entry);
        }
    }
}
