package com.hexmoor.protocol.json;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;

/** One element of a request: an operation, or the refusal of a malformed one. */
public sealed interface ParsedOperation {
    /** A well-formed operation; atMicros is the at_us field of a paced line, or -1. */
    record Valid(LedgerOperation operation, long atMicros) implements ParsedOperation {}

    record Refused(Result result) implements ParsedOperation {}
}
