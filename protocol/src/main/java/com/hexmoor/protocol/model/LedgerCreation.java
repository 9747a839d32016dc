package com.hexmoor.protocol.model;

/** Creates a ledger. Only the sequencer issues it. */
public record LedgerCreation(String ledger) implements LedgerOperation {}
