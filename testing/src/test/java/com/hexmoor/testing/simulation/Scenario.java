package com.hexmoor.testing.simulation;

import java.util.Arrays;

/** What happens to the cluster while the workload runs. */
enum Scenario {
    /** Nothing fails, and every operation must finish within seconds. An {@link InheritedErrorFault} follows. */
    NO_FAULTS,
    /** One replica executes something else than its siblings, and then the workload runs during its rebuild. It ends like NO_FAULTS. */
    DIVERGED_REPLICA,
    /** Overlapping random faults; progress is required only after they heal. */
    RANDOM_FAULTS,
    /** One ledger loses two of its replicas. */
    TWO_REPLICAS_LOST,
    /** One ledger loses its three replicas, and only the standby remains. */
    THREE_REPLICAS_LOST,
    /** One ledger loses its three replicas and its standby. */
    LEDGER_LOST,
    /** In each zone, the replica of a different ledger is lost. */
    ONE_REPLICA_PER_ZONE_LOST,
    /** One sequencer, one relay and one replica of every ledger are lost. */
    MINORITY_LOST;

    static Scenario drawScenario(RandomChoices random) {
        if (random.drawChance(0.7)) {
            return random.drawChance(0.9) ? RANDOM_FAULTS : random.drawChance(0.7) ? NO_FAULTS : DIVERGED_REPLICA;
        }
        return random.pickElement(
                Arrays.stream(values()).filter(Scenario::isOutage).toList());
    }

    /** Returns true if a fixed set of nodes is down while the others must keep committing. */
    boolean isOutage() {
        return this != NO_FAULTS && this != DIVERGED_REPLICA && this != RANDOM_FAULTS;
    }
}
