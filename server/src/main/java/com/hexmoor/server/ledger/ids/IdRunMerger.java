package com.hexmoor.server.ledger.ids;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Reads runs in key order with one page of each in memory, however their keys cluster. */
final class IdRunMerger {
    private static final class Cursor {
        private final IdRun run;
        private final IdEntries page = new IdEntries();
        private long nextPage;
        private int index;

        Cursor(IdRun run) {
            this.run = run;
        }

        long getKey() {
            return page.keys[index];
        }

        /** Returns false at the end of the run. */
        boolean loadEntry() {
            while (index == page.count && nextPage < run.layout().pageCount) {
                run.layout().readPage(run.file(), nextPage++, page);
                index = 0;
            }
            return index < page.count;
        }
    }

    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::getKey));
    private List<IdRun> unreadRuns;

    /** Reads nothing, so any thread may call it. */
    IdRunMerger(List<IdRun> runs) {
        unreadRuns = runs;
    }

    /** Appends the next entries to into, until it has entryCount or the runs end. */
    void fillEntries(IdEntries into, int entryCount) {
        unreadRuns.stream().map(Cursor::new).filter(Cursor::loadEntry).forEach(cursors::add);
        unreadRuns = List.of();
        into.ensureSpace(entryCount - into.count);
        while (into.count < entryCount && !cursors.isEmpty()) {
            Cursor cursor = cursors.remove();
            into.keys[into.count] = cursor.getKey();
            into.values[into.count++] = cursor.page.values[cursor.index++];
            if (cursor.loadEntry()) {
                cursors.add(cursor);
            }
        }
    }
}
