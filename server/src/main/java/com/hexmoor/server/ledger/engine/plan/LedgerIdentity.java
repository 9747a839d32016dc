package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.files.SipHash;

/**
 * What decoding needs to know of a ledger.
 *
 * @param idHasher that of its id index
 */
public record LedgerIdentity(int index, String code, SipHash idHasher) {}
