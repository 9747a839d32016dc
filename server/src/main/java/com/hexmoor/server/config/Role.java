package com.hexmoor.server.config;

/** The job of a node. */
public enum Role {
    SEQUENCER,
    RELAY,
    LEDGER,
    STANDBY,
    GATEWAY
}
