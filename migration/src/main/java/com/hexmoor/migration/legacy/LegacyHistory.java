package com.hexmoor.migration.legacy;

import com.hexmoor.server.ledger.history.HistoryRecord;

/** The records and marks of one replica, in the order of their positions. */
public interface LegacyHistory {
    /** Each method returns whether to continue. */
    interface Visitor {
        /** record is valid during the call. */
        boolean visitRecord(HistoryRecord record);

        /** Reports a log cursor through which every record has been visited. */
        boolean visitMark(LegacyCursor mark);
    }

    /** Visits what follows afterPosition. The records after the last mark may be a part of a batch. */
    void visitRecords(long afterPosition, Visitor visitor);
}
