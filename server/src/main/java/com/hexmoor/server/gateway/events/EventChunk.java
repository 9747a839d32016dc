package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.ResolverKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** One ledger's selected records after afterPosition and through lastPosition, indexed by account. Instances are immutable. */
final class EventChunk {
    private static final int OBJECT_BYTES = 256;
    private static final int BYTES_PER_RECORD = 2 * Long.BYTES + 3 * Integer.BYTES;

    final long afterPosition;
    final long lastPosition;

    /** The {@link ResolverKeys} and the changed accounts, ascending and distinct. */
    final long[] accounts;

    private final long[] positions;
    private final long[] timesMillis;
    private final int[] outcomes;
    private final int[] payloadOffsets;
    private final int[] payloadLengths;
    private final byte[] bytes;

    /** The indexes of the records of accounts[i] are in postings, from postingOffsets[i] to before postingOffsets[i + 1]. */
    private final int[] postingOffsets;

    private final int[] postings;

    /** part answers a query of ledger that starts after afterPosition. */
    EventChunk(int ledger, long afterPosition, Reply.Records part) {
        this.afterPosition = afterPosition;
        lastPosition = part.position();
        int recordCount = part.page().getRecordCount();
        positions = new long[recordCount];
        timesMillis = new long[recordCount];
        outcomes = new int[recordCount];
        payloadOffsets = new int[recordCount];
        payloadLengths = new int[recordCount];
        var changedAccounts = new AccountList();
        var accountEndOffsets = new int[recordCount];
        var operation = new Operation();
        byte[] pageBytes = {};
        RecordPage.Cursor cursor = part.page().openCursor();
        for (int index = 0; cursor.readNext(); index++) {
            positions[index] = cursor.getPosition();
            timesMillis[index] = cursor.getTimeMillis();
            outcomes[index] = cursor.getOutcome();
            ByteReader payload = cursor.wrapPayload();
            pageBytes = payload.getArray();
            payloadOffsets[index] = payload.getOffset();
            payloadLengths[index] = payload.getRemaining();
            long submitter = RecordPayload.decodeOperation(payload, operation);
            long resolverKey = ResolverKeys.findKey(operation, submitter, ledger);
            if (resolverKey != ResolverKeys.NO_KEY) {
                changedAccounts.accept(resolverKey);
            }
            operation.forEachChangedAccount(ledger, changedAccounts);
            accountEndOffsets[index] = changedAccounts.count;
        }
        bytes = pageBytes;

        long[] sortedAccounts = Arrays.copyOf(changedAccounts.values, changedAccounts.count);
        Arrays.sort(sortedAccounts);
        var endOffsets = new int[sortedAccounts.length + 1];
        int accountCount = 0;
        for (int offset = 0; offset < sortedAccounts.length; offset++) {
            if (accountCount == 0 || sortedAccounts[offset] != sortedAccounts[accountCount - 1]) {
                sortedAccounts[accountCount++] = sortedAccounts[offset];
            }
            endOffsets[accountCount - 1] = offset + 1;
        }
        endOffsets[accountCount] = sortedAccounts.length;
        accounts = Arrays.copyOf(sortedAccounts, accountCount);
        postingOffsets = Arrays.copyOf(endOffsets, accountCount + 1);
        postings = new int[sortedAccounts.length];
        // Filling each account's postings from their end leaves postingOffsets at their start.
        for (int index = 0, offset = 0; index < recordCount; index++) {
            for (; offset < accountEndOffsets[index]; offset++) {
                postings[--postingOffsets[Arrays.binarySearch(accounts, changedAccounts.values[offset])]] = index;
            }
        }
    }

    int getRecordCount() {
        return positions.length;
    }

    long getHeapBytes() {
        return OBJECT_BYTES
                + bytes.length
                + (long) BYTES_PER_RECORD * positions.length
                + (long) (Long.BYTES + Integer.BYTES) * accounts.length
                + (long) Integer.BYTES * postings.length;
    }

    long getPosition(int index) {
        return positions[index];
    }

    long getTimeMillis(int index) {
        return timesMillis[index];
    }

    int getOutcome(int index) {
        return outcomes[index];
    }

    ByteReader wrapPayload(int index, ByteReader reader) {
        return reader.wrap(bytes, payloadOffsets[index], payloadLengths[index]);
    }

    /** Returns the index of the first record after position, or the record count. */
    int findIndexAfter(long position) {
        return position <= afterPosition ? 0 : AccountRanges.findCeilingIndex(positions, 0, position + 1);
    }

    /** Adds to recordIndexes each record that changes an account in ranges. The time follows the shorter of the two lists. */
    void collectRecords(AccountRanges ranges, BitSet recordIndexes) {
        int accountIndex = 0;
        while (accountIndex < accounts.length) {
            int rangeIndex = ranges.findRangeIndex(accounts[accountIndex]);
            if (rangeIndex == ranges.getCount()) {
                return;
            }
            accountIndex = AccountRanges.findCeilingIndex(accounts, accountIndex, ranges.getFirstAccount(rangeIndex));
            int firstOffset = postingOffsets[accountIndex];
            while (accountIndex < accounts.length && accounts[accountIndex] <= ranges.getLastAccount(rangeIndex)) {
                accountIndex++;
            }
            for (int offset = firstOffset; offset < postingOffsets[accountIndex]; offset++) {
                recordIndexes.set(postings[offset]);
            }
        }
    }

    /** Adds to recordIndexes each hold that has resolverKey. */
    void collectHolds(long resolverKey, BitSet recordIndexes) {
        int keyIndex = accounts.length > 0 && accounts[0] < 0 ? Arrays.binarySearch(accounts, resolverKey) : -1;
        if (keyIndex >= 0) {
            for (int offset = postingOffsets[keyIndex]; offset < postingOffsets[keyIndex + 1]; offset++) {
                recordIndexes.set(postings[offset]);
            }
        }
    }

    private static final class AccountList implements LongConsumer {
        long[] values = new long[16];
        int count;

        @Override
        public void accept(long account) {
            values = count < values.length ? values : Arrays.copyOf(values, 2 * count);
            values[count++] = account;
        }
    }
}
