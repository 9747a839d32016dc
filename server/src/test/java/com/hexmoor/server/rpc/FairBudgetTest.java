package com.hexmoor.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairBudgetTest {
    private final FairBudget<String> budget = new FairBudget<>(100);

    @Test
    void eachOwnerGetsHalfOfWhatTheOthersLeave() {
        assertThat(acquireAll("first")).isEqualTo(50);
        assertThat(acquireAll("second")).isEqualTo(25);
        assertThat(budget.getAvailableAmount("first")).isZero();

        budget.release("first", 50);
        assertThat(budget.getFreeAmount()).isEqualTo(75);
        assertThat(acquireAll("second")).isEqualTo(25);
    }

    private long acquireAll(String owner) {
        long acquiredAmount = 0;
        while (budget.tryAcquire(owner, 1)) {
            acquiredAmount++;
        }
        return acquiredAmount;
    }
}
