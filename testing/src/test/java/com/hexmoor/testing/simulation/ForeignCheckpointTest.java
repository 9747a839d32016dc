package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The archive has intact common checkpoints of a log that shares only its start with the cluster's, as after a rollback. */
class ForeignCheckpointTest {
    private static final long CHECKPOINT_POSITION = 256;
    private static final long READ_POSITION = 300;
    private static final String PROMISE = "past accounts follow the continued log";

    /** With EUR, the abandoned log's last record of USD precedes the fork, and only the continued log has later ones. */
    @ParameterizedTest
    @CsvSource({"USD, 1000000", "USD, 1", "EUR, 1000000", "EUR, 1"})
    void pastAccountsFollowTheReplicasOwnLog(String abandonedLedgerCode, String localBytes) {
        requireOwnAccounts(abandonedLedgerCode, localBytes);
    }

    /** A checkpoint's object names neither its log nor a record of it, so only its hash in the tree identifies it. */
    private static void requireOwnAccounts(String abandonedLedgerCode, String localBytes) {
        Map<String, String> settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("history_local_bytes", localBytes);
        DamageCluster abandoned = new DamageCluster(settings);
        abandoned.commitTransfers("EUR", 5);
        abandoned.commitTransfers(abandonedLedgerCode, 400);
        DamageCluster cluster = new DamageCluster(settings);
        cluster.commitTransfers("USD", 1500);
        cluster.runFor(20);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        String key = findCheckpointKey(archive);
        Reply expected = readAccounts(cluster);
        assertThat(expected).isInstanceOf(Reply.Accounts.class);
        assertThat(listDamageEvents(cluster)).isEmpty();

        SimulatedArchive abandonedArchive = abandoned.context.getCluster().getArchive();
        archive.getObjects().put(key, abandonedArchive.readAll(findCheckpointKey(abandonedArchive)));
        // A restart empties the caches of the queries.
        cluster.replicas.forEach(machine -> cluster.restartMachine(machine, _ -> {}));
        cluster.replicas.forEach(cluster::waitUntilReady);

        assertThat(readAccounts(cluster)).as(PROMISE).isEqualTo(expected);
        assertThat(listDamageEvents(cluster)).anyMatch(fields -> fields.contains(key));
    }

    private static String findCheckpointKey(SimulatedArchive archive) {
        return SimulatedRestores.loadTree(archive, 0)
                .findEntry(EntryKind.CHECKPOINT, CHECKPOINT_POSITION)
                .objects()
                .getFirst()
                .key();
    }

    private static List<String> listDamageEvents(DamageCluster cluster) {
        return cluster.replicas.stream()
                .flatMap(machine -> cluster.findEvents(machine, "archive_object_damaged").stream())
                .toList();
    }

    private static Reply readAccounts(DamageCluster cluster) {
        List<Reply> replies = new ArrayList<>();
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(new Request.ListAccounts(READ_POSITION, 0, 0, 100, ""), replies::add);
        cluster.waitUntil("the accounts are read", () -> !replies.isEmpty());
        return replies.getFirst();
    }
}
