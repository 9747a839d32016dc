package com.hexmoor.server.ledger.history;

/**
 * What {@link History#findOutcomes} reports beside the outcomes.
 *
 * @param archivedRepeats the positions of the repeats whose originals are only archived, for {@link History#resolveArchivedRepeats}
 * @param blockCount the blocks that it has read for the requested positions
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record OutcomeLookup(long[] archivedRepeats, int blockCount) {}
