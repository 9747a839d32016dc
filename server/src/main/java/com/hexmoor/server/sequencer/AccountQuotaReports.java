package com.hexmoor.server.sequencer;

import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.schema.DurablePositions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ledger nodes' last reports of their account quotas and counts, from which a leader updates the log's {@link AccountQuotas}. */
final class AccountQuotaReports {
    /** Gateways get current counts from the relays, so the logged ones may be this old. */
    private static final long COUNT_INTERVAL_NANOS = 5_000_000_000L;

    private final Map<Integer, Long> quotasByNode = new TreeMap<>();
    private final Map<Integer, Long> countsByLedger = new TreeMap<>();
    private boolean hasNewReport;
    private long nextCountUpdateNanos;

    void addReport(int node, DurablePositions report) {
        if (report.getAccountQuota() > 0) {
            hasNewReport = true;
            quotasByNode.put(node, report.getAccountQuota());
        }
        for (DurablePositions.Replica replica : report.getReplicasList()) {
            // A replica that is not ready can lack accounts.
            if (!replica.getIsBackfilling() && replica.getAccountCount() > 0) {
                countsByLedger.put(replica.getLedger(), replica.getAccountCount());
            }
        }
    }

    /** Returns the value that should replace logged now, or null. */
    @Nullable
    AccountQuotas pollUpdate(AccountQuotas logged, long nowNanos) {
        if (!hasNewReport) {
            return null;
        }
        hasNewReport = false;
        var updated = new AccountQuotas(
                replaceValues(logged.quotas(), quotasByNode), replaceValues(logged.accountCounts(), countsByLedger));
        if (updated.equals(logged) || (updated.quotas().equals(logged.quotas()) && nowNanos < nextCountUpdateNanos)) {
            return null;
        }
        nextCountUpdateNanos = nowNanos + COUNT_INTERVAL_NANOS;
        return updated;
    }

    private static List<Long> replaceValues(List<Long> values, Map<Integer, Long> replacementsByIndex) {
        var result = new ArrayList<>(values);
        replacementsByIndex.forEach((index, value) -> {
            while (result.size() <= index) {
                result.add(0L);
            }
            result.set(index, value);
        });
        return List.copyOf(result);
    }
}
