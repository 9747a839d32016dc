package com.hexmoor.server.backup;

/** A ledger's archived records after lastPosition are missing or damaged, so a restore must end there. */
public final class LostHistoryException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final String ledgerCode;
    final long lastPosition;

    LostHistoryException(String ledgerCode, long lastPosition, RuntimeException cause) {
        super("the history of ledger %s is unreadable after position %d: %s"
                .formatted(ledgerCode, lastPosition, cause.getMessage()));
        this.ledgerCode = ledgerCode;
        this.lastPosition = lastPosition;
    }

    public boolean isSameLoss(LostHistoryException other) {
        return ledgerCode.equals(other.ledgerCode) && lastPosition == other.lastPosition;
    }
}
