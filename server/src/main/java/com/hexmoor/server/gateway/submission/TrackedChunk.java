package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.gateway.admission.UnreportedUsage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered operations of one chunk, in parallel arrays. An entry's index is its offset in the chunk until {@link
 * #compactEntries} drops the answered ones, so an operation that waits long keeps only its own entry in memory.
 */
final class TrackedChunk {
    static final long NOT_PLACED = 0;

    /** How many of an operation's ledgers are remembered as sources of its outcome. */
    static final int MAX_LEDGERS = 3;

    private static final int FIELD_BITS = 16;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

    final long sequenceNumber;
    int operationCount;

    /** No entry expires before this. */
    long earliestDeadlineNanos;

    /** When the chunk was appended or, once it is placed, when it was placed. */
    long stageStartNanos;

    long firstPosition = NOT_PLACED;
    long timeMillis;
    long firstFetchNanos;
    long nextFetchNanos = Long.MAX_VALUE;
    int fetchCount;

    /** Released with the last outcome. It is empty once an operation has been answered without one, and so may still wait. */
    List<UnreportedUsage.ChunkUnits> heapCharges = List.of();

    /** Null where the operation has been answered. */
    private @Nullable Submission[] submissions;

    /** Four 16-bit fields: the operation's index in its frame, then its ledgers, repeated if there are fewer. */
    private long[] details;

    /** Each entry's offset in the chunk, ascending; null until compaction. */
    private int @Nullable [] offsets;

    private int unansweredCount;
    private @Nullable ChunkIndex chunkIndex;
    private @Nullable OutcomeVotes votes;

    private TrackedChunk(long sequenceNumber, @Nullable Submission[] submissions, long[] details, long deadlineNanos) {
        this.sequenceNumber = sequenceNumber;
        this.submissions = submissions;
        this.details = details;
        earliestDeadlineNanos = deadlineNanos;
        operationCount = details.length;
        unansweredCount = details.length;
    }

    boolean isAnswered() {
        return unansweredCount == 0;
    }

    boolean containsPosition(long position) {
        return position >= firstPosition && position - firstPosition < operationCount;
    }

    int getEntryCount() {
        return details.length;
    }

    /** Returns the index of the unanswered entry at position, which the chunk contains, or a negative number. */
    int findEntry(long position) {
        int offset = (int) (position - firstPosition);
        int index = offsets == null ? offset : Arrays.binarySearch(offsets, offset);
        return index >= 0 && submissions[index] != null ? index : -1;
    }

    @Nullable
    Submission getSubmission(int index) {
        return submissions[index];
    }

    /** The chunk must be placed, because its entries may change until then. */
    ChunkIndex getIndex() {
        if (chunkIndex == null) {
            chunkIndex = new ChunkIndex(this);
        }
        return chunkIndex;
    }

    /** The chunk must be placed, because its entries may change until then. */
    OutcomeVotes getVotes() {
        if (votes == null) {
            votes = new OutcomeVotes(details.length);
        }
        return votes;
    }

    int getItemIndex(int index) {
        return (int) details[index] & FIELD_MASK;
    }

    int getLedger(int index, int ledgerRank) {
        return (int) (details[index] >>> (FIELD_BITS * (1 + ledgerRank))) & FIELD_MASK;
    }

    long getPosition(int index) {
        return firstPosition + getOffset(index);
    }

    /** Marks an unanswered entry as answered, and returns its submission. */
    Submission removeEntry(int index) {
        Submission submission = Objects.requireNonNull(submissions[index]);
        submissions[index] = null;
        unansweredCount--;
        return submission;
    }

    /** Removes answered operations from an unplaced chunk, so that the later ones take their offsets. */
    void removeOperations(BitSet removedOffsets) {
        operationCount = 0;
        for (int index = removedOffsets.nextClearBit(0);
                index < details.length;
                index = removedOffsets.nextClearBit(index + 1)) {
            submissions[operationCount] = submissions[index];
            details[operationCount++] = details[index];
        }
        submissions = Arrays.copyOf(submissions, operationCount);
        details = Arrays.copyOf(details, operationCount);
    }

    /** Drops the answered entries if they are the majority. Indexes change. */
    void compactEntries() {
        if (unansweredCount * 2 >= details.length) {
            return;
        }
        @Nullable Submission[] keptSubmissions = new Submission[unansweredCount];
        var keptDetails = new long[unansweredCount];
        var keptOffsets = new int[unansweredCount];
        var keptVotes = new OutcomeVotes(unansweredCount);
        int keptCount = 0;
        for (int index = 0; index < details.length; index++) {
            if (submissions[index] != null) {
                keptSubmissions[keptCount] = submissions[index];
                keptDetails[keptCount] = details[index];
                getVotes().copyEntry(index, keptVotes, keptCount);
                keptOffsets[keptCount++] = getOffset(index);
            }
        }
        submissions = keptSubmissions;
        details = keptDetails;
        offsets = keptOffsets;
        votes = keptVotes;
        chunkIndex = null;
    }

    private int getOffset(int index) {
        return offsets == null ? index : offsets[index];
    }

    /** Collects the entries of the chunk that is being filled. It is reusable. */
    static final class Builder {
        private @Nullable Submission[] submissions = new Submission[16];
        private long[] details = new long[16];
        private int operationCount;
        private long earliestDeadlineNanos = Long.MAX_VALUE;

        void addOperation(Submission submission, int itemIndex, Operation operation) {
            if (operationCount == details.length) {
                submissions = Arrays.copyOf(submissions, operationCount * 2);
                details = Arrays.copyOf(details, operationCount * 2);
            }
            int[] ledgers = operation.participants;
            int last = operation.participantCount - 1;
            submissions[operationCount] = submission;
            details[operationCount++] = itemIndex
                    | (long) ledgers[0] << FIELD_BITS
                    | (long) ledgers[last] << (2 * FIELD_BITS)
                    | (long) ledgers[last / 2] << (3 * FIELD_BITS);
            earliestDeadlineNanos = Math.min(earliestDeadlineNanos, submission.getDeadlineNanos());
        }

        TrackedChunk buildChunk(long sequenceNumber) {
            var chunk = new TrackedChunk(
                    sequenceNumber,
                    Arrays.copyOf(submissions, operationCount),
                    Arrays.copyOf(details, operationCount),
                    earliestDeadlineNanos);
            Arrays.fill(submissions, 0, operationCount, null);
            operationCount = 0;
            earliestDeadlineNanos = Long.MAX_VALUE;
            return chunk;
        }
    }
}
