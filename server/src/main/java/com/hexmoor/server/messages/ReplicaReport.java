package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica periodically tells every relay.
 *
 * @param serving false while the replica recovers, or while its disk is nearly full
 * @param saturated see {@link ClusterHealth.Ledger}
 * @param coldCheckDelayMillis the age of the oldest id check that waits for the local disk, or 0
 * @param freeAccountCount how many more accounts the replica's node can hold after executedPosition
 * @param accountCount the replica's accounts, or UNKNOWN_COUNT; only {@link #encodeSection} writes it
 */
public record ReplicaReport(
        long executedPosition,
        boolean serving,
        boolean saturated,
        List<Long> saturatedAccounts,
        List<Hash> hashes,
        int coldCheckDelayMillis,
        long freeAccountCount,
        IdStatus ids,
        long accountCount) {
    public static final long UNKNOWN_COUNT = -1;

    private static final int MAX_VARINT_BYTES = 10;

    /** Creates the report of a replica with no cold check and no limit on its accounts. */
    public ReplicaReport(
            long executedPosition,
            boolean serving,
            boolean saturated,
            List<Long> saturatedAccounts,
            List<Hash> hashes) {
        this(
                executedPosition,
                serving,
                saturated,
                saturatedAccounts,
                hashes,
                0,
                Long.MAX_VALUE,
                IdStatus.NONE,
                UNKNOWN_COUNT);
    }

    /** What a hash covers. The ordinal is its encoding. */
    public enum Scope {
        OUTCOMES,
        OUTCOMES_AND_ACCOUNTS,
        ACCOUNTS
    }

    /** A hash that every replica of the ledger has at position. */
    public record Hash(long position, Scope scope, long value) {
        public boolean contradicts(Hash other) {
            return position == other.position && scope == other.scope && value != other.value;
        }
    }

    public static boolean hasContradiction(List<Hash> hashes) {
        return hashes.stream().anyMatch(first -> hashes.stream().anyMatch(first::contradicts));
    }

    private ReplicaReport withAccountCount(long newAccountCount) {
        return new ReplicaReport(
                executedPosition,
                serving,
                saturated,
                saturatedAccounts,
                hashes,
                coldCheckDelayMillis,
                freeAccountCount,
                ids,
                newAccountCount);
    }

    /** Writes the body of a {@link FeedProtocol#REPORT} section. */
    public void encodeSection(ByteWriter out, int maxAccountBytes) {
        encode(out, maxAccountBytes);
        if (accountCount != UNKNOWN_COUNT) {
            out.writeVarint(accountCount);
        }
    }

    public static ReplicaReport decodeSection(ByteReader in) {
        ReplicaReport report = decode(in);
        return in.hasRemaining() ? report.withAccountCount(in.readVarint()) : report;
    }

    /** Omits the saturated accounts that could exceed maxAccountBytes. */
    @SuppressWarnings("EnumOrdinal") // Scope documents it as the encoding.
    public void encode(ByteWriter out, int maxAccountBytes) {
        out.writeVarint(executedPosition).writeBoolean(serving).writeBoolean(saturated);
        out.writeVarint(coldCheckDelayMillis).writeVarint(freeAccountCount);
        ids.encode(out);
        int accountCount = Math.min(saturatedAccounts.size(), maxAccountBytes / MAX_VARINT_BYTES);
        out.writeVarint(accountCount);
        saturatedAccounts.subList(0, accountCount).forEach(out::writeVarint);
        out.writeVarint(hashes.size());
        hashes.forEach(hash ->
                out.writeVarint(hash.position).writeByte(hash.scope.ordinal()).writeLong(hash.value));
    }

    public static ReplicaReport decode(ByteReader in) {
        var report = new ReplicaReport(
                in.readVarint(),
                in.readBoolean(),
                in.readBoolean(),
                new ArrayList<>(),
                new ArrayList<>(),
                in.readVarintAsInt(),
                in.readVarint(),
                IdStatus.decode(in),
                UNKNOWN_COUNT);
        for (int count = in.readCount(); count > 0; count--) {
            report.saturatedAccounts.add(in.readVarint());
        }
        for (int count = in.readCount(); count > 0; count--) {
            report.hashes.add(new Hash(in.readVarint(), readScope(in), in.readLong()));
        }
        return report;
    }

    @SuppressWarnings("EnumOrdinal")
    private static Scope readScope(ByteReader in) {
        int ordinal = in.readByte();
        if (ordinal >= Scope.values().length) {
            throw new MalformedDataException("unknown hash scope=" + ordinal);
        }
        return Scope.values()[ordinal];
    }
}
