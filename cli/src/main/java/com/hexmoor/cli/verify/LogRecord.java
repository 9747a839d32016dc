package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.RecordPage;

/** A reusable, decoded record of the published order. */
public final class LogRecord {
    public final Operation operation = new Operation();
    public long principal;
    public long position;
    public long timeMillis;
    public int outcome;
    public long originalPosition;

    void copyFrom(RecordPage.Cursor cursor) {
        cursor.decodeOperation(operation);
        principal = cursor.getPrincipal();
        position = cursor.getPosition();
        timeMillis = cursor.getTimeMillis();
        outcome = cursor.getOutcome();
        originalPosition = cursor.getOriginalPosition();
    }
}
