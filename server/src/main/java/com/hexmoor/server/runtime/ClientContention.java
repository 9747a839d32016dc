package com.hexmoor.server.runtime;

/** Whether more traffic from one principal would delay others. */
public enum ClientContention {
    /** At most one principal is active. */
    NONE,
    /** Several are active, and their operations finish within the target latency. */
    LOW,
    /** Several are active, and the latency is above the target or unknown. */
    HIGH
}
