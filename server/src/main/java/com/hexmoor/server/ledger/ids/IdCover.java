package com.hexmoor.server.ledger.ids;

/**
 * The ids that a ledger claimed through position.
 *
 * @param intervals contain all of them
 * @param orderedIntervals contain the ordered ones, which have no {@link ClaimDigest}
 */
public record IdCover(IdIntervals intervals, IdIntervals orderedIntervals, long position) {

    public static final IdCover EMPTY = new IdCover(IdIntervals.EMPTY, IdIntervals.EMPTY, 0);
}
