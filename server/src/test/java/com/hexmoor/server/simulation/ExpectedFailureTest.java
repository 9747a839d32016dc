package com.hexmoor.server.simulation;

import static com.hexmoor.server.simulation.ExpectedFailure.Interceptor.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    void acceptsOnlyTheExpectedAssertionError() throws Throwable {
        expectFailure(() -> fail("wrong balance"), "balance");

        assertThatThrownBy(() -> expectFailure(() -> fail("setup"), "balance")).hasMessage("setup");
        assertThatThrownBy(() -> expectFailure(() -> Long.parseLong("balance"), "balance"))
                .isInstanceOf(NumberFormatException.class);
        assertThatThrownBy(() -> expectFailure(() -> {}, "balance")).hasMessageStartingWith("the test passed");
    }
}
