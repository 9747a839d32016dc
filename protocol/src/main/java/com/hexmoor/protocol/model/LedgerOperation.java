package com.hexmoor.protocol.model;

import org.jspecify.annotations.Nullable;

/** An operation of the published order. */
public sealed interface LedgerOperation
        permits Transfer, Hold, HoldResolution, AccountOpening, AccountUpdate, LedgerCreation, Duplicate {
    /** Returns the id, or null for a type that has none. */
    default @Nullable TransferId id() {
        return null;
    }
}
