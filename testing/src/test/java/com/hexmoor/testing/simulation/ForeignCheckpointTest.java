package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The archive has intact common checkpoints of a log that shares only its start with the cluster's, as after a rollback. */
class ForeignCheckpointTest {
    private static final String KEY = "ledgers/USD/checkpoints/00000000/0000000000000100.accounts";
    private static final long READ_POSITION = 300;
    private static final String PROMISE = "past accounts follow the continued log";

    /** With EUR, the abandoned log's last record of USD precedes the fork, and only the continued log has later ones. */
    @ParameterizedTest
    @CsvSource({"USD, 1000000", "USD, 1", "EUR, 1000000", "EUR, 1"})
    void pastAccountsFollowTheReplicasOwnLog(String abandonedLedgerCode, String localBytes) {
        requireOwnAccounts(abandonedLedgerCode, localBytes, UnaryOperator.identity());
    }

    @Test
    @ExpectedFailure(PROMISE)
    void checkpointOfAnEarlierBuildIsCheckedToo() {
        requireOwnAccounts("USD", "1000000", ForeignCheckpointTest::removeHistoryTip);
    }

    /** Returns checkpoint with the metadata of earlier builds, which ends after the sum of the opening balances. */
    private static byte[] removeHistoryTip(byte[] checkpoint) {
        int lastOffset = 0;
        for (int offset = 0;
                offset < checkpoint.length;
                offset += ChecksummedBlock.HEADER_BYTES + Bytes.getInt(checkpoint, offset)) {
            lastOffset = offset;
        }
        ByteReader in = new ByteReader(checkpoint);
        in.skip(lastOffset + ChecksummedBlock.HEADER_BYTES);
        ByteWriter block = new ByteWriter();
        ChecksummedBlock.begin(block);
        block.writeByte(in.readByte());
        ByteReader metadata = new ByteReader(in.readSizedBytes());
        block.writeSizedBytes(new ByteWriter()
                        .writeString(metadata.readString())
                        .writeSizedBytes(metadata.readSizedBytes())
                        .toByteArray())
                .writeLong(in.readLong());
        ChecksummedBlock.seal(block, 0, lastOffset);
        return new ByteWriter()
                .writeBytes(checkpoint, 0, lastOffset)
                .writeBytes(block)
                .toByteArray();
    }

    private static void requireOwnAccounts(
            String abandonedLedgerCode, String localBytes, UnaryOperator<byte[]> convertCheckpoint) {
        Map<String, String> settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("history_local_bytes", localBytes);
        DamageCluster abandoned = new DamageCluster(settings);
        abandoned.commitTransfers("EUR", 5);
        abandoned.commitTransfers(abandonedLedgerCode, 400);
        DamageCluster cluster = new DamageCluster(settings);
        cluster.commitTransfers("USD", 1500);
        cluster.runFor(20);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        assertThat(archive.getObjects()).containsKey(KEY);
        Reply expected = readAccounts(cluster);
        assertThat(expected).isInstanceOf(Reply.Accounts.class);
        assertThat(listDamageEvents(cluster)).isEmpty();

        archive.getObjects()
                .put(
                        KEY,
                        convertCheckpoint.apply(
                                abandoned.context.getCluster().getArchive().readAll(KEY)));
        // A restart empties the caches of the queries.
        cluster.replicas.forEach(machine -> cluster.restartMachine(machine, _ -> {}));
        cluster.replicas.forEach(cluster::waitUntilReady);

        assertThat(readAccounts(cluster)).as(PROMISE).isEqualTo(expected);
        assertThat(listDamageEvents(cluster)).anyMatch(fields -> fields.contains(KEY));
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
