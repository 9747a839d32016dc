package com.hexmoor.server.backup;

import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
import java.util.List;
import org.agrona.collections.MutableLong;

/**
 * The point that an operator has chosen for a restore. Both limits are inclusive, and Long.MAX_VALUE sets none.
 *
 * @param timeMillis a batch time
 */
public record RestoreLimit(long position, long timeMillis) {
    public static final RestoreLimit LATEST = new RestoreLimit(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Returns the first position through throughPosition whose time is past the limit, or Long.MAX_VALUE. */
    long findFirstLaterPosition(List<LedgerSource> ledgers, long throughPosition, ItemMapper mapper) {
        if (timeMillis == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        return mapper.mapItems(ledgers, ledger -> findFirstLaterPosition(ledger, throughPosition)).stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** A segment's entry has the time of its last record, so only one segment is read, or the records after the last. */
    private long findFirstLaterPosition(LedgerSource ledger, long throughPosition) {
        long afterPosition = 0;
        long lastPosition = throughPosition;
        for (TreeEntry segment : ledger.tree().streamEntries(EntryKind.SEGMENT).toList()) {
            if (segment.timeMillis() > timeMillis) {
                lastPosition = Math.min(throughPosition, segment.lastPosition());
                break;
            }
            afterPosition = segment.lastPosition();
        }
        var firstPosition = new MutableLong(Long.MAX_VALUE);
        ledger.visitRecords(afterPosition, lastPosition, record -> {
            if (!record.isMark() && record.timeMillis > timeMillis) {
                firstPosition.value = Math.min(firstPosition.value, record.position);
            }
        });
        return firstPosition.value;
    }
}
