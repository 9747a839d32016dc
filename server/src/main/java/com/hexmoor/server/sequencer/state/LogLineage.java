package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogBranches;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The branches of a log, the oldest first. The first leader after a restart of the sequencers starts one, because the disks
 * may be old copies. Two logs with the same id are equal through a position only if it is in the same branch of both. The branch of a
 * position is unknown if an earlier build wrote it, or if it precedes the last MAX_BRANCH_COUNT branches.
 */
public record LogLineage(List<Branch> branches) {
    public static final LogLineage EMPTY = new LogLineage(List.of());

    static final int MAX_BRANCH_COUNT = 256;

    /** The id of the first branch of a log that an earlier release created. */
    private static final long ROOT_ID = 1;

    /** Has the positions after startPosition, through the startPosition of the next branch. */
    public record Branch(long id, long startPosition) {}

    /** Returns the lineage of a new log. Its random id tells it from a restored cluster's source, and from any other log. */
    public static LogLineage createRoot(long startPosition, RandomGenerator random) {
        return EMPTY.addBranch(startPosition, random);
    }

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

    /** Returns this lineage with a new branch after startPosition, which replaces a last branch without positions. */
    public LogLineage addBranch(long startPosition, RandomGenerator random) {
        List<Branch> extended = Stream.concat(
                        branches.stream().filter(branch -> branch.startPosition < startPosition),
                        Stream.of(new Branch(random.nextLong(ROOT_ID + 1, Long.MAX_VALUE), startPosition)))
                .toList();
        return new LogLineage(extended.subList(Math.max(0, extended.size() - MAX_BRANCH_COUNT), extended.size()));
    }

    LogBranches toLogBranches() {
        return new LogBranches(branches.stream()
                .map(branch -> new LogBranches.Branch(branch.id, branch.startPosition))
                .toList());
    }
}
