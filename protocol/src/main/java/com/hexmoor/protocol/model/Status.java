package com.hexmoor.protocol.model;

import java.util.Locale;

/** The class of a {@link Result}. */
public enum Status {
    /** Final: every leg was applied. */
    COMMITTED,
    /** Final: no leg was applied. */
    REJECTED,
    /** The submission was certainly never sequenced. */
    REFUSED,
    /** The operation may still commit. Retry with the same id. */
    UNKNOWN;

    private final String externalName = name().toLowerCase(Locale.ROOT);

    public boolean isFinal() {
        return this == COMMITTED || this == REJECTED;
    }

    /** Returns the name used in JSON. */
    @Override
    public String toString() {
        return externalName;
    }
}
