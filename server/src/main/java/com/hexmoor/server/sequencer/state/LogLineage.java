package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogBranches;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The branches of a log, the oldest first. The first leader after a restart of the sequencers starts one, because the disks
 * may be old copies. Two logs with the same id are equal through a position only if it is in the same branch of both. No branch
 * with positions is ever dropped, and a restore inherits them, so a history mark of any age can be checked. The first branch also stands
 * for the positions before its start, whose branches an earlier release did not record.
 */
public record LogLineage(List<Branch> branches) {
    public static final LogLineage EMPTY = new LogLineage(List.of());

    /** The id of the first branch of a log that an earlier release created. */
    private static final long ROOT_ID = 1;

    /** Has the positions after startPosition, through the startPosition of the next branch. */
    public record Branch(long id, long startPosition) {}

    /** Returns EMPTY at the end of in, where the data of an earlier build stops. An unused varint for each branch follows the branches. */
    public static LogLineage decode(ByteReader in) {
        List<Branch> branches = Stream.generate(() -> new Branch(in.readLong(), in.readVarint()))
                .limit(in.hasRemaining() ? in.readCount() : 0)
                .toList();
        for (int index = 0; index < branches.size() && in.hasRemaining(); index++) {
            in.readVarint();
        }
        return new LogLineage(branches);
    }

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(branches.size());
        branches.forEach(branch -> out.writeLong(branch.id).writeVarint(branch.startPosition));

        branches.forEach(_ -> out.writeVarint(0));
        return out;
    }

    /** Returns this lineage through startPosition, followed by a new branch. Its random id tells this log from any other. */
    public LogLineage addBranch(long startPosition, RandomGenerator random) {
        return new LogLineage(Stream.concat(
                        branches.stream()
                                .filter(branch -> startPosition
                                        > (branch.equals(branches.getFirst()) ? 0 : branch.startPosition)),
                        Stream.of(new Branch(random.nextLong(ROOT_ID + 1, Long.MAX_VALUE), startPosition)))
                .toList());
    }

    LogBranches toLogBranches() {
        return new LogBranches(branches.stream()
                .map(branch -> new LogBranches.Branch(branch.id, branch.startPosition))
                .toList());
    }
}
