package com.hexmoor.protocol.model;

import java.math.BigInteger;

/**
 * A ledger as of position.
 *
 * @param total the sum of the balances
 * @param issued the sum of the opening balances, which total must equal
 */
public record LedgerTotals(String ledger, long position, long accountCount, BigInteger total, BigInteger issued) {}
