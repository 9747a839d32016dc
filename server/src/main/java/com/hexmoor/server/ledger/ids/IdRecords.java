package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The stored operations, which confirm the candidates that hashes propose. Methods are for the node thread. */
public interface IdRecords {
    /** The operation that claimed an id. */
    record Original(long position, long timeMillis, int outcome, boolean hasSameContent) {}

    /** A decided record that was the first use of its id. It is valid only during its visit. */
    interface Claim {
        long getPosition();

        long getTimeMillis();

        int getOutcome();

        long getSpace();

        long getHigh();

        long getLow();

        /** Equals {@link Matcher#hashContent} of the record's payload. */
        long hashContent(SipHash hasher);
    }

    interface Matcher {
        /** Returns the operation at position, compared with payload, or null if it claims another key. */
        @Nullable
        Original matchRecord(long position, IdKey key, byte[] payload);

        /**
         * Visits the claims in (afterPosition, endPosition], which must be archived, and returns the position that it has reached
         * after at most maxCount of them.
         */
        default long visitClaims(long afterPosition, long endPosition, int maxCount, Consumer<Claim> visitor) {
            throw new UnsupportedOperationException("this matcher reads no archived records");
        }

        /** Returns a hash that is equal for payloads with the same content. */
        default long hashContent(SipHash hasher, byte[] payload) {
            return hasher.hashBytes(payload, 0, payload.length);
        }

        /** Returns whether the record at position is in a local file, and so can be matched even after maxPosition. */
        default boolean isOnDisk(long position) {
            return false;
        }
    }

    /** Returns the position after which all records are on local disk. */
    long getLocalPosition();

    /** Returns the position through which records are, or may soon be, only in the archive. */
    default long getDeletionPosition() {
        return getLocalPosition();
    }

    /** Returns the position through which the records equal those of a committed tree. */
    default long getArchivedPosition() {
        return getLocalPosition();
    }

    /** Offers the outcomes of archived first uses by position, or UNDECIDED. Any thread may call findOutcome, which blocks. */
    default void setArchivedOutcomes(LongToIntFunction findOutcome) {}

    boolean isInMemory(long position);

    /** Returns whether the record at position, and every earlier one, has a stored outcome and can no longer change. */
    boolean isSealed(long position);

    /** Returns whether the record at position reads as undecided, even if it is sealed, until this replica has computed its stored outcome. */
    default boolean isBeingRecomputed(long position) {
        return false;
    }

    /** Returns the node thread's matcher, for records that are in memory or not sealed. */
    Matcher getMatcher();

    /** Runs task on queue with a matcher for the records through maxPosition, and then onDone, even if a record's unavailability ended task. */
    void scan(long maxPosition, BackgroundQueue queue, Consumer<Matcher> task, Runnable onDone);
}
