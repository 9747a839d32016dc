package com.hexmoor.protocol.codec;

/** What an operation of the log does. A switch over it has no default, so that a new kind fails to compile there. */
public enum OperationKind {
    TRANSFER(1),
    OPEN_ACCOUNT(2),
    UPDATE_ACCOUNT(3),
    CREATE_LEDGER(4);

    private static final OperationKind[] KINDS = values();

    private final int tag;

    OperationKind(int tag) {
        this.tag = tag;
    }

    /** Returns the kind whose {@link #getTag} is tag. */
    public static OperationKind decode(int tag) {
        if (tag < 1 || tag > KINDS.length) {
            throw new MalformedDataException("unknown operation tag=" + tag);
        }
        return KINDS[tag - 1];
    }

    /** Returns the first byte of an encoded operation of this kind. Stored hashes depend on it too. */
    public int getTag() {
        return tag;
    }
}
