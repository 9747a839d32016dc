package com.hexmoor.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void onlyDifferentHashesOfOneDecidedStateAreProblems() {
        var status = new ClusterStatus(List.of(
                createNode("first", "USD", 7, "aa", 0),
                createNode("second", "USD", 7, "bb", 0),
                createNode("waiting", "USD", 7, "cc", 1),
                createNode("ahead", "USD", 8, "dd", 0),
                createNode("other", "EUR", 7, "ee", 0)));
        assertThat(status.addHashProblems().nodes())
                .extracting(ClusterStatus.NodeReport::problems)
                .containsExactly(
                        List.of("USD has another state hash than [second] at position 7"),
                        List.of("USD has another state hash than [first] at position 7"),
                        List.of(),
                        List.of(),
                        List.of());
    }

    @Test
    void scopedTokenSeesThatThereAreProblemsButNotTheirText() {
        var node = new ClusterStatus.NodeReport(
                "first",
                "ledger",
                0,
                true,
                true,
                false,
                7,
                List.of(),
                List.of(),
                List.of("IOException: /srv/archive"),
                List.of("/srv/data is nearly full"),
                null,
                null,
                null,
                null,
                null);
        ClusterStatus redacted = new ClusterStatus(List.of(node)).redactMessages();

        assertThat(redacted.nodes().getFirst().problems()).hasSize(1);
        assertThat(redacted.toJsonWithoutHashes()).doesNotContain("/srv", "Exception");
    }

    @Test
    void replacedNodeThatIsDownIsNotRequired() throws IOException {
        ClusterStatus status = ClusterStatus.parseJson("""
                {"nodes": [{"id": "down", "role": "ledger", "up": false},
                  {"id": "lost", "role": "replaced", "up": false}, {"id": "idle", "role": "replaced", "up": true}]}
                """);
        assertThat(status.listRequiredNodes())
                .extracting(ClusterStatus.NodeReport::id)
                .containsExactly("down", "idle");
    }

    private static ClusterStatus.NodeReport createNode(
            String id, String ledger, long position, String stateHash, long waitingCount) {
        var replica = new ClusterStatus.ReplicaReport(ledger, position, stateHash, waitingCount);
        return new ClusterStatus.NodeReport(
                id,
                "ledger",
                0,
                true,
                true,
                false,
                position,
                List.of(ledger),
                List.of(replica),
                List.of(),
                List.of(),
                null,
                null,
                null,
                null,
                null);
    }
}
