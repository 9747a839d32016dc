package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.ScopeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that a token may debit, read or name in a condition. An empty list of ranges allows every account. Equal ranges on
 * consecutive ledgers are stored as one <em>run</em>, since a member usually has the same accounts in each currency.
 */
public final class Scope {
    public static final Scope UNRESTRICTED = new Scope(List.of());

    private static final int MIN_INDEXED_RUN_COUNT = 16;

    private record Run(int firstLedger, int ledgerCount, long firstAccount, long lastAccount) {
        static Run decode(ByteReader in) {
            int firstLedger = in.readVarintAsInt();
            int ledgerCount = in.readVarintAsInt();
            long firstAccount = in.readVarint();
            return new Run(firstLedger, ledgerCount, firstAccount, firstAccount + in.readVarint());
        }

        void encode(ByteWriter out) {
            out.writeVarint(firstLedger).writeVarint(ledgerCount);
            out.writeVarint(firstAccount).writeVarint(lastAccount - firstAccount);
        }

        boolean coversLedger(int ledger) {
            return firstLedger == ScopeRange.EVERY_LEDGER
                    || (ledger >= firstLedger && ledger - firstLedger < ledgerCount);
        }

        boolean coversAccount(int ledger, long account) {
            return coversLedger(ledger) && firstAccount <= account && account <= lastAccount;
        }

        boolean isContinuedBy(ScopeRange range) {
            return range.ledger() != ScopeRange.EVERY_LEDGER
                    && range.ledger() == (long) firstLedger + ledgerCount
                    && range.firstAccount() == firstAccount
                    && range.lastAccount() == lastAccount;
        }
    }

    /** The runs stay encoded, so that a scope takes as much heap as {@link #countBytes} says. */
    private final byte[] encodedRuns;

    /** The offsets of the runs by ascending firstAccount. The first check of a wide scope builds it, at most doubling the heap. */
    private volatile int @Nullable [] sortedOffsets;

    public Scope(List<ScopeRange> ranges) {
        var merged = new ArrayList<Run>();
        for (ScopeRange range : ranges) {
            if (!merged.isEmpty() && merged.getLast().isContinuedBy(range)) {
                Run last = merged.removeLast();
                merged.add(new Run(last.firstLedger, last.ledgerCount + 1, last.firstAccount, last.lastAccount));
            } else {
                merged.add(new Run(range.ledger(), 1, range.firstAccount(), range.lastAccount()));
            }
        }
        var out = new ByteWriter(32).writeVarint(merged.size());
        merged.forEach(run -> run.encode(out));
        encodedRuns = out.toByteArray();
    }

    private Scope(byte[] encodedRuns) {
        this.encodedRuns = encodedRuns;
    }

    private Stream<Run> streamRuns() {
        var in = new ByteReader(encodedRuns);
        return IntStream.range(0, in.readCount()).mapToObj(_ -> Run.decode(in));
    }

    /** Returns the number of ranges in a reply, which has one for each of ledgerCount ledgers in place of EVERY_LEDGER. */
    public long countExpandedRanges(int ledgerCount) {
        long rangeCount = streamRuns()
                .mapToLong(run -> run.firstLedger == ScopeRange.EVERY_LEDGER ? ledgerCount : run.ledgerCount)
                .sum();
        return Math.min(rangeCount, FrameLimits.MAX_SCOPE_RANGES);
    }

    /** Returns a new list with the ranges in their original order. */
    public List<ScopeRange> ranges() {
        return streamRuns()
                .flatMap(run -> IntStream.range(0, run.ledgerCount)
                        .mapToObj(index -> new ScopeRange(run.firstLedger + index, run.firstAccount, run.lastAccount)))
                .toList();
    }

    public boolean isUnrestricted() {
        return encodedRuns.length == 1;
    }

    public boolean allowsAccount(int ledger, long account) {
        if (isUnrestricted()) {
            return true;
        }
        var in = new ByteReader(encodedRuns);
        int runCount = in.readCount();
        if (runCount >= MIN_INDEXED_RUN_COUNT) {
            return searchIndex(in, ledger, account);
        }
        for (int index = 0; index < runCount; index++) {
            if (Run.decode(in).coversAccount(ledger, account)) {
                return true;
            }
        }
        return false;
    }

    /** Runs may overlap, so it tries each that starts at or below account, the nearest first. */
    private boolean searchIndex(ByteReader in, int ledger, long account) {
        int[] offsets = getSortedOffsets();
        int lowIndex = 0;
        int highIndex = offsets.length;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (decodeRunAt(in, offsets[middleIndex]).firstAccount <= account) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        for (int index = lowIndex - 1; index >= 0; index--) {
            if (decodeRunAt(in, offsets[index]).coversAccount(ledger, account)) {
                return true;
            }
        }
        return false;
    }

    private int[] getSortedOffsets() {
        int[] offsets = sortedOffsets;
        if (offsets == null) {
            var in = new ByteReader(encodedRuns);
            var unsortedOffsets = new ArrayList<Integer>();
            for (int remainingCount = in.readCount(); remainingCount > 0; remainingCount--) {
                unsortedOffsets.add(in.getOffset());
                Run.decode(in);
            }
            offsets = unsortedOffsets.stream()
                    .sorted(Comparator.comparingLong(offset -> decodeRunAt(in, offset).firstAccount))
                    .mapToInt(Integer::intValue)
                    .toArray();
            sortedOffsets = offsets;
        }
        return offsets;
    }

    private Run decodeRunAt(ByteReader in, int offset) {
        return Run.decode(in.wrap(encodedRuns, offset, encodedRuns.length - offset));
    }

    /** Returns whether any account of ledger is allowed. */
    public boolean allowsLedger(int ledger) {
        return isUnrestricted() || streamRuns().anyMatch(run -> run.coversLedger(ledger));
    }

    /** Returns whether this scope allows every account that other allows, also on ledgers that are added later. */
    public boolean includes(Scope other) {
        if (isUnrestricted() || other.isUnrestricted()) {
            return isUnrestricted();
        }
        List<ScopeRange> sorted = ranges().stream()
                .sorted(Comparator.comparingLong(ScopeRange::firstAccount))
                .toList();
        return other.ranges().stream().allMatch(range -> coversRange(sorted, range));
    }

    private static boolean coversRange(List<ScopeRange> sorted, ScopeRange required) {
        long coveredAccount = required.firstAccount() - 1;
        for (int index = 0; index < sorted.size() && coveredAccount < required.lastAccount(); index++) {
            ScopeRange range = sorted.get(index);
            if (range.firstAccount() - 1 > coveredAccount) {
                return false;
            }
            if (range.coversLedger(required.ledger())) {
                coveredAccount = Math.max(coveredAccount, range.lastAccount());
            }
        }
        return coveredAccount >= required.lastAccount();
    }

    public void encode(ByteWriter out) {
        ScopeRange.encodeList(ranges(), out);
    }

    public static Scope decode(ByteReader in) {
        return new Scope(ScopeRange.decodeList(in));
    }

    void encodeRuns(ByteWriter out) {
        out.writeBytes(encodedRuns, 0, encodedRuns.length);
    }

    static Scope decodeRuns(ByteReader in) {
        int startOffset = in.getOffset();
        for (int remainingCount = in.readCount(); remainingCount > 0; remainingCount--) {
            Run.decode(in);
        }
        return new Scope(Arrays.copyOfRange(in.getArray(), startOffset, in.getOffset()));
    }

    int countBytes() {
        return encodedRuns.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Scope scope && Arrays.equals(encodedRuns, scope.encodedRuns);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encodedRuns);
    }

    @Override
    public String toString() {
        return ranges().toString();
    }
}
