package com.hexmoor.server.ledger.ids;

/** A hash function of the fields of an {@link IdKey}. */
@FunctionalInterface
public interface IdHasher {
    long hashLongs(long space, long high, long low);
}
