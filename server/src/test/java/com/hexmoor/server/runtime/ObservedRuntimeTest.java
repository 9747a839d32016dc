package com.hexmoor.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ObservedRuntimeTest {
    /** An inherited default method would hide the parent's implementation. */
    @Test
    void forwardsEveryMethod() {
        assertThat(Arrays.stream(ObservedRuntime.class.getMethods())
                        .filter(method -> method.getDeclaringClass() == NodeRuntime.class))
                .isEmpty();
    }
}
