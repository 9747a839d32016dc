package com.hexmoor.protocol.model;

/** A change to one account, in minor units: a negative amount debits it and a positive amount credits it. */
public record Leg(String ledger, long account, long amount) {
    public Leg {
        ledger = LedgerCodes.normalize(ledger);
    }
}
