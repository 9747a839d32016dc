package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerActivityTest {
    private long nowNanos;
    private long compilationMillis = 5000;
    private final CompilerActivity activity = new CompilerActivity(() -> compilationMillis, () -> nowNanos);

    @Test
    void finishesAfterAnIntervalWithLittleCompilation() {
        assertThat(activity.isFinished()).isFalse();
        assertThat(runInterval(1000)).isFalse();
        assertThat(runInterval(400)).isFalse();
        assertThat(runInterval(50)).isTrue();
    }

    @Test
    void finishesAtTheTimeoutWhileTheCompilerIsBusy() {
        while (nowNanos + CompilerActivity.INTERVAL_NANOS < CompilerActivity.TIMEOUT_NANOS) {
            assertThat(runInterval(1000)).isFalse();
        }
        assertThat(runInterval(1000)).isTrue();
    }

    private boolean runInterval(long addedCompilationMillis) {
        nowNanos += CompilerActivity.INTERVAL_NANOS;
        compilationMillis += addedCompilationMillis;
        return activity.isFinished();
    }
}
