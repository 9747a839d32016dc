package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the log records about account memory. It limits openings also while a node is down or stopped, because that node must later
 * hold every account of its ledgers.
 *
 * @param quotas by node index, the accounts that its ledgers may have together; 0 until the node has reported
 * @param accountCounts by ledger index, a recent count, for a ledger of which no copy reports
 */
public record AccountQuotas(List<Long> quotas, List<Long> accountCounts) {
    public static final AccountQuotas NONE = new AccountQuotas(List.of(), List.of());

    /** A node's heap also has room for its quota divided by this, which covers the openings in flight when the quota is reached. */
    public static final int RESERVE_DIVISOR = 20;

    /** Returns 0 if the node has never reported. */
    public long getQuota(int node) {
        return node < quotas.size() ? quotas.get(node) : 0;
    }

    public long getAccountCount(int ledger) {
        return ledger < accountCounts.size() ? accountCounts.get(ledger) : 0;
    }

    public ByteWriter encode(ByteWriter out) {
        for (List<Long> values : List.of(quotas, accountCounts)) {
            out.writeVarint(values.size());
            values.forEach(out::writeVarint);
        }
        return out;
    }

    public static AccountQuotas decode(ByteReader in) {
        return new AccountQuotas(decodeValues(in), decodeValues(in));
    }

    private static List<Long> decodeValues(ByteReader in) {
        return Stream.generate(in::readVarint).limit(in.readCount()).toList();
    }
}
