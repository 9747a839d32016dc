package com.hexmoor.server.backup;

/** A ledger's archived records after lastPosition are missing or damaged, so a restore must end there. */
final class LostHistoryException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final int ledger;
    final long lastPosition;

    LostHistoryException(LedgerSource source, long lastPosition, RuntimeException cause) {
        super("the history of ledger %s is unreadable after position %d: %s"
                .formatted(source.getCode(), lastPosition, cause.getMessage()));
        ledger = source.ledger();
        this.lastPosition = lastPosition;
    }
}
