package com.hexmoor.server.messages;

/** The ids in PROBE_WAITS, which has no field for the principal. */
public final class ReservationIds {
    /** It is odd, so one id of two principals always gives two results. */
    private static final long PRINCIPAL_FACTOR = 0x9E3779B97F4A7C15L;

    private ReservationIds() {}

    /** Returns the high half of the id under which the debits of principal's transfer are reserved; for principal 1, idHigh. */
    public static long computeHigh(long principal, long idHigh) {
        return idHigh + (principal - 1) * PRINCIPAL_FACTOR;
    }
}
