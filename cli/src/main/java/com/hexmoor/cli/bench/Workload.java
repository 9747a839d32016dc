package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Texts;

/** The built-in workloads. Each has its own range of account numbers, so that all can run on one cluster. */
public enum Workload {
    CLEARING("clearing", 100_000_000),
    TIGHT_MAKERS("tight-makers", 150_000_000),
    UNIFORM("uniform", 200_000_000),
    DOMESTIC("domestic", 250_000_000),
    INSTANT("instant", 50_000_000);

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
                "workload must be clearing, tight-makers, uniform, domestic or instant, but is " + Texts.quote(name));
    }

    long getFirstAccount() {
        return firstAccount;
    }

    /** Returns the width of the workload's range of account numbers on each ledger. */
    long getMaxAccountsPerLedger() {
        return this == DOMESTIC ? Integer.MAX_VALUE : 50_000_000;
    }

    int getMakerCount() {
        return this == UNIFORM ? 0 : 3;
    }

    @Override
    public String toString() {
        return externalName;
    }
}
