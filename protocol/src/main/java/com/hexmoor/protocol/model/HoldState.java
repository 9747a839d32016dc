package com.hexmoor.protocol.model;

import java.util.Locale;

/** The state of a committed hold. Every state but HELD is final. */
public enum HoldState {
    HELD,
    POSTED,
    VOIDED,
    EXPIRED;

    /** Returns the name used in JSON. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
