package com.hexmoor.server.cluster;

import java.util.Locale;

/** The job of a node. */
public enum Role {
    SEQUENCER,
    RELAY,
    LEDGER,
    STANDBY,
    GATEWAY;

    /** Returns the name used in files and output. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean hostsReplicas() {
        return this == LEDGER || this == STANDBY;
    }

    public static Role parse(String name) {
        for (Role role : values()) {
            if (role.getName().equalsIgnoreCase(name)) {
                return role;
            }
        }
        throw new IllegalArgumentException(
                "role \"" + name + "\" must be sequencer, relay, ledger, standby or gateway");
    }
}
