package com.hexmoor.protocol.model;

/** An account as of one position. */
public record Account(String ledger, long account, long balance, long overdraftLimit, AccountState state) {}
