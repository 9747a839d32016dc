package com.hexmoor.server.gateway.connection;

/** The part of the admission window that one principal's operations of one interval use. */
public final class WindowCharge {
    public final PrincipalUsage principal;
    public final long startNanos;
    public int cost;
    public int operationCount;

    public WindowCharge(PrincipalUsage principal, long startNanos) {
        this.principal = principal;
        this.startNanos = startNanos;
    }
}
