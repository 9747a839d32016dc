package com.hexmoor.cli.verify;

import java.util.function.IntConsumer;

/**
 * A linear-probing hash table of fixed-width records of longs. Field 0 is the key, which must not be 0. A record is
 * named by its offset, which is valid until the next insert.
 */
final class RecordTable {
    static final int NOT_FOUND = -1;

    private final int fieldCount;
    private int capacity = 4;
    private int size;
    private long[] fields;

    RecordTable(int fieldCount) {
        this.fieldCount = fieldCount;
        this.fields = new long[capacity * fieldCount];
    }

    int getSize() {
        return size;
    }

    int findRecord(long key) {
        int record = probeForKey(key);
        return fields[record] == key ? record : NOT_FOUND;
    }

    /** Returns the record of key; the other fields of a new one are 0. */
    int findOrInsertRecord(long key) {
        if ((size + 1) * 5L > capacity * 4L) {
            growTable();
        }
        int record = probeForKey(key);
        if (fields[record] == 0) {
            fields[record] = key;
            size++;
        }
        return record;
    }

    long getField(int record, int field) {
        return fields[record + field];
    }

    void setField(int record, int field, long value) {
        fields[record + field] = value;
    }

    void prefetchRecord(long key, int cacheLineCount, Prefetcher prefetcher) {
        prefetcher.addCacheLines(fields, getHomeRecord(key), cacheLineCount);
    }

    void forEachRecord(IntConsumer action) {
        for (int record = 0; record < fields.length; record += fieldCount) {
            if (fields[record] != 0) {
                action.accept(record);
            }
        }
    }

    private int probeForKey(long key) {
        int record = getHomeRecord(key);
        while (fields[record] != key && fields[record] != 0) {
            record += fieldCount;
            if (record == fields.length) {
                record = 0;
            }
        }
        return record;
    }

    private int getHomeRecord(long key) {
        return (int) Math.unsignedMultiplyHigh(Fingerprints.mixBits(key), capacity) * fieldCount;
    }

    private void growTable() {
        long[] oldFields = fields;
        capacity += capacity / 2;
        fields = new long[Math.multiplyExact(capacity, fieldCount)];
        for (int record = 0; record < oldFields.length; record += fieldCount) {
            if (oldFields[record] != 0) {
                System.arraycopy(oldFields, record, fields, probeForKey(oldFields[record]), fieldCount);
            }
        }
    }
}
