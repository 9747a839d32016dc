package com.hexmoor.server.cluster;

import java.util.Locale;

/** The job of a node. */
public enum Role {
    SEQUENCER,
    RELAY,
    LEDGER,
    STANDBY,
    GATEWAY,

    /** An idle node, to which repair can give any other role. */
    SPARE;

    /** Returns the name used in files and output. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean hostsReplicas() {
        return this == LEDGER || this == STANDBY;
    }

    /** A spare reserves a client port, because it may become a gateway. */
    public boolean hasClientPort() {
        return this == GATEWAY || this == SPARE;
    }

    public static Role parse(String name) {
        for (Role role : values()) {
            if (role.getName().equalsIgnoreCase(name)) {
                return role;
            }
        }
        throw new IllegalArgumentException(
                "role \"" + name + "\" must be sequencer, relay, ledger, standby, gateway or spare");
    }
}
