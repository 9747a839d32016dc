package com.hexmoor.server.gateway.connection;

/** The requests that share a limit. Cheap balance reads and expensive queries have separate ones. */
public enum PermitKind {
    BALANCE_ITEMS,
    QUERIES;

    @SuppressWarnings("EnumOrdinal") // It only indexes arrays in memory.
    public int getIndex() {
        return ordinal();
    }
}
