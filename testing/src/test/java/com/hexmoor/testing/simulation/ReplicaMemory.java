package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.lifecycle.Replica;
import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.ledger.shadow.HostingNode;
import com.hexmoor.server.ledger.shadow.ShadowHost;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.Entry;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Optional;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;

/** Alters the memory of a running replica, and keeps every checksum valid, as a defect in its execution would. */
record ReplicaMemory(Replica replica) {
    private static final FieldSupport FIELDS = FieldSupport.extraction();

    /** Returns nothing while machine is paused or stopped, or its replica of ledger loads. */
    static Optional<ReplicaMemory> findReplica(SimulatedMachine machine, int ledger) {
        return machine.isActive()
                ? findInNode((HostingNode) machine.getRunningProcess().getNode(), ledger)
                : Optional.empty();
    }

    /** Like {@link #findReplica}, for the replica of machine's shadow. */
    static Optional<ReplicaMemory> findShadow(SimulatedMachine machine, int ledger) {
        return machine.isActive()
                ? findInNode(
                        FIELDS.fieldValue(
                                "shadow.shadow",
                                HostingNode.class,
                                machine.getRunningProcess().getNode()),
                        ledger)
                : Optional.empty();
    }

    /** Keeps machine's present process from starting a shadow, as too small a heap does. A shadow would correct a diverged last copy. */
    static void disableShadow(SimulatedMachine machine) {
        ShadowHost host = FIELDS.fieldValue(
                "shadow", ShadowHost.class, machine.getRunningProcess().getNode());
        try {
            Field nextUpdateNanos = ShadowHost.class.getDeclaredField("nextUpdateNanos");
            nextUpdateNanos.setAccessible(true);
            nextUpdateNanos.setLong(host, Long.MAX_VALUE);
        } catch (ReflectiveOperationException cause) {
            throw new LinkageError("ShadowHost has no writable field nextUpdateNanos", cause);
        }
    }

    private static Optional<ReplicaMemory> findInNode(@Nullable HostingNode node, int ledger) {
        return node == null
                ? Optional.empty()
                : node.findHost(ledger).flatMap(ReplicaHost::findReplica).map(ReplicaMemory::new);
    }

    AccountTable getAccountTable() {
        return FIELDS.fieldValue("engine.accounts.table", AccountTable.class, replica);
    }

    /** Conserves the total. Returns false unless both accounts exist, and neither has a queue that holds its balance. */
    boolean moveAmount(long payer, long payee, long amount) {
        AccountTable table = getAccountTable();
        long payerSlot = table.find(payer);
        long payeeSlot = table.find(payee);
        if (payerSlot < 0 || payeeSlot < 0 || table.getTag(payerSlot) != 0 || table.getTag(payeeSlot) != 0) {
            return false;
        }
        table.addToBalance(payerSlot, -amount);
        table.addToBalance(payeeSlot, amount);
        return true;
    }

    /** Makes the check of a leg of the oldest undecided operation fail for its funds. That operation must exist. */
    void failOldestUndecided(int legIndex) {
        DependencyGraph graph = FIELDS.fieldValue("engine.graph", DependencyGraph.class, replica);
        graph.addOwnRead(
                Objects.requireNonNull(graph.getOldest()),
                Rank.FIRST_LEG + legIndex,
                LegRead.encodeFailure(Outcome.INSUFFICIENT_FUNDS));
        graph.drain();
    }

    /** Returns the newest queue entry of the second oldest undecided operation, which must have one. */
    Entry getEntryOfSecondUndecided() {
        DependencyGraph graph = FIELDS.fieldValue("engine.graph", DependencyGraph.class, replica);
        return FIELDS.fieldValue("firstEntry", Entry.class, graph.getNewer(graph.getOldest()));
    }

    /** Makes the index attribute the admin's id to the last executed operation. Returns false if there is none. */
    boolean claimId(TransferId id) {
        LedgerEngine engine = FIELDS.fieldValue("engine", LedgerEngine.class, replica);
        if (engine.getLastOperationPosition() == 0) {
            return false;
        }
        FIELDS.fieldValue("idIndex", IdIndex.class, replica)
                .claimFresh(
                        engine.createIdKey(TokenTable.ADMIN_PRINCIPAL, id.high(), id.low()),
                        engine.getLastOperationPosition());
        return true;
    }

    /** Makes the index lose id, whose low half must be random. Returns false unless its newest buffer has id. */
    boolean forgetId(TransferId id) {
        for (Object shard : FIELDS.fieldValue("idIndex.buffers.active.shards", Object[].class, replica)) {
            long[] claims = FIELDS.fieldValue("claims", long[].class, shard);
            for (int index = 0; index < claims.length; index++) {
                if (claims[index] == id.low()) {
                    claims[index] ^= 1;
                    return true;
                }
            }
        }
        return false;
    }
}
