package com.hexmoor.server.process.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessMetricsTest {
    @Test
    void concurrentCyclesAreNoPauses() {
        List<GarbageCollectorMXBean> collectors = List.of(
                createCollector("ZGC Minor Cycles", 900),
                createCollector("ZGC Minor Pauses", 2),
                createCollector("ZGC Major Cycles", 7000),
                createCollector("ZGC Major Pauses", 1));

        assertThat(ProcessMetrics.sumPauseMillis(collectors)).isEqualTo(3);
    }

    private static GarbageCollectorMXBean createCollector(String name, long millis) {
        return (GarbageCollectorMXBean) Proxy.newProxyInstance(
                ProcessMetricsTest.class.getClassLoader(),
                new Class<?>[] {GarbageCollectorMXBean.class},
                (_, method, _) -> method.getName().equals("getName") ? name : millis);
    }
}
