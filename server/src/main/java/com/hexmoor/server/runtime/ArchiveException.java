package com.hexmoor.server.runtime;

import org.jspecify.annotations.Nullable;

/** A failed archive call. It never proves that an id or a record is absent, and must not stop the node. */
public final class ArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The store is unreachable, full or refuses the call; a retry may succeed. */
        UNAVAILABLE,
        /** The store answered that the object does not exist, ends before the requested bytes, or has lost them. */
        MISSING
    }

    private final Kind kind;

    public ArchiveException(Kind kind, String key, @Nullable Throwable cause) {
        super(
                (kind == Kind.MISSING ? "archive object is missing or truncated" : "archive is unavailable") + ": key="
                        + key + (cause == null ? "" : ", cause=" + cause),
                cause);
        this.kind = kind;
    }

    /** Throws failure if it is an outage of the archive, and returns if it means that an object is missing or damaged. */
    public static void rethrowIfUnavailable(RuntimeException failure) {
        if (failure instanceof ArchiveException exception && exception.getKind() != Kind.MISSING) {
            throw exception;
        }
    }

    public Kind getKind() {
        return kind;
    }
}
