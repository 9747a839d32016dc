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

    private static final long UNKNOWN_ID = 0;

    /** The id of the first branch of a log that an earlier release created. */
    private static final long ROOT_ID = 1;

    private static final long UNKNOWN_TIME = 0;

    /**
     * Has the positions after startPosition, through the startPosition of the next branch.
     *
     * @param firstTimeMillis the time of its first batch, or UNKNOWN_TIME before that batch or from an earlier build
     */
    public record Branch(long id, long startPosition, long firstTimeMillis) {
        Branch(long id, long startPosition) {
            this(id, startPosition, UNKNOWN_TIME);
        }

        public boolean hasFirstTime() {
            return firstTimeMillis != UNKNOWN_TIME;
        }

        /** Returns whether a log with this branch cannot have a record at position with timeMillis. */
        public boolean excludesRecord(long position, long timeMillis) {
            return position > startPosition && timeMillis < firstTimeMillis;
        }

        private Branch withFirstTime(long timeMillis) {
            return new Branch(id, startPosition, timeMillis);
        }
    }

    /** The ids of the branch that has a state's position, and of its writer's last branch, which may have no position yet. */
    public record Tag(long positionBranchId, long writerBranchId) {
        public static final Tag UNKNOWN = new Tag(UNKNOWN_ID, UNKNOWN_ID);
    }

    /** Returns the lineage of a new log. Its random id tells it from a restored cluster's source, and from any other log. */
    public static LogLineage createRoot(long startPosition, RandomGenerator random) {
        return EMPTY.addBranch(startPosition, random);
    }

    /** Returns EMPTY at the end of in, where the data of an earlier build stops. */
    public static LogLineage decode(ByteReader in) {
        List<Branch> branches = Stream.generate(() -> new Branch(in.readLong(), in.readVarint()))
                .limit(in.hasRemaining() ? in.readCount() : 0)
                .toList();
        return new LogLineage(branches.stream()
                .map(branch -> in.hasRemaining() ? branch.withFirstTime(in.readVarint()) : branch)
                .toList());
    }

    /** The times follow all branches, because an earlier build neither writes nor reads them. */
    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(branches.size());
        branches.forEach(branch -> out.writeLong(branch.id).writeVarint(branch.startPosition));
        branches.forEach(branch -> out.writeVarint(branch.firstTimeMillis));
        return out;
    }

    /** Returns this lineage after the batch that follows startPosition, which changes it only if that is a branch's first. */
    public LogLineage addBatch(long startPosition, long timeMillis) {
        if (branches.isEmpty() || branches.getLast().startPosition != startPosition) {
            return this;
        }
        return new LogLineage(branches.stream()
                .map(branch -> branch.startPosition == startPosition ? branch.withFirstTime(timeMillis) : branch)
                .toList());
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

    public Tag createTag(long position) {
        return new Tag(findBranchId(position), findBranchId(Long.MAX_VALUE));
    }

    /** Returns whether the state with tag has another operation at position than this log. */
    public boolean isConflicting(long position, Tag tag) {
        long branchId = findBranchId(position);
        return branchId != UNKNOWN_ID && tag.positionBranchId != UNKNOWN_ID && branchId != tag.positionBranchId;
    }

    /** Returns whether this log has started a branch since the state with position and tag, which is not conflicting. */
    public boolean hasBranchAfter(long position, Tag tag) {
        return branches.stream()
                .anyMatch(branch -> branch.startPosition >= position && branch.id != tag.writerBranchId);
    }

    /** Returns the branches after the last one that any of tags names. */
    public List<Branch> listBranchesAfter(List<Tag> tags) {
        return branches.reversed().stream()
                .takeWhile(branch -> tags.stream()
                        .noneMatch(tag -> tag.writerBranchId == branch.id || tag.positionBranchId == branch.id))
                .toList()
                .reversed();
    }

    /** Returns the position after which the first of the two logs left their last common branch, or Long.MAX_VALUE. */
    public long findForkPosition(LogLineage other) {
        return Math.min(findStartAfterCommonBranches(other), other.findStartAfterCommonBranches(this));
    }

    private long findStartAfterCommonBranches(LogLineage other) {
        return branches.reversed().stream()
                .takeWhile(branch -> other.branches.stream()
                        .noneMatch(common -> common.id == branch.id && common.startPosition == branch.startPosition))
                .mapToLong(Branch::startPosition)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private long findBranchId(long position) {
        return branches.reversed().stream()
                .filter(branch -> branch.startPosition < position)
                .mapToLong(Branch::id)
                .findFirst()
                .orElse(UNKNOWN_ID);
    }
}
