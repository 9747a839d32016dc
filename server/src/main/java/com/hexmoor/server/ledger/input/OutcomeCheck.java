package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.ByteReader;

/** Decides whether a replica uses the outcomes in history records. */
@FunctionalInterface
public interface OutcomeCheck {
    /** For outcomes that the replica has stored itself, or that two zones have archived. */
    OutcomeCheck ACCEPT_ALL = (_, _, _) -> OutcomeVerdict.createAccepted();

    /** Checks those of records in (afterPosition, endPosition], without consuming them. */
    OutcomeVerdict startCheck(long afterPosition, long endPosition, ByteReader records);
}
