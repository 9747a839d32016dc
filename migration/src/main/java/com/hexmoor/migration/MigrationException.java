package com.hexmoor.migration;

/** A migration cannot continue until the operator removes the cause. It keeps its progress. */
public final class MigrationException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    MigrationException(String message) {
        super(message);
    }
}
