package com.hexmoor.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Measures the time and allocation of a gateway's node thread per operation, without sockets and TLS. The gateway runs
 * in the simulator with real sequencers, and each outcome arrives from all three relays. It runs only when named:
 * {@code bin/test -pl server -am -Dtest=GatewayBenchmark}. The simulated disks need about 4 GiB of heap.
 */
class GatewayBenchmark {
    private static final int OPERATIONS_PER_MILLI = 2000;
    private static final int ROUND_COUNT = 8;
    private static final int ROUND_MILLIS = 400;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @ParameterizedTest
    @CsvSource({"8, 8", "10000, 200"})
    void measureGateway(int connectionCount, int framesPerMilli) {
        var fixture = GatewayFixture.startWithScriptedRelays(Map.of(), MeasuredNode::new);
        SimulatedProcess process = fixture.getGateway(0);
        var measured = (MeasuredNode) process.getNode();
        var out = new ByteWriter();
        new Hello(GatewayFixture.ADMIN_SECRET).encode(out);
        List<Link> links = Stream.generate(() -> fixture.cluster
                        .getNetwork()
                        .connectClient(process.getSelf().index(), frame -> {}, () -> {}))
                .limit(connectionCount)
                .toList();
        links.forEach(link -> link.send(out));
        var random = new SplittableRandom(1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            measured.busyNanos = 0;
            measured.allocatedBytes = 0;
            double startCount = process.sumMetric("hexmoor_gateway_outcomes_total");
            for (int frame = 1; frame <= ROUND_MILLIS * framesPerMilli; frame++) {
                writeFrame(out.clear(), OPERATIONS_PER_MILLI / framesPerMilli, random);
                links.get(random.nextInt(connectionCount)).send(out);
                if (frame % framesPerMilli == 0) {
                    fixture.runForMillis(1);
                }
            }
            double operationCount = process.sumMetric("hexmoor_gateway_outcomes_total") - startCount;
            System.out.printf(
                    "%.0f operations: %.0f ns and %.0f allocated bytes each%n",
                    operationCount, measured.busyNanos / operationCount, measured.allocatedBytes / operationCount);
        }
        fixture.runForMillis(100);
        assertThat(process.sumMetric("hexmoor_gateway_outcomes_total"))
                .isEqualTo(ROUND_COUNT * ROUND_MILLIS * OPERATIONS_PER_MILLI);
    }

    /** 15% of the transfers have six legs on three ledgers. */
    private static void writeFrame(ByteWriter out, int operationCount, SplittableRandom random) {
        SubmitFrame.writeHeader(out, 0, FrameClient.TIMEOUT_MILLIS);
        var operation = new Operation();
        for (int index = 0; index < operationCount; index++) {
            operation.resetTransfer(random.nextLong(), random.nextLong());
            for (int ledger = random.nextInt(100) < 15 ? 2 : 0; ledger >= 0; ledger--) {
                long amount = random.nextInt(1, 100_000);
                operation.addLeg(ledger, random.nextInt(10_000_000), -amount);
                operation.addLeg(ledger, random.nextInt(10_000_000), amount);
            }
            SubmitFrame.writeOperation(out, operation);
        }
    }

    private static final class MeasuredNode implements Node {
        private final GatewayNode gateway;
        private long busyNanos;
        private long allocatedBytes;

        MeasuredNode(NodeRuntime runtime) {
            gateway = new GatewayNode(runtime);
        }

        @Override
        public void onMessage(Link link, ByteReader message) {
            startMeasurement();
            gateway.onMessage(link, message);
            stopMeasurement();
        }

        @Override
        public long doWork(long nowNanos) {
            startMeasurement();
            long deadlineNanos = gateway.doWork(nowNanos);
            stopMeasurement();
            return deadlineNanos;
        }

        @Override
        public void onClosed(Link link) {
            gateway.onClosed(link);
        }

        @Override
        public NodeStatus getStatus() {
            return gateway.getStatus();
        }

        private void startMeasurement() {
            allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
            busyNanos -= System.nanoTime();
        }

        private void stopMeasurement() {
            busyNanos += System.nanoTime();
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        }
    }
}
