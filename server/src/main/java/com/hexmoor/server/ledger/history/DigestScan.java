package com.hexmoor.server.ledger.history;

import java.util.function.LongPredicate;

/**
 * The {@link RecordDigest} of a history, and the point from which the next checkpoint's scan continues. Each record is thus read
 * once before its segment is sealed, and once by the sealing, whose digest the following checkpoint compares.
 *
 * @param sealedCount the sealed segments at the time of the scan
 * @param prefixPosition the records through it were decided, and were read from their files
 * @param prefixDigest the digest of those records that follow the sealed segments
 */
record DigestScan(long totalDigest, long sealedCount, long prefixPosition, long prefixDigest) {
    static final DigestScan EMPTY = new DigestScan(0, 0, 0, 0);

    /** Reads the records after the prefix and the sealed segments. isUndecided accepts none through decidedPosition. It blocks. */
    DigestScan continueScan(HistoryScanner scanner, long decidedPosition, LongPredicate isUndecided) {
        scanner.skipLedgerChecks();
        long newSealedCount = scanner.getSealedCount();
        long position = newSealedCount == sealedCount ? prefixPosition : scanner.getSealedPosition();
        long digest = newSealedCount == sealedCount ? prefixDigest : 0;
        long finalDigest = digest;
        long maxFinalPosition = Math.min(decidedPosition, scanner.getWrittenPosition());
        HistoryRecord record = scanner.record;
        for (boolean isFound = scanner.seekPosition(position + 1);
                isFound && record.position <= scanner.getEndPosition();
                isFound = scanner.next()) {
            boolean isDecided = record.position <= decidedPosition || !isUndecided.test(record.position);
            digest += RecordDigest.hashRecord(record, isDecided);
            if (record.position <= maxFinalPosition) {
                position = record.position;
                finalDigest = digest;
            }
        }
        return new DigestScan(
                scanner.store.digests.readPrefixDigest(newSealedCount) + digest, newSealedCount, position, finalDigest);
    }
}
