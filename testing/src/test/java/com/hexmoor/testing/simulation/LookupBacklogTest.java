package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.ArchivedIdIntervals;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** History is deleted, and the gateway takes every id for one without a digest, so each needs a lookup. A principal's queue holds 10,000 bytes. */
class LookupBacklogTest {
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "checkpoint_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "1",
            "gateway_max_unplaced_bytes", "20000"));
    private final Scheduler scheduler = cluster.context.getScheduler();

    @Test
    void burstAboveTheQueueLimitCommitsItsFirstFrame() {
        cluster.getMachine("gateway-0").getRunningProcess().setMessageInterceptor(LookupBacklogTest::markAllIdsOrdered);
        for (int frame = 0; frame < 10; frame++) {
            submitFrame(frame);
            cluster.requireFinished(SECOND);
        }
        scheduler.runFor(12 * SECOND);
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        int gateway = cluster.getMachine("gateway-0").getConfig().index();
        cluster.context
                .findMachines(node -> !node.ledgers().isEmpty())
                .forEach(replica ->
                        network.setRouteDelayNanos(gateway, replica.getConfig().index(), 50 * MILLISECOND));

        SimulatedClient.Call first = submitFrame(10).getFirst();
        for (int frame = 11; frame < 20; frame++) {
            submitFrame(frame);
        }

        assertThat(scheduler.runUntil(() -> first.getLastResult() != null, SECOND))
                .isTrue();
        assertThat(first.getLastResult().code()).isEqualTo(ResultCode.COMMITTED);
        cluster.requireFinished(30 * SECOND);
        assertThat(cluster.getMachine("gateway-0").getRunningProcess().sumMetric("hexmoor_gateway_id_lookups_total"))
                .isGreaterThan(900);
    }

    private static void markAllIdsOrdered(ByteReader message) {
        if (MessageType.peek(message) == MessageType.ID_INTERVALS) {
            MessageType.read(message);
            int ledger = message.readVarintAsInt();
            ArchivedIdIntervals reply = SchemaMessages.parseBody(ArchivedIdIntervals.parser(), message);
            ByteWriter replacement = SchemaMessages.encodeMessage(
                    ledger,
                    reply.toBuilder().setOrderedIntervals(reply.getIntervals()).build());
            message.wrap(replacement.getArray(), 0, replacement.getLength());
        }
    }

    private List<SimulatedClient.Call> submitFrame(long frame) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        return cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                LongStream.rangeClosed(100 * frame + 1, 100 * frame + 100)
                        .<LedgerOperation>mapToObj(number -> Transfer.of(
                                new TransferId(BitMixer.mix(number), BitMixer.mix(-number)),
                                "USD",
                                accounts.getFirst(),
                                accounts.getLast(),
                                1))
                        .toList());
    }
}
