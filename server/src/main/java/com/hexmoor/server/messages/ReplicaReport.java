package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.schema.ReplicaReportProto;
import java.util.List;

/**
 * What a replica periodically tells every relay.
 *
 * @param serving false while the replica recovers, or while its disk is nearly full
 * @param saturated see {@link ClusterHealth.Ledger}
 * @param coldCheckDelayMillis the age of the oldest id check that waits for the local disk, or 0
 * @param accountCount the replica's accounts, or UNKNOWN_COUNT
 */
public record ReplicaReport(
        long executedPosition,
        boolean serving,
        boolean saturated,
        List<Long> saturatedAccounts,
        List<Hash> hashes,
        int coldCheckDelayMillis,
        IdStatus ids,
        long accountCount,
        HoldStatus holds) {
    /** Creates the report of a replica without open holds. */
    public ReplicaReport(
            long executedPosition,
            boolean serving,
            boolean saturated,
            List<Long> saturatedAccounts,
            List<Hash> hashes,
            int coldCheckDelayMillis,
            IdStatus ids,
            long accountCount) {
        this(
                executedPosition,
                serving,
                saturated,
                saturatedAccounts,
                hashes,
                coldCheckDelayMillis,
                ids,
                accountCount,
                HoldStatus.NONE);
    }

    public static final long UNKNOWN_COUNT = -1;

    private static final int MAX_VARINT_BYTES = 10;

    /** Creates the report of a replica with no cold check and an unknown number of accounts. */
    public ReplicaReport(
            long executedPosition,
            boolean serving,
            boolean saturated,
            List<Long> saturatedAccounts,
            List<Hash> hashes) {
        this(executedPosition, serving, saturated, saturatedAccounts, hashes, 0, IdStatus.NONE, UNKNOWN_COUNT);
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

    public ReplicaReport withoutHashes() {
        return new ReplicaReport(
                executedPosition,
                serving,
                saturated,
                saturatedAccounts,
                List.of(),
                coldCheckDelayMillis,
                ids,
                accountCount,
                holds);
    }

    public static boolean hasContradiction(List<Hash> hashes) {
        return hashes.stream().anyMatch(first -> hashes.stream().anyMatch(first::contradicts));
    }

    /** Omits the saturated accounts that could exceed maxAccountBytes. */
    @SuppressWarnings("EnumOrdinal") // Scope documents it as the encoding.
    public ReplicaReportProto toProto(int maxAccountBytes) {
        int sentCount = Math.min(saturatedAccounts.size(), maxAccountBytes / MAX_VARINT_BYTES);
        var proto = ReplicaReportProto.newBuilder()
                .setExecutedPosition(executedPosition)
                .setIsServing(serving)
                .setIsSaturated(saturated)
                .addAllSaturatedAccounts(saturatedAccounts.subList(0, sentCount))
                .setColdCheckDelayMillis(coldCheckDelayMillis)
                .setIds(ids.toProto())
                .setAccountCount(accountCount);
        for (Hash hash : hashes) {
            proto.addHashes(ReplicaReportProto.Hash.newBuilder()
                    .setPosition(hash.position)
                    .setScope(hash.scope.ordinal())
                    .setValue(hash.value));
        }
        if (!holds.equals(HoldStatus.NONE)) {
            proto.setHolds(holds.toProto());
        }
        return proto.build();
    }

    public static ReplicaReport fromProto(ReplicaReportProto proto) {
        return new ReplicaReport(
                proto.getExecutedPosition(),
                proto.getIsServing(),
                proto.getIsSaturated(),
                proto.getSaturatedAccountsList(),
                proto.getHashesList().stream()
                        .map(hash -> new Hash(hash.getPosition(), toScope(hash.getScope()), hash.getValue()))
                        .toList(),
                proto.getColdCheckDelayMillis(),
                IdStatus.fromProto(proto.getIds()),
                proto.getAccountCount(),
                proto.hasHolds() ? HoldStatus.fromProto(proto.getHolds()) : HoldStatus.NONE);
    }

    @SuppressWarnings("EnumOrdinal")
    private static Scope toScope(int ordinal) {
        if (ordinal < 0 || ordinal >= Scope.values().length) {
            throw new MalformedDataException("unknown hash scope=" + ordinal);
        }
        return Scope.values()[ordinal];
    }
}
