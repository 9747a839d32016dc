package com.hexmoor.server.process.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    private final List<Runnable> startedTasks = new ArrayList<>();
    private final List<String> finishedTasks = new ArrayList<>();
    private final FairExecutor executor = new FairExecutor(startedTasks::add, 2);

    @Test
    void onePrincipalLeavesAThreadForOthers() {
        addTasks("busy", 10);
        assertThat(startedTasks).hasSize(1);

        addTasks("quiet", 1);
        startedTasks.get(1).run();
        assertThat(finishedTasks).containsExactly("quiet");
    }

    @Test
    void aNewPrincipalPassesTheBacklogsOfOthers() {
        addTasks("first", 10);
        addTasks("second", 10);
        addTasks("quiet", 1);

        while (!startedTasks.isEmpty()) {
            startedTasks.removeFirst().run();
        }

        assertThat(finishedTasks).hasSize(21).startsWith("first", "second", "quiet");
    }

    private void addTasks(String principal, int count) {
        for (int index = 0; index < count; index++) {
            executor.execute(principal, () -> finishedTasks.add(principal));
        }
    }
}
