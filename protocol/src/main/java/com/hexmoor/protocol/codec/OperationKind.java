package com.hexmoor.protocol.codec;

import org.jspecify.annotations.Nullable;

/** The registry of the kinds of operation; see docs/internals/adding-an-operation.md. */
@SuppressWarnings("ImmutableEnumChecker") // A definition has only final fields of immutable types.
public enum OperationKind {
    TRANSFER(new TransferDefinition()),
    OPEN_ACCOUNT(new AccountOpeningDefinition()),
    UPDATE_ACCOUNT(new AccountUpdateDefinition()),
    CREATE_LEDGER(new LedgerCreationDefinition()),
    HOLD(new HoldDefinition()),
    POST_HOLD(new ResolutionDefinition(7, HoldState.POSTED)),
    VOID_HOLD(new ResolutionDefinition(8, HoldState.VOIDED)),
    EXPIRE_HOLD(new ResolutionDefinition(9, HoldState.EXPIRED));

    private static final @Nullable OperationKind[] KINDS_BY_TAG = new OperationKind[256];

    static {
        KINDS_BY_TAG[TransferDefinition.PAIR_TAG] = TRANSFER;
        KINDS_BY_TAG[TransferDefinition.EXTENDED_TAG] = TRANSFER;
        for (OperationKind kind : values()) {
            if (KINDS_BY_TAG[kind.getTag()] != null) {
                throw new IllegalStateException("two kinds of operation have tag=" + kind.getTag());
            }
            KINDS_BY_TAG[kind.getTag()] = kind;
        }
    }

    final OperationDefinition definition;

    OperationKind(OperationDefinition definition) {
        this.definition = definition;
    }

    /** Returns the kind of an encoded operation whose first byte is tag. */
    public static OperationKind decode(int tag) {
        OperationKind kind = tag >= 0 && tag < KINDS_BY_TAG.length ? KINDS_BY_TAG[tag] : null;
        if (kind == null) {
            throw new MalformedDataException("unknown operation tag=" + tag);
        }
        return kind;
    }

    /** Returns the first byte of an encoded operation of this kind. */
    public int getTag() {
        return definition.tag;
    }
}
