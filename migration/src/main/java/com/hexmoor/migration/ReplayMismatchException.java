package com.hexmoor.migration;

/** The replay contradicts the old files. Unlike damage that a checksum shows, another copy of a segment cannot resolve that. */
final class ReplayMismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReplayMismatchException(String message) {
        super(message);
    }
}
