package com.hexmoor.server.ledger.ids;

import org.jspecify.annotations.Nullable;

/** Receives the progress of one lookup on the node thread. {@link #onResult} or {@link #onUnavailable} ends it. */
public interface IdLookup {
    /** The lookup needs the archive. If hasCandidate, the id is almost certainly in use, and only its record is missing. */
    default void onArchiveNeeded(boolean hasCandidate) {}

    /** The id is almost certainly in use, and its record waits for the local disk. */
    default void onRecordNeeded() {}

    /** Whether nobody waits for the result any more, so that the lookup may end as unavailable. */
    default boolean isCancelled() {
        return false;
    }

    /** Whether the lookup ends as unavailable instead of reading a record that is not in memory. */
    default boolean skipsRecord() {
        return false;
    }

    /** original is null if the id is unused. */
    void onResult(IdRecords.@Nullable Original original);

    /** isBusy means that only the limit on local lookups has prevented it. */
    void onUnavailable(boolean isBusy);
}
