package com.hexmoor.server.ledger.history;

/** Thrown when a sealed segment cannot be read now. It says nothing about the records, and a later attempt may succeed. */
public final class HistoryUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public HistoryUnavailableException(String message) {
        super(message);
    }

    public HistoryUnavailableException(RuntimeException cause) {
        super(cause.getMessage(), cause);
    }
}
