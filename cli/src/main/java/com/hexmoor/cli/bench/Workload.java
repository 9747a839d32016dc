package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Texts;

/** The built-in workloads. Each has its own range of account numbers, so that all can run on one cluster. */
public enum Workload {
    CLEARING("clearing", 100_000_000),
    TIGHT_MAKERS("tight-makers", 150_000_000),
    UNIFORM("uniform", 200_000_000);

    /** The width of a workload's range of account numbers on each ledger. */
    static final long MAX_ACCOUNTS_PER_LEDGER = 50_000_000;

    private final String externalName;
    private final long firstAccount;

    Workload(String externalName, long firstAccount) {
        this.externalName = externalName;
        this.firstAccount = firstAccount;
    }

    public static Workload parseName(String name) {
        for (Workload workload : values()) {
            if (workload.externalName.equalsIgnoreCase(name)) {
                return workload;
            }
        }
        throw new IllegalArgumentException(
                "workload must be clearing, tight-makers or uniform, but is " + Texts.quote(name));
    }

    long getFirstAccount() {
        return firstAccount;
    }

    int getMakerCount() {
        return this == UNIFORM ? 0 : 3;
    }

    @Override
    public String toString() {
        return externalName;
    }
}
