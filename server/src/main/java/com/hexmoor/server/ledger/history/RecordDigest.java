package com.hexmoor.server.ledger.history;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.scheduling.rules.AccountTerms;

/**
 * The <i>digest</i> of a set of records is the sum of these terms over every stored field. The engine sums the same terms as it
 * executes, and replicas certify that sum. It detects defects and damage, and is not cryptographic.
 */
public final class RecordDigest {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private RecordDigest() {}

    public static long hashOutcome(long position, int outcome) {
        return BitMixer.mix(position * MULTIPLIER + outcome);
    }

    /** Returns the term of {@link HistoryRecord#previousTerms}. */
    public static long hashPreviousTerms(long position, AccountTerms previousTerms) {
        return previousTerms.equals(AccountTerms.DEFAULT)
                ? 0
                : BitMixer.mix(
                        BitMixer.mix(position * MULTIPLIER + previousTerms.state()) + previousTerms.overdraftLimit());
    }

    /** Returns the term of {@link HistoryRecord#originalPosition} and its time. */
    public static long hashOriginal(long position, long originalPosition, long originalTimeMillis) {
        return originalPosition == 0
                ? 0
                : BitMixer.mix(BitMixer.mix(~position) + originalPosition * MULTIPLIER + originalTimeMillis);
    }

    public static long hashDetails(HistoryRecord record) {
        return hashPreviousTerms(record.position, record.previousTerms)
                + hashOriginal(record.position, record.originalPosition, record.originalTimeMillis);
    }

    /** Without isDecided, the result covers only the record's input. */
    static long hashRecord(HistoryRecord record, boolean isDecided) {
        long inputHash = InputHash.hashRecord(
                record.position, record.timeMillis, record.bytes, record.payloadOffset, record.payloadLength);
        return !isDecided ? inputHash : inputHash + hashOutcome(record.position, record.outcome) + hashDetails(record);
    }
}
