package com.hexmoor.server.gateway.connection;

/** The requests that share a limit. Cheap balance reads and expensive queries have separate ones, and neither can displace a resolution. */
public enum PermitKind {
    BALANCE_ITEMS,
    QUERIES,
    RESOLUTIONS;

    @SuppressWarnings("EnumOrdinal") // It only indexes arrays in memory.
    public int getIndex() {
        return ordinal();
    }
}
