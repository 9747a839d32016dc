package com.hexmoor.server.runtime;

/** Thrown when stored or derived state fails an integrity check, so its owner must rebuild it from a peer. */
public class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }
}
