package com.hexmoor.server.files;

/** The ledger that a journal or a checkpoint belongs to, named by the parent directory of all of its generations. */
public record FileOwner(String root) {
    public static FileOwner ofLedger(String ledgerCode) {
        return new FileOwner("ledgers/" + ledgerCode);
    }

    /** Returns the owner of the files in storeDirectory. */
    public static FileOwner ofDirectory(String storeDirectory) {
        return new FileOwner(storeDirectory.substring(0, Math.max(0, storeDirectory.lastIndexOf('/'))));
    }
}
