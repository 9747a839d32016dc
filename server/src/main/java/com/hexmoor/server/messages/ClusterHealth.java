package com.hexmoor.server.messages;

import com.hexmoor.server.schema.LedgerHealthProto;
import java.util.List;

/**
 * The relays' merged view of every replica, for admission control and for routing queries.
 *
 * @param position the last position that a relay has sliced
 * @param ledgers by ledger index
 */
public record ClusterHealth(long position, List<Ledger> ledgers) {
    /**
     * The state of one ledger.
     *
     * @param available whether a majority of the ledger's three replicas is alive and able to store work
     * @param lagMillis how long the oldest batch that the second-fastest replica has not executed has waited
     * @param saturated whether the ledger holds its maximum of waiting operations, so that more must be refused
     * @param saturatedAccounts accounts that hold their maximum of unsettled checks
     * @param liveNodes the indexes of the nodes, standby included, whose replicas are alive; least lag first
     */
    public record Ledger(
            boolean available,
            int lagMillis,
            boolean saturated,
            List<Long> saturatedAccounts,
            List<Integer> liveNodes,
            Load load,
            HeapAllowance allowance) {
        /** Creates the state of a ledger with {@link HeapAllowance#UNKNOWN}. */
        public Ledger(
                boolean available,
                int lagMillis,
                boolean saturated,
                List<Long> saturatedAccounts,
                List<Integer> liveNodes,
                Load load) {
            this(available, lagMillis, saturated, saturatedAccounts, liveNodes, load, HeapAllowance.UNKNOWN);
        }

        /** Creates the state of a ledger with {@link Load#NONE}. */
        public Ledger(
                boolean available,
                int lagMillis,
                boolean saturated,
                List<Long> saturatedAccounts,
                List<Integer> liveNodes) {
            this(available, lagMillis, saturated, saturatedAccounts, liveNodes, Load.NONE);
        }

        /** ledger is the index of this ledger. */
        LedgerHealthProto toProto(int ledger) {
            return LedgerHealthProto.newBuilder()
                    .setLedger(ledger)
                    .setIsAvailable(available)
                    .setLagMillis(lagMillis)
                    .setIsSaturated(saturated)
                    .addAllSaturatedAccounts(saturatedAccounts)
                    .addAllLiveNodes(liveNodes)
                    .setBacklogMillis(load.backlogMillis)
                    .setAccountCount(load.accountCount)
                    .setAccountPosition(load.accountPosition)
                    .setIds(load.ids.toProto())
                    .setIsSilent(load.silent)
                    .setAllowance(allowance.toProto())
                    .build();
        }

        static Ledger fromProto(LedgerHealthProto proto) {
            return new Ledger(
                    proto.getIsAvailable(),
                    proto.getLagMillis(),
                    proto.getIsSaturated(),
                    proto.getSaturatedAccountsList(),
                    proto.getLiveNodesList(),
                    new Load(
                            proto.getBacklogMillis(),
                            proto.getAccountCount(),
                            proto.getAccountPosition(),
                            IdStatus.fromProto(proto.getIds()),
                            proto.getIsSilent()),
                    HeapAllowance.fromProto(proto.getAllowance()));
        }
    }

    /**
     * How much more work a ledger can take.
     *
     * @param backlogMillis the queueing delay of slices or cold id checks that the fastest replica last reported. Unlike
     *     the lag, it does not grow while the replicas are silent.
     * @param silent whether every replica has unexecuted work and an overdue report
     * @param accountCount the ledger's accounts at accountPosition, or {@link ReplicaReport#UNKNOWN_COUNT}
     */
    public record Load(int backlogMillis, long accountCount, long accountPosition, IdStatus ids, boolean silent) {
        public static final Load NONE = new Load(0, ReplicaReport.UNKNOWN_COUNT, Long.MAX_VALUE);

        public Load(int backlogMillis, long accountCount, long accountPosition) {
            this(backlogMillis, accountCount, accountPosition, IdStatus.NONE, false);
        }

        public boolean hasAccountCount() {
            return accountCount != ReplicaReport.UNKNOWN_COUNT;
        }

        public boolean hasNewerAccountCount(Load other) {
            return hasAccountCount() && (!other.hasAccountCount() || accountPosition > other.accountPosition);
        }
    }
}
