package com.hexmoor.protocol.codec;

/** Thrown when bytes from a peer, a client or a file do not follow their format. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
